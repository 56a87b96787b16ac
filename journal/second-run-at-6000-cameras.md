# The second run at 6,000 cameras

## The question, written before the run

The [first run](time-at-6000-cameras.md) acknowledged a failed hall's cameras after 12 s at the median. One host with 32 cores shows 4 to 5 s both before and after the
[changes to the failover](hall-failure.md), and cannot carry 30 Gbit/s. So only separate machines can say:

1. Do those changes remove the 12 s? If not, which step of the takeover has them? Each step is now a histogram.
2. Does the planner settle on machines of uneven speed, and do spread clients bring alerts from 1.5 s to their limit?

The smallest cluster that answers this is the first run's: the effect did not appear at any smaller size, and the same layout keeps the two tables comparable. Only the simulators get a third core, since they fell behind.

## The run

`08720e88`, once, with a new seed, on 160 VMs that were not chosen by speed: 148 converged machines of 5 cores as one process each, 9 gateways and 3 control machines. The round trip was 3 ms,
traffic passed user-space tunnels, and the hosts stole 8% of the median machine's time, 22% at the ninth decile and 60% at worst. The first leader lost 30 to 60%.
Unlike in the first run, each console followed two gateways and the playbacks took the gateways in turn. It cost 249 core-hours.

The first attempt missed its start time, because admitting 6,000 new cameras took **66 s**: 2.5 s for each serial step of 250. The timeline then ran on the cameras that were already admitted,
so the report's start-up time of 8.6 s does not count.

**The run is invalid, and it breaks promises.** 914 segments expired unread, and one console's machine fell 1.4 s behind. Of 41,158 intrusions none was missed, and no frame of a healthy camera was lost.

| violation | first run | this run |
| --- | --- | --- |
| `recording_lag` | 2,051, up to 55 s | 73, up to 16.7 s |
| `wrong_gap_cause` | 185 | 3 |
| `segment_lost`, all of them reads that timed out or broke off | 19 | 7 |
| `memory_growth` | 659 MiB | 585 MiB |
| `frames_lost`, `wrong_timestamp` and four other kinds | 61 | 0 |

## Where the time goes

In ms, over the whole run with its faults. The last three columns rank the machines by their slowest 1%, or by their last camera for a failover.
The limit counts the wait for a sample, frame or keyframe, the calibrated work, the measured commit and round trips, and a second each to notice a failure, to elect and to fill a segment.

| phase | median | slowest 1% | worst | limit | half of the machines | 90% | last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Onset to alert at the last console** | **159** | **461** | 2,164 | 177 | 365 | 576 | 1,274 |
| Waiting for a sample | 85 | 187 | 976 | 167 | 180 | 211 | 851 |
| Analysis | 37 | 193 | 1,373 | 8 | 150 | 238 | 477 |
| To the first console | 5 | 25 | 192 | 2 | 14 | 38 | 76 |
| To 90% of the consoles | 14 | 112 | 309 | 0 | 96 | 162 | 218 |
| To the last | 4 | 63 | 1,160 | 0 | 55 | 104 | 432 |
| **A segment's end to its acknowledgement at a client** | **294** | **778** | 15,694 | 84 | 637 | 928 | 2,522 |
| **A failure to the first frame** | 3,098 | 8,141 | | 3,000 | 3,124 | 4,088 | |
| **A failure to the first acknowledgement** | **4,736** | **9,574** | 9,886 | 4,082 | 5,597 | 7,823 | |

The report has 33 and 35 s as the worst of the last two rows. The observations show no camera of the hall acknowledged later than 9.9 s, which the table gives; I did not trace the report's figure.
Under the three named failures, alerts took 280 ms at p99 and 567 ms at worst, and the lag was at most 3.4 s. In the first 80 s the planner moved 14 cameras, 11 of them in the first 10 s; the target allows 8.

| converged machines, mean | busy, with the tunnels | stolen | idle |
| --- | --- | --- | --- |
| Without a fault | 43% | 11% | 45% |
| The survivors of the hall's failure | 58% | 10% | 31% |

The median machine ran 0.75 cores of calibrated work and 0.57 of faircam's other work, with every segment read back. One more thread was ready and had no CPU, and its disk was in a commit 9% of the time.
So the machines were not busy: the tail is a matter of coordination.

## The answers

1. **The 12 s are gone:** 4.7 s against a limit of 4.1. Of 2,295 takeovers, 64% took under 0.5 s and 89% under 1 s. The run cannot say which change did it.
2. **Alerts are at their limit at the median,** and the planner nearly settles: 14 moves in 80 s, where it made 156 in 25 s.

## Why the last ones were last

| cameras | cause |
| --- | --- |
| 178 with a first acknowledgement after up to 9.9 s; also the memory and the wrong causes | **One machine got 178 of the hall's cameras, and the others 5 to 21.** See below. |
| 39 with 5.8 to 16.7 s of lag | Their last second before the power loss was stored as an import, and over half of those imports took 10 s longer than the rest. |
| 25 with 5 to 6.7 s, most in other halls | A move for late storage: the segment at the move was imported 4 to 5.5 s late, after segments that took under 1 s. |
| 9 with 5 to 9.3 s | Two machines with 40 to 50% of their time stolen were emptied at once. |

Before the hall's failure the median process had already grown by 149 MiB, against a target of 128. The leader sent 72 Mbit/s and used 0.75 cores without any change, mostly for heartbeats and 39 gateways' polls of the status.

## The machine that got 178 cameras

A node that cannot reach two working record nodes is a poor successor. But in the plan that finds a hall dead, the hall's record nodes are not yet down, so *every* busy survivor ranked as impaired.
One machine had been emptied 25 s earlier. It had no links and so no unreachable peer, and it was filled to its link's capacity. No local run had an empty machine at that moment.

| option | result |
| --- | --- |
| Compare the count with the peers' median | Rejected: each node uses other record nodes, so half of them are above the median by chance. |
| Count a record node only while its last heartbeat is under 0.9 s old | Rejected: with a heartbeat each second, a node that is really cut off would look healthy in a fifth of the plans. |
| **Count it once the leader has heard it after the capture node first reported it** | Chosen. That is a proof, and needs no threshold. |

In a test with 31 nodes, of which 10 fail, the empty node took 390 of 400 cameras before, and now takes at most twice the median. Writing that test showed a second way to the same result: the only *healthy* node among unproven ones took 358.
So a node now counts as unproven once a failover has queued ten setups for each of its slots.

My first guess was that the empty node had won by its low utilization. It had not: a failover chooses by the queue of setups, and utilization only breaks ties.
