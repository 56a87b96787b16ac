# Where repair puts a copy

**Problem.** Repair copied only to an epoch's spare members, and learned that one was full when it had begun to evict. With 12 nodes
at the admission limit, one death deleted 40 to 56 unexpired segments. The eviction counted as expiry, so the single copies that it left
were not reported.

| option | result |
| --- | --- |
| Spare members only | One gets a median 16% of a lost node, 12 TB, and has 5 TB free. |
| Always the emptiest node | Every source picks the same one, from reports that are a round old. |
| Control assigns each copy | Needs reservations that survive a change of leader, and stops repair while control is down. |
| **A member while it has 75% of the median free space, else a rendezvous hash weighted by free space** | Chosen. No coordination, and one write to control for each new member. |

With the real placement and planner, 80 nodes at the admission limit and 150 MB/s each way, 90.7 TB takes 9.0 hours and no nodeset exceeds
7 members (`TestFullClusterRepairsANodeInTwelveHours`). That is a model of the transfers, not a run. Repair leaves 1% of a destination to live
writes, and a third copy for another rack leaves 5%.

## Spreading the pairs

The busiest partner decides the time. Hours for the worst node of 6,000 uneven cameras (`TestLostNodeIsRepairedInTwelveHours`):

| window | partner weight | dedicated | dedicated, 3 racks | converged | converged, 3 racks |
| --- | --- | --- | --- | --- | --- |
| 8 | 0 | 32.4 | 51.7 | 26.3 | 30.9 |
| 8 | 8 | 15.5 | 25.9 | 12.7 | 16.8 |
| 24 | 0 | 19.1 | 35.8 | 15.1 | 19.2 |
| 16 | 8 | 10.4 | 16.1 | 9.0 | 10.7 |
| **24** | **8** | 8.4 | 10.7 | 7.2 | 8.3 |
| 24 | 16 | 8.1 | 10.2 | 7.5 | 8.0 |

Neither change suffices alone. The price is about 30 record nodes for each capture node instead of 12, and 48 partners instead of 17: a second
failure during a repair is more likely to lose something, and loses less.

**Wrong guess.** The wider window left converged nodes at 0.86 to 1.15 of the median load, because 40 cameras do not divide among 24
members. Counting each member's load from all writers restored 0.95 to 1.07.

## Inventories

A run ends at every gap in time, so two lossy cameras passed the 64 MiB limit of a reply. The error was dropped, and the member
then counted as silent, which stopped the repair of every shared epoch. Repair needs only sequences, so an inventory now joins consecutive
ones: a lossy camera has one run. Replies are paged as well, because hedged writes leave real holes. A member that is up and keeps
failing counts as lost after the repair delay, and the error is logged and shown in the status.

## Absent and dead nodes

A drained node gets 4 hours. Without a limit, a forgotten one would leave single copies until they expire. While it is away, its last inventory
says which copies to wait for, so it delays no repair of another node.

A dead node could not be decommissioned, because only a node itself left its nodesets. Letting partners remove it was rejected: if both holders
are dead, that erases the only record of where the video is. It stays in its nodesets, and is removed when each partner reports that nothing
depends on it. `undrain` makes its video readable again.
