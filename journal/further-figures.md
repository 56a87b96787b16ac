# Figures beyond the manual's

[docs/performance.md](../docs/performance.md) keeps one figure for each target. These are its longer sections from before that cut, with the second runs and the breakdowns. They are not updated.

## Control with emulated machines

`go run ./internal/lab/controlload --machines 1250`, 16 CPUs of the host, one run each: 50,000 cameras without video, near the limits of one cluster. Seconds, with false failures in parentheses.

| phase | new cameras | `--old-epochs 50` |
| --- | --- | --- |
| All machines register (target 20); the emulators were up to 1 s late | 6.8 (**32**) | 5.0 (**141**) |
| A machine; a rack of 20 fails (target 2.5) | 1.0; 1.8 | 1.2; 2.3 |
| The leader fails, until the next read | 2.2 | 2.3 |
| The leader and a machine fail (target 2.5) | **2.7, missed** | 2.3 |
| All control nodes restart | 9.3, in another run | 42 (**21**) |
| Idle leader | 0.95 cores, 1.1 GiB | 1.2 cores, 2.2 GiB |

At 24,000 cameras the leader's longest steps take 91 to **183 ms**, against a limit of 100 (`FAIRCAM_BENCHMARK_LEADER=1 go test ./internal/role/control -run LeaderSteps -v`).

## Alerts under faults

`faircam bench scenarios/alerts.yaml`: 600 cameras, 200 consoles and 500 playbacks on 38 VMs. P1 to P5 hold in both runs.

| measure | target | BBR, `fb07854` | CUBIC, `a4731c8` |
| --- | --- | --- | --- |
| Onset to alert under a reconnect storm, a slow disk and stalled feeds: max, p99 | 500, 300 ms | 337, 238 | 296, 232 |
| The same with overloaded and lossy links | 1,000 ms | 779 | 595 |
| A gateway is paused, or killed | 1,000 ms | 774, 355 | 739, 438 |
| Playback start, p99 | 500 ms | 145 | 102 |
| A gateway's RSS growth, with a dead one's playbacks | 128 MiB | **256, missed** | **217, missed** |

## Machine faults

| `faircam bench scenarios/`... | measure | target | result |
| --- | --- | --- | --- |
| `racks.yaml`: 240 cameras, 20 VMs, `10d2410` and `9f9cf66` | Gap when a rack loses power; with the control leader | 2.5, 6 s | 2.0, 4.0 s |
| `halls.yaml`, with pauses: idle host, `8b5a1c8` | Last first acknowledgement when a hall and the leader fail | 8 s | 5.6 s |
| `cpu-shortage.yaml`: busy host, two runs | Recording lag with all machines at 0.55 cores for 35 cameras | 5 s | **10.2 and 12.0 s, missed** |
| `slow-machines.yaml`: 600 cameras, 29 VMs, `da7dc36`; P1 to P5 hold | Onset to alert; lag | 3, 5 s | 0.24, 2.98 s |
| | A link at 100 Mbit/s: gap; lag of later and of earlier video | 4; 5, 15 s | 1.6; 1.5, 10.7 s |
| | A machine with 0.2 cores: earlier video is stored after | 15 s | **23.0 s, missed** |
| | RSS growth | 128 MiB | **165 MiB, missed** |
| `slow-link.yaml`: host, two runs, `fd78010` | Earlier video is stored after | 15 s | 11.7 and 12.3 s |
| `slow-cpu.yaml`: host, two runs, `7f33d43` | The same | 15 s | 4.5 to 9.5 s |
| `cannot-send.yaml`: host, `59fe8ea` | RSS growth | 128 MiB | 109 MiB |
| `failover.yaml`, first 95 s: busy host | RSS growth as a paused node resumes | 128 MiB | **163 MiB, missed** |
| `slow-fsync.yaml`: 300 cameras, host, `bc275bc` | Lag with 400 ms fsyncs on every disk | 5 s | 2.1 s |
| `fairness.yaml`: 5-core VM, three runs, `4f52e4d` | Lag; with `--scheduler fifo` | 5 s | 1.4 to 1.5 s; 5.5 to 6.0 s |

## Largest runs on one host

`faircam bench` on the otherwise idle host, with its data on tmpfs, one run each.

