# The status said "nothing to copy" just after a disk was replaced

The operator tester, a model, found it.

**Symptom.** A script replaced the disks of two record machines in turn, and continued when the status was healthy with nothing to copy. It erased the second before the first was refilled, and video was lost.

**Cause.** Each node reports the backlog of its last round. Between a node's return and its partners' next rounds, those reports described the old disk.

**Fix.** A report has the start of its round, and the time at which its node last started or lost copies. Control shows a pending byte for each node whose round is older than any such time, as does a node before its first round.

**Cost.** "Nothing to copy" comes about a second later after a restart, or up to a minute if a node is no peer of the restarted one. Nodes and leaders of earlier releases report as before.

**Tests.** `TestRepairIsPendingUntilEveryNodeHasComparedSinceARestart`, `TestReportSaysWhetherItsRoundFollowsARestart`.
