# The deletion simulation rarely detected unreported evictions

**Found by** the reviewer, a model. After [the change of admission](rack-down-at-limit.md), 2 of 60 seeds detected the mutation "report of evictions", against 8 before. The search had been
extended from 30 seeds to 200, which hid that.

**Cause.** The mutation shows only if a protected segment's last copy is evicted while no change of a node triggers an audit. The workload reached that only by chance.

| workload | seeds that detect the mutation |
| --- | --- |
| retention of 108, 115 and 125 minutes instead of 100 | 8, 4 and 4 of 60 |
| up to two removed nodes | 4 of 40 |
| three removed nodes in a quarter of the seeds | Unusable: 5 of 40 seeds report a violation without the mutation. Three nodes cannot hold the video twice. |
| four times the bitrate for 40 minutes after the last fault, in a third of the seeds (chosen) | 15 and 16 of 60, in two runs |

The faults of each seed are unchanged. The two runs differed in one seed, because a seed fixes the faults but not the order of goroutines.

**Test.** `TestDeletionSimulationDetectsEachMissingMechanism` searches 30 seeds again.
