# At the admission limit, repair copied nothing

**Symptom.** 12 record processes, a retention of 120 s and 36 cameras at 98.5% of the `disk_space` limit. One node was killed, and 15.5% of the segments had one copy. That share fell only as they expired:
4.8% were left after 80 s, and `repair_failing` said that no machine had spare space.

**Wrong guess.** That admission left too little room, and should reserve one and a half machines. That would have cost a cluster of four 17% of its cameras.

**Cause.** The room was there, and the projection hid it. It let each usage bucket expire whole at its end, and rounded that up to the next of 32 steps. For a node in its steady state that added
3 to 6% to the peak, although its capacity already leaves out the partly expired volume. Admission's margin is 5%, of which repair leaves 4%.

**Fix.** A bucket expires evenly between the previous bucket's end and its own, over at most two steps. In the same run, 5.3% had one copy after 40 s instead of 10.8%, and none after 80 s. No video was evicted. One run each.

**What still takes time.** For the first minute the epochs stay open, so only their spare members can take copies. Repair also takes only the spare space that the last projection found, about 1% of a node
every 3 s. That limits a test with disks of 125 MB, and not a real one.

**Test.** `TestRepairOfOneMachineAtTheAdmissionLimitNeverRunsOutOfSpareSpace`.
