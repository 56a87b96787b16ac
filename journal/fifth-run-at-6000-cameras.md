# The fifth run at 6,000 cameras

## The question, written before the run

In [the fourth run](fourth-run-at-6000-cameras.md), the lag came from machines whose CPU time was stolen, and the other violations from the test's own hosts. The planner now gives such machines no more cameras and moves only their excess,
and buffers take less memory. Does the run pass? The 160 machines are again not chosen by speed. The test's 96 hosts are measured first, and the slowest eight are left out.

## The run

`497ab643`, once, with a new seed; 249 core-hours. The hosts stole 5% of the median machine's time, 17% at the ninth decile and 38% at worst, and over 60% for seconds. That is half of the fourth run's, so not all of the gain is the code's.

**No frame was lost or late, and no alert was late or missed. The run is still invalid, by one checker's host, and has three wrong gap causes.**

| violation | fourth run | this run | remarks |
| --- | --- | --- | --- |
| `recording_lag`, `frame_age`, `frames_lost`, `late_alert`, `unproved_join` | 161 | 0 | The worst lag was 4.0 s. |
| `wrong_gap_cause` | 30 | 3 | One machine listed `capture_stalled` when every camera had vanished. |
| `segment_lost`, by reads that timed out | 251 | 379 | All that the report names are in one shard. 688 segments expired unread. |

## Where the time goes

In ms, counted as in [the second run](second-run-at-6000-cameras.md#where-the-time-goes).

| phase | median | slowest 1% | worst | limit | half of the machines | 90% | last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Onset to alert at the last console** | **138** | **310** | 1,480 | 176 | 274 | 360 | 896 |
| Waiting for a sample | 68 | 170 | 994 | 167 | 168 | 188 | 723 |
| Analysis | 35 | 140 | 619 | 8 | 122 | 175 | 363 |
| To the first console | 18 | 28 | 317 | 1 | 24 | 30 | 91 |
| To 90% of the consoles | 11 | 59 | 256 | 0 | 53 | 73 | 93 |
| To the last | 1 | 15 | 135 | 0 | 14 | 22 | 38 |
| **A segment's end to its acknowledgement at a client** | **298** | **605** | 3,045 | 82 | 566 | 659 | 1,651 |
| A failure to the election | | | 899 | 1,000 | | | |
| A failure to the first frame | 1,958 | 2,010 | 2,975 | 3,000 | 1,994 | 2,004 | 2,975 |
| **A failure to the first acknowledgement** | **3,456** | **3,738** | **4,494** | 4,081 | 3,601 | 3,728 | 4,494 |

The limit allows a whole second each for the election and a keyframe, which this run did not always need.

| converged machines, mean | busy, with the tunnels | stolen | idle |
| --- | --- | --- | --- |
| Without a fault | 44% | 9% | 48% |
| The survivors of the hall's failure | 59% | 5% | 35% |

The median machine ran 0.78 cores of calibrated work and 0.54 of other work, and its disk was in a commit 9% of the time. The planner moved no camera in the first 80 s, against 44 before.
Up to the hall's failure, converged machines grew by 136 MiB at the median and 202 at worst, and the nine gateways by up to 151.

## Why the last ones were last

- **Alerts:** under the three named failures the slowest 1% took 256 ms, and the worst 1,089. Those above 511 ms are of cameras that had just returned, which do not count, or on one machine that lost 50 to 64% of its CPU time for ten seconds and lowered its sampling.
- **Reads:** one checker's host had 1% stolen until 110 s, and 65% from 120 s to the end. It then received about 550 Mbit/s of the 670 that it had to verify.

**Measuring the test's hosts first was useless.** While all their CPUs spun, no host had over 10% stolen, and steal comes and goes within a run. A starved host keeps about a fifth of its cores, so the next run gives
each of the 96 test hosts 8 cores, and has 44 checkers, which then need 1.4 cores each.
