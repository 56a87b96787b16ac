# A capture machine "can be erased" while its spool had the only copy

IDs: storage 10, operator 11. The storage tester and the operator tester, both models, found it independently.

**Symptom.** After a storage outage, `decommission` returned in 3 s, and minutes of video were erased with the machine.

**Cause.** Control required of a capture node only that it had no camera.

**Fix.** A decommissioning capture node reports its unstored bytes, in memory and spooled, and `Evacuated` once there are none and no former session still delivers any. Control waits
for that report, so silence and a new leader remove nothing. A node that is down is given up only by a command issued during its outage, which then warns about the spool. For a node
of an earlier release, control waits for an empty spool.

**Cost.** The command waits for the imports.

**Test.** `TestCaptureNodeIsRemovedOnlyOnceItsVideoIsStoredOrGivenUp`.
