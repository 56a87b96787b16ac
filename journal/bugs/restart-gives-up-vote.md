# A restarting control node gives up its vote

Operator 7. The operator tester, a model, found it. It is fixed for orderly restarts, and open after a crash.

## How it showed

One of three machines failed while another restarted, and the two healthy ones had no quorum. With a full disk, the node rejoined 17 times a second.

## Cause

A node cannot detect its own rollback, so each start replaced its voter with a learner.

## Fix

After its member has stopped, a node stores a random token and gives it to the leader. If the same leader confirms it at the next start, once, the disk is the one
that stopped, and the member resumes. A node that cannot write does not touch its membership. Comparing log indexes instead would not show a forgotten vote.

A crash leaves no token, and its disk cannot be told from an older image, so its old member ID must not vote again. Adding the new ID first does not close the
window: etcd changes one member at a time, and both intermediate configurations, with two voters or with four, need the machine that fails. The status names
`recover-quorum`.

A second model checked that argument. It holds until the restarted node C has heard from both others. A leader A and C cannot tell "B has failed" from "B and C committed an entry without A, and
C's disk was rolled back", so continuing could lose a confirmed change. No fix closes the window. It is too strong for the time after C has become a learner: A and B then each have every committed
entry, so the survivor could continue with C as the witness that the other has not. That needs a forced reconfiguration outside Raft, and would save only C's catch-up time. It was not built.

The control developer, a model, tried adding the new ID as a voter instead of a learner. With the other follower stopped right after that, the quorum survived in 4 of 4 runs, against 0 of 4.
Raft allows it, since a new ID has promised nothing. But the node then votes with an empty log, and the project requires that a node catches up before it votes, so it was not kept. Under that
rule no fix exists within Raft: catching up needs a leader, and the survivor can remain or become one only with that node's vote.

## Cost

A stop makes one more call, which takes up to 3 s if no leader answers. A start writes 6 MiB to test the disk.

## Tests

`internal/role/control/consensus/restart_test.go`. `TestQuorumSurvivesAFailureWhileACrashedMemberRejoins` is expected to fail.
