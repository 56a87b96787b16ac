# Revisions of different histories are compared

Operator 3 and 6, and R4. The operator tester and the design reviewer, both models, found them.

## How it showed

A restore undid later URLs, sites and removals, although gateways uploaded them. A gateway that had followed a former leader kept wrong cameras and holds
for good, and such a record node's epochs were not merged.

## Cause

A revision is a time. A restore or a failover restamps an object, which then outranked an admin's earlier change. A superseded leader's later revisions
passed as proof that a view had every change.

## Fix

- Cameras, nodes and documents keep the revision of their last administrative change, and merges use it. Where an earlier release has dropped it, `Revision` stands in.
- A gateway's view also shows what was deleted, but only against the backup or view that was merged last, if it is of the view's generation or its parent. A document that is deleted
  after the loss leaves a receipt for an hour.
- A restore on a machine with a slow clock takes the time from the record nodes, to tell which views precede it.
- Record nodes return removals of cameras, and the retention, which still needs its confirmation.
- A watch and a record name their leader. They are ancestors only if the state has that leader up to their revision. Otherwise the watch sends whole
  cameras and the record is merged. Such a view is not uploaded: a revoked token may have changed it.

## Cost

About 26 bytes for each camera and node. Capture nodes get one small update for each election. A node of an earlier release gets whole cameras
whenever its watch restarts.

## Tests

`internal/role/control/recovery_test.go`.
