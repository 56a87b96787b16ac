# 24,000 cameras in 100 cells

## The question, written before the run

Do 100 real cells keep every promise, and does the hub get every alert, while 40 are cut off and a centre is lost during a wave of intrusions (`scenarios/metro-cells.yaml`)?
The hub has met at most 25 real cells, and never 40 backlogs at once with half of its machines gone.

A cell with its simulator and checker costs 1.75 cores, so one host carries about 15. Three cells saturate a slow host of 8 cores, as hosts did in [the run of one cluster](run-at-24000-cameras.md).
So the smallest set-up that answers it has two cells on each of 50 hosts, five hub machines and a coordinator: 440 cores.

## The answer

**The hub got every alert, and the run is invalid and failed.** It was one run of 190 s on 56 virtual machines. All 100 cells and 24,000 cameras were real processes, with simulated cameras of 0.1 Mbit/s (4% have 1 Mbit/s) and a tenth of
the calibrated work. Links were relays with 20 ms each way. The hub's cost at 1,250 cells is from [emulated cells](cells-and-hub.md#where-the-time-goes), and is not part of it.

- The hub's five consumers, its list and its webhook had every alert that a cell delivered; the list has 60,974. No cell's state or `complete_until` was ever wrong.
- 88 cells stayed within the limits for alerts, lag and frame age. The ten that lost a machine during their cut had gaps of at most 3.0 s.
- 12 cells on 7 hosts did not. The run has 78 late alerts and 70 missed intrusions of 41,641, 1,012 lost frames of 29 million, 472 segments that could not be read or listed in time, 6 duplicate alerts, 18 false gaps (1 ms in those that I read), one wrong gap cause and one duplicate frame.
- It is invalid because 1,761 segments expired unread, and the observer of the worst cell fell 1.6 s behind.

A first attempt did not start. The nodes of one cell took ports that the next cell's relays needed, and the coordinator then waited silently for the dead shards for 7 minutes. Relays now open before any node, and a shard reports its failure,
which ends the coordinator and the waiting shards. The rehearsals had too few cells to collide. Both attempts together cost 117 core-hours.

## Where the time goes

In ms. The machines' columns rank the 300 machines of the cells by their own p99, or in a failover by their last camera. The limit is the wait for a sample, frame or keyframe, the calibrated work, one commit and the round trips, and 1 s each to notice a failure, elect a leader and fill a segment.

| phase | limit | p50 | p99 | half of the machines | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| Alert in its cell | 101 | 37 | 896 | 229 | 1,171 | 8,243 |
| of which sampling | 100 | 4 | 405 | 114 | 704 | 1,805 |
| analysis | 1 | 22 | 451 | 150 | 538 | 7,885 |
| delivery to the first console | 0 | 2 | 57 | 20 | 88 | 1,184 |
| Segment, from its end | 209 | 358 | 2,176 | 506 | 1,971 | 73,318 |
| Failover: node reported down | 2,000 | 1,286 | 2,987 | 1,420 | 2,728 | 2,987 |
| first acknowledgement | 4,209 | 2,586 | 4,250 | 3,000 | 4,019 | 35,605 |

The last failover is in a cell without a gap above 3 s, and is not traced. At the hub, after the cell's first console and without the link's 20 ms, for the slowest of four consumers; the limit is about 1 ms:

| during | p50 | p99 | max | webhook p99 |
| --- | --- | --- | --- | --- |
| Steady load | 12 | 101 | 498 | 96 |
| 40 cells cut, before the centre's loss | 11 | 75 | 212 | 70 |
| 2,400 alerts at once, and the centre's loss a second later | 23 | 1,094 | 1,229 | 2,138 |
| 20 exports, beside the last backlogs | 30 | 109 | 1,824 | 94 |
| The whole run | 22 | 190 | 1,824 | 538 |

The target of 200 ms holds at p99 and not at the maximum. The report did not divide these by cell, and the saved run was too large to copy, so **the figure for the unsaturated cells alone is unknown.** The hub's machines lost 11 to 27% of their CPU time to
steal, and the coordinator with the consumers 37%. The shards' clocks were corrected by up to 32 ms, with an error of at most 4.4 ms.

Half of the 40 cells were connected 0.5 s after the heal, and the last after 4.3 s. Half had caught up after 46 s, and the last after 67 s. About 12,000 alerts (by arithmetic: 7,000 of the cut and 5,000 old ones) need 60 s at 200 a second, so the drain waits for its rate and nothing else.

| the time of a cell's host | half | 90% | most |
| --- | --- | --- | --- |
| Computing, % | 42 | 50 | 54 |
| Stolen, % | 15 | 31 | 39 |
| Waiting for a disk, % | 2.6 | 3.0 | 5.1 |
| Threads of one machine that wait for a CPU | 1.4 | 5.1 | 11.4 |

The cells' nodes used 155 cores, the simulators 21, the checkers 15, and the whole hub 5.2 (a gateway at most 295 MiB).

## Why the last were last

Their hosts lost their CPUs. None of the 22 hosts whose worst 10 s had at most 32% of steal has a late cell. Six of the 16 with 47% or more have, and one with 34%.

**The worst cell did not recover because its host did not.** The idle share of 39% is the median host's. This one had 43 to 55% of steal from 60 s to the end, and 4 to 10% idle, so about 3.6 cores remained for two cells that need 3.5 without faults.
The system made it worse. All three machines were equally starved, but the leader declared one after the other dead, six times, and moved 74 to 164 cameras each time to a machine that had no more CPU.
After the first it also rebalanced 33 cameras back within 9 s, just before the second. With three machines, the comparison with peers cannot tell a shared shortage from one machine's death. That is the open problem.

**The duplicate frame** is very probably `import-before-deleted-video`. That cell imported video up to 103 s late, and retention was 60 s. The camera moved at 123 s, and the frame is the new owner's first keyframe. Once that segment has expired, a join has no right neighbor, and
ends by time alone, 2 ms before the gap's end. The two sessions' times differ by a few ms, so the keyframe is imported again. A unit test reproduces exactly that, and the run's logs cannot confirm it. The store never held both copies.
A sound fix needs the deleted segment's time error. Using the importer's own would cover this case, but not all.

## What a valid run needs

Hosts without steal, or one cell on each host of 8 cores. The report now gives the hub's latency for each cell.
