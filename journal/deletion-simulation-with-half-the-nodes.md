# The deletion simulation with three of six record nodes removed

A trial workload that removed three record nodes gave `unexpired_deleted` and `loss_labelled_expired`. The committed workload removes at most one.

**Finding.** The oracle was outside its assumptions. In 120 runs of two such workloads, all 14 runs with those violations had no retention. The oracle then protects the newest `keptSegmentCount` (100) segments, which
assumes five nodes. With three, the byte budget was 1.74 MB, or 106 segments before holds and third copies, so the product expired some of the 100 as it should. With the constant halved, like the
limit, 240 runs had neither violation.

**`not_repaired`** ended 36 of those runs, and 51 of 240 in a rebuilt workload. Each of the 51 had a retention, and three full disks: no node without the segment had more than 36 kB of 1 MiB available. Two copies of 100 minutes take 3.1 MiB.
Only the oldest video had one copy, which is the documented result of an overcommitted cluster.

**Four more violations** in 1,127 runs of it and a variant were the oracle's too. In three, the disks were full of third copies and holds, and the byte budget kept just under 50 segments. In the fourth, two members were declared dead in consecutive steps, each after
that step's audit, and the loss was listed one step after the oracle's limit.

**Not explained.** One of the first 120 runs, without a retention, had `expiry_paged`, a needless alarm. Its workload was not kept, and none of the later runs repeated it.
