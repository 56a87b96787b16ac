# Runs on separate machines

## Problem

Measure `metro.yaml` at 600 and 6,000 cameras. The machines are shared VMs whose traffic passes through
user-space tunnels. Their speed differs by a factor of five and changes from minute to minute.

## Every run

| run | cameras | capture machines | outcome |
| --- | --- | --- | --- |
| 1 | 600 | 3 x 6 cores | `init` failed with a host name as the address. Then admission refused camera 526, because the encoder's headroom was counted twice. |
| 2 | 600 | 3 x 6 | Failed: alerts up to 27 s, lag up to 32 s, 32 silent holes, 393 wrong timestamps. Three simulator machines at 1 Gbit/s each had up to 66,000 TCP timeouts. See `camera-congestion.md`. |
| 3, 4 | 600 | 3 x 6 | Eight simulator machines. The first missed its start time; the second failed with 28 s of lag. One capture machine could send only 1.9 Gbit/s. Control evacuated it, overloaded the next, and went on until one node had 596 cameras. |
| 5 | 600, 45 s | 3 x 6, one replaced | The replacement was as slow. One camera lost 16 frames and one had a frame age of 4.0 s. |
| 6 | 6,000 | 27 x 6, the fastest of 40 | Never reached its timeline. Twenty machines held 1.2 to 1.6 s of lag. Seven sent 1.2 to 2.1 Gbit/s, where 1.8 is needed, and fell a minute behind. All cameras were analyzed at 5 frames/s. |
| 7 | 6,000, 170 s | 54 | Started in 8 s. One machine lagged by 16 s. No report: the checker kept reading expired segments, and the machines were released before that was understood. |
| 8 | 600 | 6 x 4 | Passed. |
| 9 | 6,000 | 54 x 5 | Missed its start time. Relief worked on two slow machines, which settled at 60 and 66 cameras. A third, with 52% CPU steal, was still 26 s behind with 24. |
| 10 | 6,000 | 49 of 54 | Alerts within 450 ms, lag 12.7 s. Invalid: 29 shards' results were still being decoded after 80 s, because the streaming CBOR decoder is quadratic. That, not the expired segments alone, probably explains run 7. |
| 11 | 3,000 | 49 of 54 | Every target met, and one violation: 6.7 s of lag on one camera. Results merged in 4 s. Three machines kept the previous build. Run at half size because only one more run was possible. |
| 12 | 600 | 6 x 4 | `e0b97f5`, seed 12. Passed, with every target but the cold start: 15.6 s against 8.5 s in run 8. No log shows an error. One setup slot for 100 cameras explains 5 to 10 s. The rest may be the allocation under the sender's mutex that `3d9b8fc` removed. |
| 13 | 2,000 | 20 x 5 | `fac72d1`, seed 13, with no machine drained or chosen by speed. Passed, and started in 7.4 s with as many cameras a setup slot. Alert p99 (474 ms) and lag (2.08 s) missed their targets. Neither follows the faults: both were worse in the steady phase (819 ms, 2.23 s). The first receipt of an alert took at most 74 ms, so the delay is in the fan-out to the slowest consumer, on checker machines that had 4 cores instead of 6. The size was the largest that the remaining machine time allowed. |
| 14 | 600 | 6 x 5 | `543e497`, seed 14. The first with the consoles on their own machines and the three reference gateways. Passed with every target. Alerts took up to 2.3 s in three playback bursts, and one 2-core simulator machine caused a frame age of 2.6 s. |
| 15 | 6,000 | 54 x 5 | `f0d319b`, seed 15, no machine chosen by speed. The first valid run at full size. **Failed**; see below. Starting 256 machines took 186 s, and the run 168 core-hours. That exhausted the allowance of 1,200, so it was not repeated. |

## What changed because of them

- Evacuation needs 90% of a node's cameras stalled and stays within one machine's slack.
- A node that lags sheds a tenth of its cameras at a time. It reacts too late to hold 5 s when a machine
  loses half of its bandwidth, because a handover waits for the old owner's backlog. Fencing at once and
  importing the backlog would bound the lag of new frames only; it was not built. `slow-uplink.md` continues this.
- Wrong guesses: that the 2-core record machines were the limit in run 6 (their median was half idle),
  and that a 2.5 s throughput test picks good capture machines (two of the seven slow ones had measured
  over 5 Gbit/s).

## The lag of 6.7 s in run 11

It was not traced, and its logs are gone. Local runs later produced lags of 6.2 to 6.9 s on single cameras
(`partial-partitions.md`): a successor fenced an owner that had not answered within 300 ms, and the checker saw the owner's
import only at its next listing. A slow VM that sheds a camera can do the same, so this is the likely cause. It is fixed.

## The alert p99 of 474 ms in run 13

The suspicion was that alerts wait behind video in the gateway or in `apiclient`. One gateway was pinned to 2 cores, half of
what it had there, with 200 alert consumers, about 55 alerts a second, 200 playbacks (30% of the cameras at 4 Mbit/s, the rest
at 0.05) and the checker's reads of 500 cameras, 75 MB/s. A second phase added 60 unpaced exports. The API was plain HTTP on loopback.

