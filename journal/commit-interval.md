# Commit interval

**Problem.** Group commit alone batches only what arrives during a sync. On a fast disk that is one segment, so the node
syncs 150 times a second. On a hard disk the writer would use every seek, however light its load.

The interval is the shortest time between the starts of two batches. A write to an idle disk starts at once, and a full
batch does not wait. The setup is that of [direct-io.md](direct-io.md); about 420 of each CPU figure is the benchmark's
pacing.

| interval | commits/s | CPU ms per GB, each run | latency p50, ms | latency p99, ms, each run |
| --- | --- | --- | --- | --- |
| 1 ms | 133 | 2,045, 2,520, 2,184 | 2 | 5, 21, 16 |
| 10 ms | 82 | 1,881, 1,973, 1,845 | 8 | 16, 28, 51 |
| **50 ms** | 20 | 1,377, 1,447, 1,476 | 32 | 62, 58, 58 |
| 100 ms | 10 | 1,281, 1,311, 1,298 | 62 | 113, 115, 113 |
| 200 ms | 5.4 | 1,227, 1,148, 1,166 | 129 | 220, 217, 217 |

50 ms saves a third of the CPU and adds 3% of the 2 s lag target. 100 ms saves another tenth, but writers hedge at 250 ms.
In an earlier single run at a load average of about 80, p99 was 140 to 250 ms at every interval from 1 to 100 ms, so on a
busy machine that margin is already used. At 150 IOPS with a full read queue a commit takes 113 ms
([disk-faults.md](disk-faults.md)), which also leaves little.

Twenty commits a second are 40 of a hard disk's 150 operations. A node with many hard disks and heavy playback can raise
`--commit-interval` to 100 ms.

## Four ticks on a lightly loaded node

On one thread, a commit's two blocking calls hand the processor to another thread and back, and keep the runtime's monitor awake. Builds ran at the same time on the same CPUs; the figures are µs for a camera-second.

| change | without / with | lag, p50 |
| --- | --- | --- |
| 100 ms everywhere, converged | 2,833 / 2,674; 3,211 / 3,034; 3,500 / 3,276, or 6% | +35 to 63 ms |
| **Only with spare processors and a commit under one tick, after the tick's other work** | 3,383 / 3,263; 3,705 / 3,642, or 3%. Dedicated record nodes: 1,072 / 961. | +12 to 28 ms |

The condition keeps the margin to the hedge wherever it is in use: on slow disks, and while a backlog drains. The lag of the first row was twice the expected 24 ms. The likely cause is that the writer's timer and the
cameras' fire at one tick, and one yield does not outlast a round, since Go serves the global queue every 61 switches. The writer now yields until nothing else is runnable. By itself that gained no CPU.
