# Placement

## Bounded subsets with even load

Connections per capture node must not grow with the cluster, and record load must follow capacity. Two options were
rejected on paper. Rendezvous hashing of 12 record nodes for each of 27 capture nodes puts a record node in 4 subsets on
average, and in none about 1% of the time. Choosing the least loaded member of a fixed window depends on the order in
which owners open their epochs.

Each role is laid on a circle with arcs proportional to capacity. A capture node spreads its arc over a window of 8
record nodes, and the part that falls on each is that node's share. The shares sum to each node's capacity share
exactly, so every owner can balance alone. With 6,000 uneven cameras and nodes of two sizes, record load is 0.97 to 1.02
of the share, and no subset exceeds 17 nodes at 160 or 640 machines. Adding an 81st record node renews 127 nodesets.

## Owners: balance against site spread

`TestLoadFollowsCapacityAndSitesAreSpread`: sites of 800 cameras, relative to each node's share.

| rule | capture load | cameras of one site |
| --- | --- | --- |
| fewest of the site among nodes within 5%, utilization counted with the new camera | 0.95 to 1.02 | 0.27 to 1.62 |
| the same within 10% | 0.92 to 1.03 | 0.27 to 1.58 |
| sum of utilization and 0.25 times site load | 0.91 to 1.08 | 0.50 to 1.58 |
| the same with 0.5 | 0.86 to 1.13 | 0.59 to 1.53 |
| the same with 1 | 0.81 to 1.21 | 0.63 to 1.35 |
| **within 5%, utilization counted without the new camera** | 0.96 to 1.02 | 0.54 to 1.22 |

I expected the weighted sum to win. The first rule was poor because a large camera pushed small nodes out of the
tolerance, so they collected many small cameras of the site.

## Where the least loaded node is wrong

An empty node would take every camera of a failed one, and 222 session setups of 50 ms in two slots exceed the 4 s gap.
A failover gives no node more than 1.5 times an equal part. For the same reason a stopping node hands over only after
500 ms, and cameras wait 3 s for their owner after another node returns: otherwise the last node to stop, or the first
to start, gets everything.
