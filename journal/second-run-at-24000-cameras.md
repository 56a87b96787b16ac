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
