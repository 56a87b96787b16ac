# A recovered state reuses epoch numbers, and gives a camera two writers

Operator 1 and 10, and part of J19. The operator tester, a model, found the first two.

## How it showed

After `recover-quorum` on a stale survivor, a camera got a second epoch 2. Record nodes confirmed its segments as duplicates and stored nothing:
45 of 227 were lost. After a restore, rejoined capture nodes opened epochs while others still wrote epochs that the backup lacked, and 178 segments overlapped.

## Cause

Numbers continued from the stale `LastEpoch`, and nothing waited for the record nodes, which know the lost epochs.

## Fix

- Every leader but a cluster's first numbers epochs from the Unix time of its election. The review proposed the time of the generation, but a sole
  control node on an old disk starts none.
- A restored state opens no epoch until most record nodes have merged and fewer than a nodeset are missing. Their number is now in the settings that
  they store, so a backup from before an expansion no longer lowers it. The majority for revocations uses the same number.
- A sole voter opens none until its running, unmerged record nodes are too few to store video. Nodes that are down are not awaited, or a lost room would
  stop every failover. If one returns an open epoch later, the owner rolls over and seals it.
- That left two writers if a whole nodeset was cut off with its writer. After `recover-quorum`, nodes that are down are now awaited too, by later leaders as well, until
  fewer than two remain or an admin decommissions them. Silence cannot tell a lost room from one that is cut off, and a takeover waits in the same way for a write quorum.
  With two rooms of real processes, one run had 107 overlaps before this and none after.
- A recovery without any log suspends credentials as a restore does.
- A record node refuses a segment whose ID it has at another time. It compares with the extent's interval, which is in memory.

## Cost

Epoch numbers have ten digits after the first change of leader. A restore with four or more lost record nodes needs `accept-credentials`; the status reports
`restore_incomplete`. After `recover-quorum` with two or more record nodes missing, cameras that need a new epoch spool until the decommission.

## Tests

`internal/role/control/lost_epochs_test.go` and `TestAnotherSegmentWithAStoredIDIsRefused`.

## Small nodesets and old disks

A restore stopped waiting with three record nodes missing, because a nodeset has four members. One that was opened during an outage, or shrunk, has fewer. It now waits until
fewer than two are missing, the number of copies; a node that is declared dead or runs with empty disks is not missing. The count is that of the newest record, not the
highest, so a cluster that has shrunk waits for no removed node. A recovery uses it too, for nodes that joined after the survivor's log ends.

A sole control node cannot tell an old disk from a restart, but a record node can: a record of the same generation with a revision that the state lacks proves a rollback.
The leader then waits as after `recover-quorum`. A plain restart has no such record, and still waits for no node that is down.

Cost: a restore with two or three lost record machines gives no camera a new writer until they are decommissioned. The tests are in `lost_membership_test.go`.

## Still open

`second-writer-in-cut-off-room`: if every reachable record node is as old as the control disk, control gets the same inputs as after a restart with one room lost, in which
it must fail cameras over. No rule can serve both.

`restore-from-stale-majority`: if most of the backup's record nodes missed a change of membership, their records and the backup are those of a history without that change,
in which the restore must end. Only a refusal to decommission or add record nodes while most are down would prevent it, and that is when they must be replaced.
