# Frames lost at 1,000 cameras

**Problem.** The only 40 s comparison at 1,000 cameras lost frames.

**Cause.** Repeating it at `717eac7` failed again. The disk wrote 980 MB/s at 28% utilization for 12 s, and then 440 MB/s
at 100%. The backlogs grew to 6 GB, the spools shared the same disk, and the cameras discarded 258 frames. Four
`dd oflag=direct,dsync` processes show the same without faircam: 2,450 MB/s for about 13 GB, then 420 to 450 MB/s. The
earlier 12 s runs fitted into that allowance. Admission did not refuse, because the benchmark sets `--disk-bandwidth=10GB`.
It would not have refused by default either: each of four nodes measures the burst rate of the one disk that they share.

| option | outcome |
| --- | --- |
| A longer measurement at start | Rejected. It would have to write more than 13 GB, and a node must accept writes in 5 s. |
| Dividing the measured rate among nodes on one device | Rejected. Computed from the burst rate, it would still admit about 730 cameras on a disk that sustains 430. |
| Lowering the published capacity to the observed rate | Rejected. Capacity also weights nodesets, so a slow minute would renew epochs twice. |
| **Refusing new cameras while half of the record nodes are saturated** | Chosen, with an alarm that names `--disk-bandwidth`. A failed comparison prints the alarms. |

Cameras admitted in one batch, before the allowance is used up, still overloaded such a disk; see the next section. The comparison now runs
on a block device that sustains its load ([docs/performance.md](../docs/performance.md)).

There, the same 40 s warm-up passes. An attempt to see the alarm on a real disk failed: the next VM's disk took 1 GB/s for the
whole 25 s. The alarm and the refusal are covered only by tests on a virtual clock.

## A batch admitted before the disk saturates

**Cause.** Admission extrapolated from 24 MiB. A burst proves only an upper bound.

**Reproduction.** Real processes on 6 cores and tmpfs, with an uncommitted token bucket in `vfs.Faulty`: each of two record
nodes has 1 GB of burst. Ten cameras of 16 Mbit/s record, 90 more are offered at 1 s and 40 more at 70 s. One run each.

| | sustained rate | admitted of 90 | measured | admitted of 40 | worst lag |
| --- | --- | --- | --- | --- | --- |
| before | 120 MB/s | 90 | | 0 | 36.4 s, and rising until the run ended at 80 s; the spools were not yet full |
| after | 120 MB/s | 40 | 119.9, 120.4 MB/s | 0 | 2.2 s, with video at 83% of the disk during the measurement |
| after | 600 MB/s | 40 | 600.0, 600.0 MB/s | 40 | 1.3 s |

| option | outcome |
| --- | --- |
| Raising the limit as recording proves it | Rejected on paper. Below the sustained rate the bucket stays full and commits run at the burst rate, so the step that crosses it looks as safe as the others. |
| A sustained measurement once per new disk | Rejected. Every test cluster would write gigabytes. |
| Only capping each disk at a hard disk's 250 MB/s | Safe, but it refuses for good what a fast disk can carry. |
| **The cap, lifted by a 60 s measurement when it refuses a camera** | Chosen. The cap admits 100 MB/s a disk, which is 121 TB in 14 days, so space usually runs out first. The reference layout needs 76 MB/s a node and `reconnect-storm.yaml` 91, so neither measures. |
| Dividing the cap among the nodes on one device | Rejected. A local cluster of more than about 75 cameras would first be refused for a minute, and VMs on shared storage have no common device number. |

The first table says that a lower bandwidth would renew epochs. That was wrong: only disk space weights nodesets.

**Cost.** A batch above the cap is refused for 65 s even on a disk that can carry it. In return, a burst measurement that met a
busy host no longer limits admission until the node restarts.

**Not fixed.** No bounded measurement sees an allowance that outlasts it. Below the cap nothing is measured for long, so twelve
nodes on one disk can still admit 1,100 MB/s. Both need `--disk-bandwidth`.
