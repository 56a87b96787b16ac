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

## Cost

A stop makes one more call, which takes up to 3 s if no leader answers. A start writes 6 MiB to test the disk.

## Tests

`internal/role/control/consensus/restart_test.go`. `TestQuorumSurvivesAFailureWhileACrashedMemberRejoins` is expected to fail.
