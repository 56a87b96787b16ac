# Control state: one writer, filtered views

## Problem

A cold start opens 6,000 epochs at once, admission must have no races, and a data node's cost must not grow with the
cluster.

## Options

- One etcd compare-and-swap per operation, with etcd's lease-based election. Not built: admission needs a shared total,
  so every put would conflict with every other, and a lease adds its own expiry to the raft election.
- **The raft leader is the only writer.** It commits whatever is queued in one transaction, conditional on one header
  key. An idle cluster writes nothing.

Revisions are cluster time in microseconds, and each leader records the range that it skipped. A view whose revision
lies in such a range has seen lost transactions, which detects a wiped or rolled-back state with no generation ID.

## Runs of `BenchmarkControlPlane`

The 32-vCPU VM was shared with other work (load average 25 to 200), and each row is one run, so only large differences
mean anything. Times are seconds.

| version | load | cores | admit | open all | failover | with leader | rejoin | restart all | idle leader, follower (cores) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 6,000 | 32 | 0.5 | 0.7 | 1.3 | 3.3 | 0.6 | 0.8 | 0.20, 0.038 |
| A | 24,000 | 32 | 2.8 | 2.0 | 1.2 | 8.7 | 0.7 | 8.5 | 0.50, 0.043 |
| A | 14 days | 32 | 0.5 | 2.3 | 1.4 | 6.1 | 7.2 | 5.1 | 0.19, 0.037 |
| B | 6,000 | 32 | 0.8 | 1.0 | 1.0 | 4.1 | 0.3 | 1.4 | 0.17, 0.025 |
| B | 6,000 | 32 | 0.6 | 0.7 | 1.2 | 3.5 | 7.1 | 1.1 | 0.22, 0.023 |
| B | 24,000 | 32 | 3.2 | 2.4 | 1.1 | 8.9 | 0.6 | 9.1 | 0.49, 0.26 |
| B | 24,000 | 32 | 4.1 | 5.6 | 1.4 | 6.5 | 1.1 | 9.5 | 0.58, 0.057 |
| C | 14 days | 6 | 0.7 | 7.6 | 3.1 | 7.8 | 1.5 | 4.6 | 0.17, 0.069 |
| D | 24,000 | 6 | 5.0 | 9.2 | 1.7 | 3.8 | 1.2 | 3.7 | 0.38, 0.25 |

Two more runs failed. B with 14 days lost a port to another process. C with 24,000 never opened all epochs: the
benchmark's clients did not retry after the 10 s call timeout, as capture nodes do, and now they do.

- **Wrong guess (B).** I blamed the 8.7 s on heartbeat retries and on the CPU of record snapshots. Slowing the first and
  serializing the second changed nothing.
- **C** removes a lock convoy found by reading the code: each new watch took the replica's write lock, which waited for
  the snapshot in progress, and each snapshot scanned all cameras. With a separate lock and an index by node, the
  restart fell from 9 s to 3.7 s on a fifth of the cores. The two changes were not measured apart, and 0.6 s of the
  gain with the leader killed is a shorter grace period.
- The 7 s rejoins match the timeout of the proposal behind etcd's `ReadyNotify`. C waits for a linearizable read instead.
- In the last B run, 24,000 concurrent calls delayed heartbeats and nine healthy capture nodes were suspected. C limits
  each client to 16 concurrent calls; D allows 64, so that a failover needs few sequential commits.
- A 200 ms raft tick, a 1 s backend batch and fewer timers took an idle follower from 0.038 to 0.024 cores. The leader's
  profile is gRPC and system calls for 300 heartbeats a second. With 13 nodes, the leader uses 0.055 cores and each
  follower 0.020; `GOMAXPROCS=2` changes little (0.050 and 0.019).
- Unexplained: 0.25 cores on a follower in two runs with 24,000 cameras. A node whose heartbeat timed out during the
  burst stays with a relaying follower for 30 s, which would fit, but I did not confirm it.

## Record views

Nodesets come from the owner's subset, so after 50 changes of owner a record node is in some nodeset of about 92% of
the cameras. With whole cameras, by arithmetic, every record node would hold nearly the whole state and receive nearly
every change. It gets only its own epochs: 3.8 MiB at 14 days. Without history the view is 139 KiB with 160 nodes and
144 KiB with 640; a capture node's is 157 and 163 KiB.

## Membership

A member cannot see its own rollback, so it rejoins as a learner whenever the others have a quorum. That costs a full
copy on each restart, 1.5 s at 14 days.

With SIGSTOP pauses on oversubscribed cores, 2 of 20 runs of the control tests ended in raft's panic "tocommit is out
of range": a member had resumed with a rolled-back log beside a running leader. After 1 s, a peer whose 400 ms query had
timed out counted as absent. A member now waits up to 10 s while a query times out or no peer answers. A refused
connection still counts as absence at once. Waiting for every missing peer would delay each recovery of a quorum by
10 s. The cost, not measured, is the 3 s connection timeout beside a machine that is powered off, and 10 s for a sole
voter whose `--control` still names removed nodes.

etcd's `CutPeer` and `MendPeer`, which carry the partition fault, look idempotent and are not: on a member that joined a
running cluster they stop and start goroutines. Calling `MendPeer` on every tick hung that member at shutdown.
