# The deletion simulation with three of six record nodes removed

A trial workload that removed three record nodes gave `unexpired_deleted` and `loss_labelled_expired`. The committed workload removes at most one.

**Finding.** The oracle was outside its assumptions. In 120 runs of two such workloads, all 14 runs with those violations had no retention. The oracle then protects the newest `keptSegmentCount` (100) segments, which
assumes five nodes. With three, the byte budget was 1.74 MB, or 106 segments before holds and third copies, so the product expired some of the 100 as it should. With the constant halved, like the
limit, 240 runs had neither violation.

**Not explained.** 36 of those runs end with `not_repaired`. That fits three nodes having no spare space, but was not checked for each. One of the 120 runs, also without a retention, had `expiry_paged`, a needless alarm, and none of the 240.
