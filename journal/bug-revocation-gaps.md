# A sign-out or a control node's revocation is confirmed too early

Parts of J19 and J20, from the audits by models.

## How it showed

By reading: a restore could undo a sign-out, and a revoked control node could still be a Raft member.

## Cause

A sign-out did not wait for the record nodes. A control node can be revoked once it is decommissioning, but its member was removed only at the next maintenance,
and not at all after a quick `undrain`.

## Fix

A sign-out waits like any revocation. The leader removes leaving members before it confirms a node's revocation. [Another entry](bug-reused-epoch-numbers.md) covers
a cluster that grew after the backup. Record nodes of the first release need no change: they never merge, so they do not count toward a restore's majority either.

Still open: only control refuses earlier certificates during a restore.

## Cost

A sign-out takes as long as other revocations, and gets 503 while most record nodes are down.

## Tests

`TestRevocationIsConfirmedOnlyIfARestoreWouldKeepIt` and `TestRevokedControlNodeHasLeftRaftWhenTheRevocationIsConfirmed`.
