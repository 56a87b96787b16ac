# Sharing detectors

## Problem

DRR inside one capture node cannot make cameras on different nodes equal, and with one-frame mailboxes a node with few
cameras takes more per camera. A slow or hung detector must also cost a camera less than the 200 ms that sampling leaves
of the 400 ms target.

Unless noted, figures are from `go test ./internal/analysis -run '^$' -bench . -benchtime 1x`: real connections and the
reference cost in one process, 8 s a run, three runs each, on a shared 32-vCPU AMD EPYC VM at load averages of 25 to 100.
Throughput varies with that load. Each mechanism was removed by a one-line patch.

## Overload

320 cameras placed 240, 64 and 16 on three capture nodes, with two workers: twice the capacity. The Jain index is that of
the normal-priority cameras.

| version | Jain index | frames/s per worker |
| --- | --- | --- |
| first version | 0.843, 0.858, 0.825 | 297, 292, 321 |
| the detector neither keeps DRR charges nor expedites | 0.999, 0.999, 0.999 | 370, 366, 397 |
| plus a 250 ms timeout under overload and 1 s of hysteresis (**current**) | 0.999, 0.999, 0.999 | 382, 360, 383 |
| current without control's share | 0.976, 0.980, 0.980 | 374, 319, 328 |
| current with equal credit per connection | 0.992, 0.993, 0.993 | 345, 355, 299 |
| current with neither | 0.656, 0.656, 0.660 | 330, 303, 373 |

The first version's miss looked like machine noise. A dump of link states showed otherwise: about half of the links were
suspended at any time. The detector's DRR kept a camera's charge after its frame was done, so the next frame waited in the
old list behind every new flow, and expedited frames passed it too. Latency on one healthy detector ranged from 6 to
244 ms, and capture nodes took the tail for a slow detector. Rates are set at the capture node; the detector should only
share concurrent frames. The longer timeout under overload showed no gain of its own and stays as a margin.

Either fairness mechanism does most of the job. Control's share is the exact one, and proportional credit is the one that
works without control. Applying the share only under saturation makes a wrong capacity estimate harmless.

**The floor.** At four times the capacity, expediting cameras that had waited 700 ms cut high-priority cameras to 1.35, 1.07
and 1.00 fps, against 2.09, 2.07 and 1.85 without expediting: every camera that is paced at 1 fps qualified. The lowest rate
was the same either way (7 or 8 frames in 8 s). With a threshold of 1 s they got 1.75, 1.61 and 2.07 fps, but in the first
two runs normal cameras averaged 0.95 and 0.94 fps although the capacity covered the floor: the 5% overcommit came out of the floor
too. Cameras are now offered at least 1.1 fps; that change was not measured.

## Slow and hung detectors

120 cameras on four one-worker detectors, one of which gets the fault. Frame age is in ms.

| version | fault | p99 | max |
| --- | --- | --- | --- |
| current | none | 210, 221, 224 | 248, 269, 270 |
| current | 20 times slower | 214, 222, 221 | 316, 321, 323 |
| current | hung | 213, 214, 229 | 303, 304, 316 |
| no frame timeout | 20 times slower | 276, 240, 262 | 1070, 656, 680 |
| no frame timeout (the 5 s connection timeout remains) | hung | 3633, 2821, 3306 | 5227, 5236, 5239 |
| round robin instead of least expected delay | 20 times slower | 212, 212, 217 | 298, 314, 326 |
| round robin instead of least expected delay | hung | 212, 211, 219 | 308, 311, 332 |
| all cameras in phase | none | 235, 236, 258 | 257, 259, 303 |

The timeout is the whole gain. Choosing by expected delay gains nothing among equal detectors; it stays for detectors of
different sizes, which were not measured.

## Whole cluster

On the shared machine, low-priority detectors starve first. `stalled-feed` gave an alert p99 of 614 ms at a load average of
84, with no difference before and after the faults, and an invalid run at 200. `overload` gave 315 frames/s per core and
`detection-latency` a p99 of 470 ms. On a machine that ran nothing else, `stalled-feed` gave 208 ms and `overload` 349 frames/s
per core, one run each.

**349 misses 360.** In a profile of nearly saturated detect nodes, 96.1% of the samples are the calibrated loop, which would allow
384. The calibration keeps the fastest of 50 short trials, and 1 s of nominal work took 1.107, 1.096 and 1.098 s of thread CPU
time on the shared machine. 384 / 1.10 is 349. The ratio was not measured on the idle machine.

**Overhead misses 10%.** With 224 cameras and no calibrated work, adding substreams raised capture from 0.32 to 0.72 cores and
detect from 0.01 to 0.27: 590 microseconds a frame in batches of one. With the reference cost, 1,000 frames/s took 0.27 more capture cores and 0.11
detect cores outside the loop, 15% of the 2.54 cores of work (one run each, on the loaded machine, with the checker's progress
events on). The profile is flat: 86 microseconds a frame to receive the substream, 50 to send the request and handle the
result, and most of the rest in scheduler wakeups. Coalescing requests was not tried, since at 16 connections a node few would coincide.

## Coalescing requests

Frames that one read tick delivers now go to one link in one write, and the detector queues them together. Overhead is the
capture node's extra CPU with substreams (alerts and the checker's progress events included) plus the detect node's samples
outside the loop, over the nominal work. One capture node with 222 cameras and one detect node with 4 workers ran alternately
on 8 cores of a busy machine. The newer build also has the other changes of its day, such as raw socket calls.

| build | overhead, each run | sampled frame to alert, p99 in ms |
| --- | --- | --- |
| `717eac7` | 11.9%, 10.1%, 13.4% | 45, 41, 57 |
| with coalescing | 10.4%, 8.8%, 10.1% | 46, 46, 51 |

With `detection-latency`'s 112 cameras a node and threefold alert rate it is still 15% (one run). There a tick has only
2.2 frames, and coalescing by itself gains nothing measurable. These rows differ in one line, and have 0.1 Mbit/s main streams:

| variant | capture cores | detect cores | p99 in ms |
| --- | --- | --- | --- |
| dispatch at once | 0.60, 0.53, 0.59 | 3.81, 3.86, 3.85 | 48, 47, 47 |
| **coalesce, 4 ms tick** | 0.62, 0.57, 0.57 | 3.77, 3.79, 3.78 | 48, 47, 54 |
| coalesce, 8 ms tick | 0.54, 0.53, 0.54 | 3.50, 3.56, 3.59 | 50, 55, 58 |

The 8 ms tick would probably meet the overhead target by missing the latency target, so it was rejected. Three earlier
single runs gave a p99 of 56 and 54 ms with the 4 ms tick and 52 ms with 8 ms, against 42 ms for `717eac7`, but their
calibrations differed by up to 9%. Coalescing stays because in a queueing model it cuts writes from 1,120 to 455 a second for 1 ms of p99.

**The calibration was not the cause of 349.** On an idle machine sustained work is within 1% of it. Under overload batches
are full (8.0 frames) and 96.7% of the samples are in the loop, which allows 387. The rest is the loop running slower while other
vCPUs are busy, probably from shared cores or lower clocks. Removing the whole remaining 3.3% would only just reach 360.
`overload` then gave 350 on one VM and 328 on another. `detection-latency` gave a p99 of 48 ms, and 68 ms for `717eac7` in the
run before it, during which the host withheld more CPU.
