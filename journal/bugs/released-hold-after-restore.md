# A restore revives a released hold, or reports its expired video as lost

A second operator tester, a model, found these.

## How it showed

A hold that was released after the backup raised a critical `video_lost`. If its camera had been forgotten, the hold itself returned, also from a record node
that had been away. A forgotten ID that was added again after a restore reused its epoch numbers.

## Cause

The restored leader audited the backup's holds before any release was merged. A camera's releases and highest epoch were forgotten with it.

## Fix

Audits wait for the record nodes' merge, and a merged release withdraws the losses of its expired video. A forgotten camera that had holds leaves a tombstone among
the access copies that record nodes keep. A record's holds are not merged into a later camera with the same ID.
[Numbering epochs by time](reused-epoch-numbers.md) covers the reuse.

## Cost

The tombstones share the limit of 10,000 with those of deleted users and tokens.

## Tests

`TestRestoreKeepsNeitherAReleasedHoldNorItsLoss` and `TestHoldOfAForgottenCameraDoesNotReturn`.

## Between the pruning and the tombstone

A third operator tester, a model, lost the control machines after a removed camera's last epoch was pruned, and before the next full audit forgot it. No record node had the camera or a
tombstone then, so the hold returned with a false `video_lost`. The tombstone is now written in the transaction that removes the last epoch or hold.
`TestReleasedHoldOfAPrunedCameraThatIsNotForgottenYetDoesNotReturn` shows it.
