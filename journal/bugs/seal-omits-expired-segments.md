# A seal after a restart of all nodes omitted expired segments

The storage tester, a model, had this as a lead from reading.

**Symptom.** An offline camera's open epoch expired, and all nodes restarted. Its seal could then end before a held segment, which hid that segment.

**Cause.** Announced watermarks are in memory, so only the remaining headers bounded the seal.

**Fix.** A member that the writer has not reached since its restart answers a fence with its expired run of that epoch as the watermark. Such segments have expired, so it does not matter whether all were acknowledged.

**Cost.** None.

**Test.** `TestSealAfterRestartsIncludesTheExpiredSegments`.
