# The fourth run at 6,000 cameras

## The question, written before the run

The [third run](third-run-at-6000-cameras.md) was invalid because of the test's own machines, and ran with a deadlock that is now fixed. With 56% more CPU for the checkers and
over twice as much for the consoles, is the run valid? Do the 20 lost frames, the 9 wrong causes and the missed intrusions remain without the deadlock, and what causes them?

They have never appeared on one host, which cannot carry 30 Gbit/s. They came from the slowest few of many machines, so the 160 machines stay as they were.

## The run

`d8069db0`, once, with a new seed; 242 core-hours. The 160 machines were not chosen by speed. Their hosts stole 10% of the median machine's time, 29% at the ninth decile and 53% at worst.
The test had 40 checkers and 8 consoles of 7 cores, and 48 simulators of 4. As in the two runs before, each converged machine was one process, consoles followed two gateways, and playbacks took the gateways in turn.

**The run is invalid, by 12 unread segments of 1.3 million, and it breaks promises.** None of 40,773 intrusions was missed. The report names 25 violations of each kind.

| violation | third run | this run | of those that the report names |
| --- | --- | --- | --- |
| `segment_lost`, by reads that timed out | 491 | 251 | All in one shard, whose host had 53% stolen |
| `frames_lost` | 20 | 53 | 20 on one simulator, whose host had 60% stolen, and 5 on one with 48% at that time |
| `wrong_gap_cause` | 9 | 30 | 23 on those two simulators. One of the other two was a bug, [now fixed](gap-observations.md). |
| `frame_age`; `late_alert` | 6; 0 | 32; 1 | All on those two simulators |
| `recording_lag` | 20, up to 9.3 s | 74, up to 10 s | 7 on the first simulator. Most others are on machines with 45 to 60% stolen, or moved off them. |
| `unproved_join` | 0 | 1 | On the first simulator |

## Where the time goes

In ms, counted as in [the second run](second-run-at-6000-cameras.md#where-the-time-goes). The machines' clocks differ by tens of ms, which moves time between adjacent phases.

| phase | median | slowest 1% | worst | limit | half of the machines | 90% | last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Onset to alert at the last console** | **176** | **582** | 3,434 | 178 | 354 | 826 | 1,222 |
| Waiting for a sample | 78 | 363 | 1,161 | 167 | 172 | 685 | 947 |
| Analysis | 38 | 204 | 2,712 | 9 | 178 | 272 | 566 |
| To the first console | 31 | 52 | 373 | 2 | 40 | 64 | 293 |
| To 90% of the consoles | 18 | 60 | 272 | 0 | 57 | 68 | 123 |
| To the last | 0 | 15 | 54 | 0 | 14 | 18 | 28 |
| **A segment's end to its acknowledgement at a client** | **336** | **826** | 9,050 | 86 | 723 | 986 | 3,968 |
| A failure to the election | | | 1,494 | 1,000 | | | |
| A failure to the first frame | 3,085 | 3,123 | 5,092 | 3,000 | 3,106 | 3,118 | 5,092 |
| **A failure to the first acknowledgement** | **4,608** | **6,323** | **7,539** | 4,084 | 4,814 | 5,210 | 7,539 |

| converged machines, mean | busy, with the tunnels | stolen | idle |
| --- | --- | --- | --- |
| Without a fault | 44% | 13% | 43% |
| The survivors of the hall's failure | 59% | 12% | 29% |

The median machine ran 0.74 cores of calibrated work and 0.58 of other work, and its disk was in a commit 10% of the time. The worst process grew by 245 MiB.

## Why the last ones were last

- **Lost frames are the simulators'.** A host that loses 70% of its CPU time cannot push 625 Mbit/s through its tunnel. Its simulator's timers stay on time, so it does not report that it is behind, but its sockets fill and it drops frames as a
  congested camera would. `camera_stalled` is then true, and the checker, which knows only injected faults, calls it wrong. That simulator's cameras also needed 69 s to start. I had blamed the third run's lost frames on the dial deadlock; they look the same as these.
- **Lag is ours.** Machines with half of their time stolen keep their whole share until cameras are late, and then lose them all at once: 42 of the 44 moves of the first 80 s. Two of them were given cameras of the failed hall, which moved again and took up to 9.9 s.
- **The consoles no longer decide the alerts:** the slowest 1% fell from 1,434 to 582 ms. What remains is mostly machines that lowered their sampling rate because they were short of CPU, as P5 asks.

More cores do not protect a test host. In [a later run](breaking-point.md), one of 6 cores got the same 0.7 cores as this one of 4. I considered excusing a simulator whose sockets are full while its host is starved, and did not: it would also excuse a
capture node that does not read. The next run measures the test's own hosts first, and leaves out the slowest.
