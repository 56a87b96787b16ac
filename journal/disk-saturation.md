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

**Not fixed.** Cameras admitted in one batch, before the allowance is used up, still overload such a disk. Nothing
observable at that time tells it from a fast one, so the operator has to set `--disk-bandwidth`. The comparison now runs
on a block device that sustains its load ([docs/performance.md](../docs/performance.md)).

There, the same 40 s warm-up passes. An attempt to see the alarm on a real disk failed: the next VM's disk took 1 GB/s for the
whole 25 s. The alarm and the refusal are covered only by tests on a virtual clock.
