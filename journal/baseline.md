# Baseline

The tag `baseline` is commit `977f3c7b80f44077b24b94a6dd4c7d7b25362f1b`, the first on which
`scenarios/steady.yaml` was seen to pass and streams from MediaMTX and GStreamer decode frame for frame.
It has TLS on every hop and no tuning. It also has a splice bug that affects failover; see
`spool-and-splice.md`.

`faircam bench scenarios/steady.yaml`: 600 uneven cameras, 4 + 1 Mbit/s, 60 s, reference costs, on an
idle 32-vCPU AMD EPYC VM. Each run verified about 851,000 frames and 1,222 intrusions.

| run | onset-to-alert p99, max | recording lag max | frame age max | cameras per core | capture peak RSS |
| --- | --- | --- | --- | --- | --- |
| 1 | 194, 205 ms | 1,524 ms | 264 ms | 75 | 960 MiB |
| 2 | 194, 224 ms | 1,634 ms | 316 ms | 73 | 970 MiB |
| 3 | 195, 242 ms | 1,933 ms | 266 ms | 82 | 950 MiB |

Cameras per core here excludes the calibrated work and includes substreams and reading every byte
back, so it is not the figure that is compared with MediaMTX.

Two earlier runs on a machine with a load average of 80 to 120 were invalid, because the simulator
fell behind by 264 and 401 ms.

## First change against it

Waking a substream's socket only when a sampled frame is due (`fa93e38`), alternated with the runs
above: 89, 92 and 91 cameras per core, and onset-to-alert p99 up by 8 ms.

## `fd78010` against it

Three alternating runs of `steady.yaml` on an idle 32-vCPU VM **failed for both commits**, with 18 to 21 s of lag at the baseline and 15 to 20 s now, so they compare nothing.
Their worst alerts took 382 to 787 ms and 256 to 490 ms. The likely cause is the one virtual disk under all eight record nodes: on the host, a first run on
the disk failed in the same way, and then one on tmpfs and a second on the disk held P1 to P5, each with a missed target.

The failed host run named `over_rate` for 13 gaps of healthy cameras. By reading, the waiting video was little more than a keyframe, whose rate over its own duration is
above any contract. Each run of waiting segments now counts as at least 1 s. A unit test shows that case; the saturated disk did not recur.
Eight simultaneous runs of `fairness.yaml` on tmpfs then had no wrong cause. Five passed, one was invalid, and two had one lag of 6.1 and 8.1 s as the bursts began, which was not traced.
