# A leader whose disk hung just after a commit was never deposed

- **Found by** the control tester, a model, with `fsfreeze` within a second of a change.
- **Symptom.** No election in 38 s. Every change got 503, and a `critical` camera's standby did not take over.
- **Cause.** etcd commits its database once a second, under the lock that reads take. The only writer waited for that lock in a read, which ignores its context.
  Nothing was proposed, so Raft never touched its log and kept sending heartbeats.
- **Fix.** While a call of the writer is outstanding, the leader proposes an empty change once a second. A hung disk then stops Raft, as it does in any write.
- **Rejected.** A transfer of leadership after a timeout, which would also depose a leader that is only short of CPU. Periodic writes, which cost an idle cluster fsyncs and
  turn every disk stall into an election.
- **Cost.** One small log entry a second during a slow call. With the tester's script, another node led 2.9 s after the hang, and the lag was 1 s.
- **Tests.** `TestLeaderWhoseReadWaitsForAHungDiskIsDeposed`, `TestLogProbeChangesNoRevision`. A first version of the former passed once without the fix,
  probably through a write of the cluster's start, so it now waits for those.

## Only the database hangs

The control developer, a model, found by reading that the probes do nothing if the log works and only etcd's database file hangs: the leader keeps its heartbeats and applies nothing.
A leader that has committed entries and applied none for 3 s now hands over to a voter that has applied more. Without that comparison, a commit that is slow on every
member would move the leadership at each retry. `TestLeaderWhoseDatabaseAloneHangsHandsOver` holds the database's lock. It costs nothing while entries are applied.

A follower with a hung disk was named by `control_stalled`, but was still `alive`, and counted when `decommission` checked the remaining quorum. Removing a healthy one of three then
left no quorum. `TestStalledVoterIsNotAliveAndCountsTowardNoQuorum` shows both.

The first version checked only in the leader's maintenance, and its test failed in 7 of 12 loaded runs: a member can be elected while it is still starting. The start now checks too, and 70 runs passed.
