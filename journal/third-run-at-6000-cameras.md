# The third run at 6,000 cameras

## The question, written before the run

Each tail of [the second run](second-run-at-6000-cameras.md) now has a fix: the successor that got 178 cameras, the join that waited for silent nodes, admission, and the checker's reads.
Is the run now valid, and what still breaks? None of those tails had appeared on one host. Parity and the search index are new since then, and have never run at the full bitrate.
The layout is the same, since every tail came from the slowest few of many machines.

## The run

`0a745cff`, with a new seed; 272 core-hours. The hosts stole more than last time: 12% of the median machine's time, 32% at the ninth decile and 66% at worst.

The first attempt never started: 14 substreams did not connect, and a goroutine dump showed [a deadlock](bugs/canceled-dial-of-a-name.md). My rebuild with its fix failed and I did not notice, so
**the second attempt ran with that bug too.** It started, and all 6,000 cameras were recorded and analyzed after 5.9 s.

I had also overlooked that parity needs a retention of 128 s, so this run says nothing about it.

**The run is invalid, and it breaks promises.** 86,903 segments expired unread, against 914 before, and one console's machine fell 1.4 s behind.

| violation | second run | this run | remarks |
| --- | --- | --- | --- |
| `recording_lag` | 73, up to 16.7 s | 20, up to 9.3 s | At most 5.4 s in the hall's failure. Seven are on one machine. |
| `segment_lost`, by reads that timed out | 7 | 491 | 438 are in three shards, whose hosts had 38, 48 and 63% stolen. |
| `frames_lost` | 0 | 20 | All from 49 s to about a minute, on many machines; not traced |
| `wrong_gap_cause` | 3 | 9 | Not traced |
| `frame_age`, `missed_intrusion` | 0 | 6, 2 | Substreams that stayed away for up to a minute, as the deadlock would cause; not proved |
| `duplicate_alert` | 0 | 1 | |

## Where the time goes

In ms, counted as in [the second run](second-run-at-6000-cameras.md#where-the-time-goes). The machines' clocks were up to 33 ms apart, which moves time between adjacent phases.

| phase | median | slowest 1% | worst | limit | half of the machines | 90% | last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Onset to alert at the last console** | **208** | **1,434** | 2,721 | 176 | 1,274 | 1,581 | 2,035 |
| Waiting for a sample | 52 | 334 | 1,098 | 167 | 170 | 579 | 883 |
| Analysis | 39 | 210 | 1,341 | 8 | 174 | 258 | 566 |
| To the first console | 43 | 63 | 252 | 1 | 52 | 73 | 188 |
| To 90% of the consoles | 40 | 934 | 1,604 | 0 | 883 | 1,050 | 1,389 |
| To the last | 8 | 285 | 822 | 0 | 256 | 384 | 726 |
| **A segment's end to its acknowledgement at a client** | **338** | **806** | 8,914 | 84 | 701 | 1,005 | 2,483 |
| A failure to the election | | | 1,023 | 1,000 | | | |
| A failure to the first frame | 3,034 | 3,085 | 4,144 | 3,000 | 3,066 | 3,084 | 4,144 |
| **A failure to the first acknowledgement** | **4,557** | **5,683** | **6,674** | 4,083 | 4,764 | 5,700 | 6,674 |

| converged machines, mean | busy, with the tunnels | stolen | idle |
| --- | --- | --- | --- |
| Without a fault | 42% | 13% | 43% |
| The survivors of the hall's failure | 58% | 12% | 29% |

The median machine ran 0.74 cores of calibrated work and 0.59 of other work, and its disk was in a commit 10% of the time. It grew by 185 MiB before the hall's failure, against a target of 128.

## Why the last ones were last

- **The hall's failure is within its targets for the first time:** every camera was acknowledged within 6.7 s, after a gap of at most 5 s. Its worst lag, 5.4 s, still breaks P4.
- **Alerts:** one of the six hosts of consoles had 51% stolen. Its slowest console's slowest 1% took 765 ms from the capture, and the other hosts' 270 to 360 ms. The measure takes the last console, so one such host decides it.
- **Reads:** a checker verifies 800 Mbit/s through a gateway on its own host. With half of that host stolen it falls behind, and a retention of 70 s leaves no time to catch up.
- **Moves:** 82 in the first 80 s, 62 of them from failing owners. The target allows 8.

So the test's own machines now decide whether a run is valid. The next run needs consoles and checkers with about twice the CPU that they use.
