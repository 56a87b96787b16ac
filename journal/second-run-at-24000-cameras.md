# The second run at 24,000 cameras

## The question, written before the run

[The first run](run-at-24000-cameras.md) had saturated hosts, and stopped all control nodes instead of the leader. With a core for each machine, a real election, a planner that moves only a late node's excess and an event group that answers polls from memory,
does one cluster of 592 machines keep P1 to P5? Emulated machines carry no video, and one host verifies only a quarter of these cameras. The smallest set-up that gives each machine its core has four on each of 148 hosts.

## The run

`2040d88e`, once, with a new seed; 125 core-hours. The hosts stole 4% of the median machine's time, and 48% at worst. All cameras were admitted in 12.7 s. It verified 24.3 million frames and 40,026 intrusions; none was lost, missed or late.

**It meets the targets for gaps and alerts, and it is invalid and fails:** every failover left a gap of 2.0 s, and alerts under the three named failures took at most 361 ms.

| violation | first run | this run | remarks |
| --- | --- | --- | --- |
| `frame_age` | 345 | 762 | All in the first 2 s, in two shards that had no analysis event yet. One's delay also makes the run invalid. |
| `recording_lag` | 2,437, up to 53 s | 46 | All that the report names are on one machine, up to 8.8 s. One second at another move was imported after 17.8 s. |
| `false_gap` and `unproved_join`, of 1 ms | 56 | 4 | At moves |
| Seven other kinds | 321 | 0 | |

## Where the time goes

In ms, as in [the first run](run-at-24000-cameras.md#where-the-time-goes).

| phase | median | slowest 1% | worst | limit | half of the machines | 90% | last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Onset to alert at the last console** | **53** | **130** | 2,329 | 3 | 100 | 135 | 2,329 |
| Waiting for a sample | 17 | 25 | 1,013 | 0 | 23 | 26 | 1,013 |
| Analysis | 17 | 48 | 1,398 | 2 | 34 | 53 | 1,298 |
| To the first console | 0 | 8 | 264 | 1 | 3 | 9 | 264 |
| To 90% of the consoles | 18 | 68 | 251 | 0 | 53 | 76 | 139 |
| **A segment's end to its acknowledgement at a client** | **366** | **557** | 17,786 | 207 | 493 | 589 | 4,224 |
| The leader's failure to the election | | | 1,434 | 1,000 | | | |
| A failure to the first frame | 1,043 | 1,574 | 1,646 | 3,000 | 1,314 | 1,510 | 1,646 |
| **A failure to the first acknowledgement** | **2,470** | **3,507** | 3,686 | 4,206 | 2,808 | 3,339 | 3,686 |

The failovers' limit includes an election, which these did not need. The converged machines' hosts were 39% busy, 6% stolen and 55% idle on average. The median machine ran 0.18 cores, and its disk was in a commit 3% of the time.
The three control nodes used 1.5 cores and grew by up to 235 MiB. The 31 gateways used 43 cores, mostly for the checker's reads, and grew by up to 227 MiB; converged machines grew by up to 151.

## Why the last ones were last

One machine of 592 decides every column's last. Its host had 30 to 55% of its time stolen and 5% idle. It had trials of single cameras for a minute, then trials of nearly all that ended without a move, and lost its cameras 5 s later.
So the system as a whole is near its limit, and what remains is how quickly it gives up one slow machine.

## The question for a repetition, written before it

Since then, a gateway opens its streams on existing connections, a starved owner's trials outlast its timely moments, and a join is proved when its time bounds leave no room for a frame. Is the run now valid, and does it pass?
None of the three was reproduced below this size, so the set-up is the same, with a sixth core for the checkers.

## The repetition

`b6983a36`, once, seed 30161; 142 core-hours. It verified 24.3 million frames and 39,981 intrusions. **It is valid, and it fails.** None of the last run's four kinds of violation remains.

| violation | count | cause |
| --- | --- | --- |
| `frames_lost`, `duplicate_alert` | 38, 1 | The test's. It listed the nodes seconds after they had joined, and knew 585 of 592 machines. So it took `m118-1`, which failed with its rack, for healthy. It now waits for the scenario's nodes, and lists them again before the timeline. |
| `wrong_gap_cause` | 3 | Frozen cameras were `camera_unreachable` for some seconds. All three belong to one simulator, whose host had 60% stolen, and their nodes logged RTSP handshakes of over 1 s. The cause is then what a node can observe, but the test expects only `camera_stalled`. |

| target | result | why |
| --- | --- | --- |
| A failover's gap, 2.5 s | **3.0 s** at `record-kill` and `rack` | 38 of 1,549 cameras missed a second keyframe. 36 belong to that simulator, which has 3% of the cameras, and their successors' hosts were not short of CPU. The other two were not traced. |
| Alerts under the named failures, 500 ms | **1,456 ms** | The worst owner's host had 59% stolen and 10% idle. The run's worst, 1,766 ms, had 49% and 8%. Ten more above 500 ms came from that simulator. |
| Lag under the slow disk, 2 s | **3.6 s** | Not traced. The machine with the slowest segments is on the host with 59%. |

The simulator reported that it was at most 413 ms late, because it measures its frames and not its handshakes. So the run counts as valid although one simulator decided a promise and a target.

| phase, ms | median | slowest 1% | worst | limit | half of the machines | 90% | last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Onset to alert at the last console** | **47** | **210** | 1,766 | 5 | 122 | 243 | 1,766 |
| Waiting for a sample | 52 | 64 | 843 | 0 | 60 | 67 | 650 |
| Analysis | 18 | 111 | 1,734 | 3 | 49 | 132 | 1,734 |
| To the first console | 0 | 0 | 401 | 2 | 0 | 0 | 111 |
| To 90% of the consoles | 8 | 75 | 568 | 0 | 40 | 100 | 428 |
| **A segment's end to its acknowledgement at a client** | **333** | **515** | 3,662 | 209 | 477 | 563 | 1,158 |
| The leader's failure to the election | | | 1,150 | 1,000 | | | |
| A failure to the first frame | 1,088 | 2,074 | 2,347 | 3,000 | 1,322 | 1,597 | 2,347 |
| **A failure to the first acknowledgement** | **2,573** | **3,405** | 3,698 | 4,207 | 2,779 | 3,032 | 3,698 |

The medians of the phases exceed the total's, which I take for an offset of some 30 ms between the cluster's clock and the checkers'. The converged machines' hosts were 41% busy, 6% stolen and 50% idle.
The median machine ran 0.18 cores and the busiest 0.54, and the median disk was in a commit 4% of the time. Control used 1.6 cores. The gateways used 43 cores as before, and their peak RSS fell from 754 to 586 MiB.

**The last ones were last because of three hosts** with about half of their CPU stolen: two of machines, and one of a simulator.
