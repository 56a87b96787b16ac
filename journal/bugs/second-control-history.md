# An empty disk starts a second control history

Operator 4, history 1, R1, part of R6, and one test of J51. The operator and history testers and the design reviewer, all models, found them.

## How it showed

The `init` machine booted with an empty data directory a few seconds before its link came up, and elected itself. Its gateway listed no
cameras and accepted a revoked token, and restarting members joined it. Separately, after any earlier recovery, `recover-quorum` on an
empty disk succeeded beside a survivor, which then discarded the only log.

## Causes

- That machine's flags name only itself, so every start without a log looked like the first.
- The recovery compared logs only if the node voted or had never seen a generation.
- It also took 400 ms of silence as proof that the leader and the peers were gone. On a busy host it therefore gave the wrong refusal, or
  recovered a healthy cluster. By the source, that is how `TestQuorumRecoveryIsRefusedWhileThereIsALeader` failed; no failing log was kept.

## Fix

- `init` writes a marker that the first election removes durably. A node with `--control` and without `--initial-cluster` creates a cluster
  only with it. Existing installations have none, so they are protected by the upgrade alone. A sole new member gets random etcd IDs.
- Peers say whether they have a complete log, whatever its generation. A node without one does not recover beside a node with one.
- A member without a leader contacts the other control nodes each second. Without that, the emptied `init` machine has nobody to ask.
- The recovery waits until Raft gives up the leader or a read succeeds, gives peers 3 s, and awaits an election that is possible.

A cluster ID in each heartbeat was not built: with the marker there is no second cluster to tell apart.

## Cost

An installed sole control node with an empty disk waits for `recover-quorum` or `restore`. `recover-quorum` takes up to 3 s longer.

## Tests

`TestFirstMachineCreatesAClusterOnlyOnce`, `TestNodeWithoutALogDoesNotRecoverBesideASurvivor` (with a slow leader for J51) and
`TestEmptyNodeWhoseFlagsNameNoPeerLearnsOfASurvivor`.