| scenario, commit | result |
| --- | --- |
| `combined.yaml`, 600 cameras, `5acf385` | P1 to P5 hold, with lag of 1.7 s. RSS growth of 154 MiB **misses** its target. |
| `metro-local.yaml`, 6,000 cameras, `8b0ee29`, three seeds | All are valid and meet every target, on 24 cores, of which the checker and the gateways take 5.7. **P2 fails** in one: two cameras that moved as they reconnected have a gap of 102 ms without a missing frame. With 15% of the CPU stolen, runs are invalid. |
| `overload.yaml`, `80da539` | P1 to P5 hold. Lag of 2.1 s, 352 frames/s a detector core and RSS growth of 135 MiB **miss** their targets. |
| `reconnect-storm.yaml`, `1954707`, three runs | **P4 fails** in all: by a lag of 6.6 and 11.3 s in two, and by RSS growth of 530 and 543 MiB in two. Alerts take up to 1.9 s. |
| The same with 800 cameras on four capture nodes, `cff0f7d` | P1 to P5 hold, with lag of 2.0 s. Alerts after 0.76 s, a frame age of 1.1 s and RSS growth of 346 MiB **miss** their targets. |

## Detection on real video

`make benchmark-footage FOOTAGE=DIR` on an idle host, `fd913ae`, with YOLOX-Nano and 640x360 H.264 at 25 fps. Figures are cameras per core at the default sampling rate,
over all CPU time of the capture and detect nodes, as the median of three runs that alternate with `bb87e2b`.

| scene | target | `bb87e2b` | now |
| --- | --- | --- | --- |
| Empty | 90 | 24.9 | 109 (99 to 110) |
| Typical | 25 | 11.7 | **23.5** (20.6 to 23.8) |
| Typical, H.265 | | 9.4 | 18.3 |
| Typical, 5 fps substream | | 12.7 | 39.6 |
| Crowded | | 6.7 | 11.6 |
| A train | | 6.9 | 13.4 |
| `motion`, empty | | 24.1 | 128 |
| `motion`, typical | | 22.7 | 27.2 |

The typical scene misses its target. libavcodec takes 47% of its CPU time, and ONNX Runtime 22%. At `ae222ef`, with the search index and beside other runs, it gives 20.4 to 21.7, and the empty one 97.

With a train on every camera of a machine with 4 cores, admission takes 44 and 47 cameras a core (target 40), and every alert arrives within 1.7 s (two runs, `5c7a1c9`).
`TestNamedFailures` records and analyzes 144 typical cameras on four machines of two cores, through a reconnect storm, a slow disk, stalled feeds and a hung detector. In three runs at `ae222ef` they used 5.8 to 6.0 cores,
and the 120 healthy ones alerted within 1.2 s, with lag of 1.7 s. `scenarios/model.yaml` has such faults on 150 simulated cameras: P1 to P5 hold, with alerts within 454 ms.

The clips come from OpenCV's sample data and Intel's `sample-videos`. Their entries are model-labelled, and the crossings are small or faint figures drawn into them.

| scenes | version | entries missed | crossings missed | false alerts |
| --- | --- | --- | --- | --- |
| Used for tuning | `bb87e2b` | 21 of 221 | 38 of 72 | 14 |
| | now | 3 | 2 | 10 |
| Held out | `bb87e2b` | 21 of 163 | 17 of 36 | 0 |
| | now | 7 | 0 | 0 |

Over 22 further scenes, both detectors alert on all 36 entries within 1 s. In their 1,218 s `motion` has 4 false alerts and the model one.

## Models

**Modelled, not measured:** on 65 machines with parity, rebuilding an 8 TB disk takes 1.97 hours and a machine 17.8 (`role/record/repair`, `ModelledRebuild`).
With two copies, a 91 TB node takes 9 hours (`-run FullCluster -v`).
With 8 ms seeks and 200 MB/s, repair reads 187 MB/s from one disk whose video is all needed. Beside recording and 25 playbacks, twelve disks send and receive 190 to 210 MB/s of a tenth of the feeds
(`go test ./internal/role/record/volume -run HardDisk -v`). `--repair-rate` caps that at 150 MB/s by default.
Recording 150 feeds takes 14% of twelve hard disks' time, and encoding 48 s of 75 feeds takes 7 s.
