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

## Still open

`second-writer-in-cut-off-room` has two expected failures. A sole control node cannot tell an old disk from a plain restart, and waiting for every node that is down would stop
failovers after each restart. A restore stops waiting with up to three record nodes missing, which can be all of a nodeset that was opened while the others were down.
