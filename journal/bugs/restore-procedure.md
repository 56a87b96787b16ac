# A restore takes over a running cluster, stops halfway, or leaves a second cluster

Operator 5, 9, 12 and 13, and part of R6. The operator tester and the design reviewer, both models, found them.

## How it showed

- A trial restore on a spare made three healthy control nodes discard their logs.
- A failed restore, repeated with `--merge` as it advised, stopped at the first record node.
- Under a decommissioned machine's name, the restored node panicked at each start.
- Former control machines that booted after their decommission formed a second cluster, and their gateways accepted a revoked token.

## Cause

The restore asked nobody before it started a generation, and `--merge` started none. The leader removed itself as the last voter. The generation was
announced only to nodes that were not removed, and a former gateway knew no new address.

## Fix

- Before it writes a file, the restore asks every node of the backup for a control node with state. The first version trusted a data node's last heartbeat,
  and refused a restore within 3 s of the loss; the node now awaits its next one.
- The generation is announced only once a record node of the lost state has joined, so a trial restore that is connected later stops nobody.
  The first version waited for the end of the suspension, which a trial reaches with `accept-credentials`.
- A file marks an unfinished restore, which any repetition continues. Otherwise `--merge` changes no file and starts no generation. If the state continues the
  backup, which it can tell for its last 32 leaders, it revives no time zone or forgotten camera.
- The restored machine's nodes become active, and the last voter is never removed.
- The leader also announces to removed control nodes. One that cannot join relays to the leader, so its gateway finds the cluster.
- The backup, the restore's files and the removal of the recovery file are followed by a directory fsync.
- A replaced control node keeps its own `--retention`. It used to get the highest of the others, which counted as a request.

## Cost

A restore takes up to 3 s longer. `--merge` no longer installs roles. A former gateway answers from its old view until the leader's announcement, sent
each second, reaches its machine.

## Tests

`TestRestoreIsRefusedBesideARunningControlNode`, `TestRepeatedRestoreUnderADecommissionedNameSupersedesTheFormerMembers` and
`TestReplacedControlNodeKeepsItsRetentionFlag`. The tests named `...SurviveAPowerFailure` watch the directory fsyncs with inotify, which shows the
open but not the fsync itself. They showed that `init` and `join` did not sync the directory of the keys; both do now.