An execution trace of 3 s in each phase gives the time from the wakeup of a consumer's goroutine until it has written and waits
again, for 24,000 to 33,000 wakeups. The versions alternated.

| ms, three runs | `dfb58a1` | `ec7d0d4`, with [pooled fragments](noisy-readers.md) |
| --- | --- | --- |
| paced, 0.8 cores busy: median | 2.2, 1.9, 2.0 | 1.7, 1.7, 1.6 |
| p99 | 16, 10, 14 | 10, 6, 10 |
| max | 56, 28, 31 | 25, 20, 21 |
| with exports, 1.5 cores busy: p99 | 26, 25, 31 | 18, 28, 23 |
| max | 58, 78, 69 | 36, 38, 55 |
| onset to alert at the slowest consumer, p99 of the run | 298, 229, 544 | 232, 250, 229 |

The last row includes up to 200 ms of sampling, and the other 12 nodes, the cameras and the checker shared 4 cores. The 544 ms came
from outside both phases, whose p99 was 232 and 267 ms; its worst alert was at 0.3 s.

- No queue holds an alert behind video. `apiclient` speaks HTTP/1.1, so each feed has its own connection, and the video
  limiter does not apply to events.
- The fan-out takes 0.23 cores, mostly one `write` per consumer and alert. Each event is encoded once. Mutex waits
  average under 0.1 ms a wakeup.
- Pooling the fragments halved their CPU time, from 3.0% to 1.6% of the gateway's. Nothing else was changed.

So the gateway explains tens of milliseconds, not the 230 ms by which run 13 exceeded the 600-camera run. Three causes remain
untested: TLS with the checker's 330 MB/s per gateway, CPU contention on the checker machines, and packet loss. The measure takes the
slowest of 200 connections, so one 200 ms retransmission in 20,000 deliveries would move its p99.

Run 13's delays have a period of 9 s, which is that of the playbacks. [event-fan-out.md](event-fan-out.md) continues this.

## Run 15

Its 7,892 late alerts are in [event-fan-out.md](event-fan-out.md). Run 14 had warned of them. I lowered the gateways' limit after
one good trial, which was too little evidence for a run that could not be repeated.

**The starved machine.** Every lag above 5 s and frame age above 3 s lies between 232 and 242 s. One capture machine's CPU steal went from
7% to between 26 and 52%, and its interrupts fell to a quarter. Control moved 61 of its 135 cameras at 233 s, but their backlog still had
to pass through it. Some were fenced and imported 12 s late. One camera that stayed discarded two GOPs, which its node reported as
`camera_stalled`. Whether other tenants caused the steal, or the page faults of the growing backlog, is not known.

**Relief feeds itself.** Control relieved 28 of the 54 nodes, in 51 steps. A relieved node gets no cameras for 5 minutes, so the spread grew from
56 to 132 cameras at the start to 40 to 155 at 300 s. The starved machine had gone from 117 to 135. The receivers' limit follows from
`--network-mbps`, which I had left at 10,000 on machines that carry about 1,500. A lower value or a shorter pause is the next thing to try.

**Lag of 2.16 s under the three faults.** About 20 segments were near or above 2 s. Half belong to nodes that were relieved within a few
seconds. The others are at 158 s on seven nodes, which suggests a record or checker machine.

**Cold start of 18.8 s.** Three capture nodes were relieved during it. **The gateway's 153 MiB** was not traced; record nodes grew by 50 MiB.

## Rehearsals of the converged layout

600 cameras on 15 converged machines, with three gateways and six console machines: 36 VMs, BBR. None is a pass.

| scenario, seed | commit | outcome |
| --- | --- | --- |
| `metro`, 2001 | `4ed5d03` | Completed, but I deleted the report before I had a copy. The saved run, 48 MB, had made the transfer fail. |
| `slow-machines`, 2101 | `77eaa92` | The same mistake. Evaluate on the coordinator's machine, and copy only the report. |
| `metro`, 2201 | `ef8892a` with `6509732` | **Failed P3, P4 and P5**; see below. |
| `metro`, 2301, and `slow-machines`, 2401 | `3c5a473` | The machines were released early in the timelines. No result. |

In the third, one VM was lost at 358 s, outside the timeline. Control had moved ten of its cameras as late at 182 s. Of the 57 losses
of frames and 4 duplicate alerts, all that the report lists are at those two times. Three cameras lagged by 8.3 to 23.6 s when the timeline
then paused a second machine. That double failure is the likely cause; it was not traced.

| measure | target | seed 2201 |
| --- | --- | --- |
| alert under F1 to F3: max, p99 | 500, 300 ms | **707, 366 ms** |
| lag under F1 to F3 | 2 s | 1.63 s |
| playback start, p99 | 500 ms | 109 ms |
| alert with impaired links | 1,000 ms | **1,592 ms** |
| slow machine: later lag, earlier video, gap | 5, 15, 4 s | 1.6, **21.1**, 1.7 s |
| failover gap | 2.5 s | 2.0 s |
| RSS growth of a capture node, and of a gateway | 128 MiB | **301, 239 MiB** |

The alert misses were not traced. In the first run, a gateway with 167 playbacks had 203 MiB of RSS, and pooled
buffers were 70 of its 105 MiB of live heap.
