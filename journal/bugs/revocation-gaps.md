# A sign-out or a control node's revocation is confirmed too early

Parts of J19 and J20, from the audits by models.

## How it showed

By reading: a restore could undo a sign-out, and a revoked control node could still be a Raft member.

## Cause

A sign-out did not wait for the record nodes. A control node can be revoked once it is decommissioning, but its member was removed only at the next maintenance,
and not at all after a quick `undrain`.

## Fix

A sign-out waits like any revocation. The leader removes leaving members before it confirms a node's revocation. [Another entry](reused-epoch-numbers.md) covers
a cluster that grew after the backup. Record nodes of the first release need no change: they never merge, so they do not count toward a restore's majority either.

During a restore, only control refused earlier certificates. Views now have the generation below which they are suspended, and a node that starts in that state refuses
them on every connection. A process that has had a view from before enforces that view's revocations instead. Otherwise a restore at the old address would cut
every capture node off from its record nodes.

A decommissioned record node counted toward the restore's majority, although no revocation waits for it. The control fixer reproduced that lead on the controller. Such a node
now has a document with an access copy, so it is left out if the backup or any merged record knows that it left.

The peer port's TLS still checks no revocation, and a check would protect nothing: a control node issues that certificate itself with the root key, under any name.

## Cost

A sign-out takes as long as other revocations, and gets 503 while most record nodes are down.

## Tests

`TestRestoreWithoutRecordMachinesRefusesCredentialsUntilTheAdminAcceptsThem`, `TestDecommissionedRecordNodeDoesNotCountTowardTheMajorityOfARestore`,
`TestRevocationIsConfirmedOnlyIfARestoreWouldKeepIt` and `TestRevokedControlNodeHasLeftRaftWhenTheRevocationIsConfirmed`.
