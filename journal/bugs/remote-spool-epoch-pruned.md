# Control pruned the epoch of a remote spool that still had video

**Found by** a developer, a model, by reading. It was reproduced in a unit test only.

**Cause.** A remote spool is an import that is sealed as empty, and control pruned every empty epoch after an hour. Record nodes still stored and served its segments, and the spool's files name their holders. But a capture node
knows the addresses of only its subset of record nodes and its cameras' nodesets. After a restart, it could not reach holders that had left both, so that video stayed unacknowledged.

**Fix.** A sealed, empty import stays until all its members have answered that they store nothing of it.

**Cost.** An abandoned import also stays in the control state until its segments are deleted.

**Test.** `TestEpochOfARemoteSpoolStaysWhileItsMembersMayStoreSegments`.
