# The second run with 100 cells

## The question, written before the run

In [the first run](run-with-100-cells.md), two cells shared a host, and 12 cells on starved hosts broke the promises. With a host for each cell, a planner that no longer moves cameras between equally starved machines, and clients that
try dead gateways in parallel, is the run valid, and does the hub stay within 200 ms of its cells? One host carries about 15 cells. A cell needs 1.9 cores and hosts lose up to 60%, so each gets 6.

## The answer

**No promise was broken and every target of the scenario was met, but the run is invalid by a fault of the benchmark.** It was one run of 190 s on 108 virtual machines (7fb8910d, seed 30137, 77 core-hours). All 100 cells and 24,000 cameras were real processes,
with simulated cameras of about 0.1 Mbit/s and a tenth of the calibrated work. None of 28 million frames was lost outside the ten failed machines' gaps of at most 3.0 s, none of 41,575 intrusions was missed, and the hub's list, consumers and webhook had every alert.

The scenario publishes 5,000 old alerts in one cell from 30 to 50 s, and a machine of that cell loses power at 35 s. The benchmark sent them all to the first gateway, which is on that machine in one run of three. So the backlog ended at about 1,250 alerts.
Each batch now goes to a gateway without a fault, and the scenario is unchanged.

## Where the time goes

In ms, with the limits and columns of [the first run](run-with-100-cells.md#where-the-time-goes).

| phase | limit | p50 | p99 | half of the machines | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| Alert in its cell | 101 | 31 | 170 | 147 | 182 | 954 |
| of which sampling | 100 | 4 | 114 | 112 | 116 | 803 |
| analysis | 1 | 18 | 74 | 34 | 85 | 490 |
| delivery to the first console | 0 | 2 | 16 | 7 | 21 | 106 |
| Segment, from its end | 206 | 360 | 474 | 448 | 490 | 1,357 |
| Failover: node reported down | 2,000 | 1,229 | 2,928 | 1,555 | 2,363 | 2,928 |
| first acknowledgement | 4,206 | 2,752 | 3,917 | 2,983 | 3,946 | 3,996 |

| the time of a cell's host | half | 90% | most |
| --- | --- | --- | --- |
| Computing, % | 29 | 35 | 43 |
| Stolen, % | 6 | 28 | 52 |
| Stolen in its worst 10 s, % | 19 | 53 | 68 |
| Waiting for a disk, % | 2 | 2 | 3 |

The cells' nodes used 153 cores, the simulators 21, the checkers 18 and the hub 4.0 (a gateway at most 232 MiB). The last machines of the alerts and segments are all in the cell whose host lost 52%; its worst alert took 1.1 s and its worst lag was 3.6 s.

At the hub, after the cell's first console and without the link's 20 ms, as p50, p99 and maximum. The limit is about 1 ms.

| during | alerts | first of four consumers | slowest | webhook |
| --- | --- | --- | --- | --- |
| Steady load | 4,815 | 9, 46, 167 | 11, 50, 170 | 11, 48, 168 |
| 40 cells cut | 5,220 | 9, 47, 154 | 14, 58, 159 | 13, 61, 159 |
| The wave, and the centre's loss a second later | 2,360 | 13, 57, 109 | 632, 1,215, 1,431 | 745, 2,389, 2,418 |
| The centre is down, and the 40 return | 6,621 | 10, 50, 231 | 12, 58, 237 | 11, 61, 231 |
| 20 exports | 4,082 | 9, 41, 162 | 11, 46, 170 | 11, 45, 171 |

Half of the 40 were connected 1.0 s after the heal and the last after 4.1 s. They had caught up after 23 and 35 s. Outside the centre's loss, one alert took over 200 ms, from that starved cell. The first run's 1.8 s beside exports did not recur, so it was
probably one of its starved hosts.

## Why the last were last

The two gateways that survived delivered the wave of 1,400 alerts in 250 ms, and none of their consumers' alerts is in the tail. The rest is one gateway's shortage followed by a failover:

| part | consumer of that gateway | consumer of the other lost gateway | webhook |
| --- | --- | --- | --- |
| Behind when the centre failed | 0.5 s | 0 | 0.9 s |
| Noticing the failure and resuming | 0.89 s, past two dead gateways | 0.61 s | 1.53 s |
| The replay | 0.12 s | 0.01 s | 0.06 s |

That gateway's host had half of its CPU time stolen and 5% idle during the wave, and it also delivered the webhook. The failovers take what their timeouts add up to (0.85, 0.6 and 1.5 s), where the first run's took 1.2 and 2.1 s in all.
A client that must not wait for them follows a gateway in each centre, and gets about the first column. `StreamAlerts` follows two, but knows no centres, so both can be in the lost one. A webhook has one sender, and a shorter timeout would change senders on every pause of a busy gateway.

## The question for a repetition, written before it

The benchmark now publishes the backlog through a gateway that no other step stops. With the same seed and hosts of the same size, is the run valid?

## The repetition's answer

**The run is valid, and it fails in two of the 100 cells.** It was one run of 190 s (f333b1e8, seed 30137, 76 core-hours) with 27.9 million verified frames and 41,560 intrusions. No frame was lost outside the failed machines' gaps of at most 3.0 s, and the hub lost no alert.

| where | violations |
| --- | --- |
| cell-074, at 64 s | 5 `duplicate_alert` |
| cell-092, around 120 s | 387 `recording_lag` (up to 12.2 s), 251 `frame_age` (5.3 s), 4 `late_alert` (3.9 s, so also `late_at_hub`), 1 `missed_intrusion` |
| The target of 200 ms added at the hub | Met in the first 15 s (159 ms) and the machines' loss (187 ms). Missed beside the exports (244 ms). |

### Where the time goes

In ms, with the same columns.

| phase | limit | p50 | p99 | half of the machines | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| Alert in its cell | 101 | 33 | 250 | 151 | 226 | 3,507 |
| of which sampling | 100 | 4 | 115 | 112 | 117 | 1,606 |
| analysis | 1 | 19 | 127 | 38 | 125 | 2,445 |
| delivery to the first console | 0 | 2 | 23 | 9 | 28 | 403 |
| Segment, from its end | 208 | 363 | 541 | 458 | 531 | 5,683 |
| Failover: node reported down | 2,000 | 1,242 | 2,692 | 1,551 | 1,766 | 2,692 |
| first acknowledgement | 4,208 | 2,432 | 3,891 | 2,880 | 3,348 | 4,146 |

| the time of a cell's host | half | 90% | most |
| --- | --- | --- | --- |
| Computing, % | 30 | 36 | 50 |
| Stolen, % | 11 | 26 | 58 |
| Stolen in its worst 10 s, % | 33 | 53 | 68 |
| Waiting for a disk, % | 2 | 3 | 3 |

The cells' nodes used 162 cores, the simulators 21, the checkers 18 and the hub 4.5. The hub's gateway hosts lost 17 to 29% to steal. Added at the hub, as p50, p99 and maximum:

| during | alerts | first of four consumers | slowest | webhook |
| --- | --- | --- | --- | --- |
| Steady load, the first 25 s | 4,804 | 7, 56, 542 | 15, 82, 549 | 11, 75, 549 |
| 40 cells cut | 5,171 | 7, 51, 186 | 12, 58, 191 | 12, 61, 191 |
| The wave, and the centre's loss a second later | 2,382 | 14, 75, 307 | 264, 617, 916 | 263, 1,171, 1,462 |
| The centre is down, and the 40 return | 6,695 | 11, 61, 277 | 15, 86, 298 | 14, 118, 277 |
| The centre returns | 3,106 | 7, 47, 443 | 25, 167, 496 | 27, 211, 495 |
| 20 exports | 4,070 | 8, 51, 244 | 22, 129, 244 | 22, 164, 269 |

The last cut cell was connected 4.6 s after the heal, and had caught up after 50 s.

### Why the last were last

**At the hub,** the consumers of the two lost gateways resumed after 0.60 and 0.88 s, which is their timeouts. Outside 63 to 68 s, 25 alerts took over 200 ms. Seventeen are from three cells on starved hosts (053, 083 and 092), among them the one that missed the target.
The other eight, from eight cells within one second, reached some consumer late (at most 251 ms) and are not traced.

**cell-092 had too little CPU, and failover then added work.** Its host lost 58% over the run, which left about the 1.9 cores that a cell needs. From 118 to 122 s it got 1.4 to 1.7 cores, and its nodes' heartbeats stopped in turn.

| at | the leader's action | cause |
| --- | --- | --- |
| 118.8 s | Trials of 83 cameras of capture-2 | Silent for 0.7 s |
| 119.6 to 120.0 s | Moves of 86 | Silent for 1.5 s; up again at 120.8 s |
| 120.6 s | Trials of 20 of capture-1 | Receiving 1.0 s late, with half of its samples shed |
| 122.4 s | Trials of 118 of capture-0 | Silent for 0.8 s |
| 124.4 to 125.5 s | Moves of 3 | Receiving up to 4.2 s late, with all samples shed |

Every destination was as starved as the source. From 122 to 130 s the cell used about 6 core-seconds more than usual, after a deficit of 1.3, and all late and missed alerts have onsets from 121.8 to 123.5 s.
So the trials and moves probably made it worse; no run without them proves it. The leader cannot tell a silent node from a dead one, and a failover within 3 s must start that early.

**cell-074 failed over from a machine that was only stalled.** Its host lost 70% as the wave began at 64.0 s, and machine 1 was silent for 1.4 s. The leader started trials of its 85 cameras at 64.6 s and moved them at 65.1 s, and the machine was back at 65.5 s.
Five intrusions got two alerts each. Their frames are 0.2 to 1.1 s apart, and all ten alerts arrived between 65.85 and 66.11 s, which fits two simultaneous publishers.
A simulation reproduces that in two ways, [of which one is fixed](alert-identity.md#an-owner-that-was-taken-for-dead).
