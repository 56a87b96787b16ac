# A stopped, drained node blocked the repair of video that it never had

ID: storage 15. The storage tester, a model, found it.

**Symptom.** During one machine's maintenance another returned with an empty disk. Its video kept one copy, for up to 4 hours.

**Cause.** An absent member without a remembered inventory may hold any segment, so every range waited for it.

**Fix.** Ranges wait for such a drained member only while its absence is the only explanation. Members report when they last started empty or had a disk fault. If that,
or a member's death, is later than the drained node's stop, repair starts.

**Not done.** A shorter wait would copy a drained node's video in every rolling upgrade. Remembering the inventories of open epochs misses the last segments, and ends at a restart.

**Cost.** After such a second fault, the drained node's own video in those epochs can get a third copy.

**Test.** `TestStoppedDrainedNodeDoesNotDelayTheRepairOfAnErasedDisk`.
