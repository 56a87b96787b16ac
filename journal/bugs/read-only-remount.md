# A read-only remount hid the volumes without an index

ID: R6. The design reviewer, a model, found it by reading.

**Symptom.** After `errors=remount-ro` and a restart, the newest volumes were ignored although they could be read.

**Cause.** Recovery opened a volume for writing in order to sync it. One unreadable body in its last batch also hid the whole volume.

**Fix.** Recovery opens it for reading, accepts EROFS from the sync, and keeps the entry of an unreadable body for the read path to judge.

**Cost.** None.

**Test.** `TestUnindexedVolumeIsRecoveredFromAReadOnlyFileSystem`.
