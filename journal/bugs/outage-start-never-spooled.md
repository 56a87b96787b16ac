# The start of a storage outage was never spooled

**Found by** the history tester, a model. A capture node was cut off from the record nodes and killed 30 s later. Each camera lost the first 12 s of the outage, and the
later 18 s came back from the spool.

**Cause.** Only a new segment behind four pending ones went to the spool. Nothing looked at those four again, or at the eight in the writer's window, whose only copy
the writer holds, encrypted.

**Fix.** `spoolDuringOutage` runs on each tick. Once a camera's oldest segment has waited longer than `maxStorageLatency` (4 s, past the promised recording lag), each
encoded segment within the rate contract gets a spool file. `Writer.CopyBody` decrypts a copy of one in the window. A segment that is in flight and has a file was already
an ordinary state while a spool drains, so recovery is unchanged: it finds the segments that the log has, and skips them.

**Rejected without a trial.** Keeping the plaintext beside the writer's copy doubles the window's memory in a healthy cluster. Spooling the pending four alone saves only 4 s.

**Cost.** The window, about 2 MB for a camera, now counts toward `--spool-quota` in an outage. A crash in the outage's first 5 s still loses those seconds. A segment that
finds the spool full is not retried by this path. In `cannot-send.yaml` on a busy host, the largest memory growth was 112 and 127 MiB with the fix, and 115 MiB in one
run without it; the target is 128 MiB.

**Tests.** `TestCrashInAStorageOutageKeepsTheStartOfTheOutage` fails without the fix. `TestSlowButAvailableStorageDoesNotUseTheSpool` guards the healthy case. On real
processes, the tester's script lost 12 s before and lists only the crash's 1 s now. `TestTornSpoolFileCostsOnlyItsOwnVideo` tore the first spool file, which is now a copy
that the writer never reads. It tears the first file that is the only copy, with the same assertions.

**A regression,** found by the tester of that fix, a model: the four pending segments left memory once they had files, so a spool disk that failed in a short outage lost them. They now stay in memory until the budget
needs it. `TestSpoolThatFailsInAShortOutageLosesNoVideo` fails without that, and both testers' scripts print OK. `TestTornSpoolFileCostsOnlyItsOwnVideo` tears the first file that is a segment's only copy.
