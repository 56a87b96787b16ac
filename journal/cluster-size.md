# Costs that grow with the cluster

## Problem

24,000 cameras on 592 machines collapsed before the first fault (`full-size-runs.md`), and a quarter of that passed on equally busy hosts. The suspects were the
event group, the planner's trials and `findReplicaHolder`. The last was a wrong guess: a capture node's view has only the few capture nodes that its cameras name.

A profile of 20 machines is flat and shows nothing that grows, so these were found by reading every loop over nodes. The figures are arithmetic for 1,806 nodes
and 27 gateways, 24 of them the checker's. No change here was measured by itself at that size.

| cost | before | now |
| --- | --- | --- |
| Every gateway polls the status, with an entry for each node. The leader builds it on the goroutine that also plans and commits. | 97,000 entries a second, 12 times the quarter's | 4,000. The poll interval grows with gateways times nodes: 1 s on the converged reference layout, 12 s here. |
| After one answer of control that took over 1 s, a gateway's reads asked every record node in its place for 5 s. | 592 requests for each such listing, and for each retry | 4,000 a second for a gateway. Beyond that a read asks control, and otherwise reports the uncertain part as `unavailable`. An answer ends the 5 s. |
| `analysis` events ignored a gateway's selection of cameras, and every shard had cameras of most nodes. | 240 messages a second from each capture node, 5,900 to each shard | Only events that name a selected camera. A shard has the cameras of 25 owners, so about 10 and 250. |
| Heartbeats of transient streams | 4 a second for each stream, each with its own timer | 1. All streams of a publisher share their wakeups. |
| Each silent transient route scanned all sources under the feed's mutex. | Up to 3.5 million steps a second, and only when a gateway is already late | One step for each route |

The first two form a loop: the polls make the leader late, and a late leader multiplies the reads.

The status at that size is up to 12 s old, while its `time` is the gateway's clock. It now also has `reported_at`. With three gateways, the same 1,806 nodes give 1.4 s.

Rejected:

- **A cached status at the leader.** It saves the building, but not the encoding and the bytes, and a gateway must read its own writes.
- **Only changed entries in an `analysis` event.** With 1.7 cameras for each pair of a node and a shard, that would save about a third.

What remains is 4 heartbeats a second for each pair of a publisher and a gateway, on which the 600 ms to notice a silent publisher depend.

## Overload that fed on itself

32 converged machines with 40 low-bitrate cameras each, pinned in three groups for 45 s. They need about 7 cores. One run each.

| cores of the groups | version | trials in 36 s | moves | lag: median, max | silent holes |
| --- | --- | --- | --- | --- | --- |
| 2, 2, 1 | before | 502 | 447 | 0.9, 17 s | 0 |
| 1, 1, 1 | before | 1,950 | 1,714, of which 1,637 as `owner_dead` | 7.7, 50 s | 32 |
| 1, 1, 1 | after | 282 | 122, none as `owner_dead` | 2.0, 26 s | 0 |

A starved node reads the replies to its heartbeats after their timeout, so it never echoes one. It was declared dead while the leader heard it, and its cameras
starved the next node. Dead nodes do not count toward the percentile of gaps, so the comparison with peers did not stop that.

A node is now *overloaded* while both its heartbeats and its video are late, and is then a last choice. While most nodes are, there are no trials, and only a node
that sends nothing is dead. In the planner's simulation, with every node at 50 to 100% of the CPU that it needs, 1,162 moves became 10.

- **Rejected: stop when a tenth of the nodes is late.** In the first row the planner emptied a third of the nodes, and the cluster then recovered.
- **Rejected: either signal alone.** Late heartbeats alone can be the leader's fault, and late video alone is normal when every disk is slow.
- Hedges stayed within their budget of a tenth of the segments, and probes were fewer, so neither was changed.
- A retried heartbeat took the first control node to answer as its route, which cancelled the watch and every call. It now keeps a route that answers within
  one more round trip. That was not measured by itself.

## A node's change

With the changes above, 24,000 cameras ran for 5 minutes without a checker. When a machine was killed, the leader had a burst of 44% system time and lost its
leadership. Each change of a node wakes every watcher, which computes its subsets over all nodes. `BenchmarkSubsetsAtDesignLimit` showed 341 ms and 315 MB for one
change, mostly to count failure domains. The topology now counts them once, for 78 ms and 48 MB, and at most half of the cores build updates. That this was the
burst is a guess: the lost leadership was not reproduced, and that size was not run again.
