# Where the time goes at 6,000 cameras

The table from which the work on size, speed and cost was chosen. A model ran and reduced it.

## The run

`bb87e2b`, once. 6,000 cameras sent 30 Gbit/s to 148 converged machines of 5 cores in three halls, with 9 gateways, 3 control machines, 200 consoles and 500 playbacks.
The machines were VMs on shared hosts, joined by user-space tunnels with a round trip of 2 ms. The host took 0.4 cores from the median machine, and 1.9 to 3.2 from the worst tenth.
CPU, disk and network were sampled each second on every machine, and the nodes' metrics every five. From start to results took 11 minutes and 220 core-hours.

**The run is invalid, and it breaks promises.** Nine of the 60 simulators, which had 2 cores each, fell 0.25 to 0.8 s behind, and 3,710 segments expired before the checker read them.
The checker verified 34.6 million frames. Of 40,931 intrusions on healthy cameras none was missed, and the latest alert took 1.9 s.

| violation | count | circumstances |
| --- | --- | --- |
| `recording_lag` | 2,051 | Up to 55 s, mostly in the hall's failure; up to 7.7 s before it |
| `wrong_gap_cause` | 185 | Mostly `capture_stalled` for cameras that the core switch's reboot had cut off |
| `wrong_timestamp` | 24 | 0.6 to 1.6 s late, in sessions that began during the hall's failure |
| `frames_lost` | 20 | 16 in the hall's failure, and 4 after a simulator's stall |
| `segment_lost` | 19 | Reads that timed out after the switch's reboot. No loss is proved. |
| `unproved_join`; `false_gap`; `duplicate_alert`; `frame_age` | 9; 1; 5; 2 | After the switch's reboot and in the hall's failure |
| `memory_growth` | 1 | 659 MiB, on a capture node |

Record nodes also evicted 0.2 GB just after the hall returned, at about 80% of the admission limit and a retention of 70 s.

## Single requests

The first 25 s, without a fault, in ms. The limit is the sum of the wait that sampling or the frame rate imposes, the calibrated work, the measured commit, and 2 ms for each round trip.

| phase | median | slowest 1% | limit |
| --- | --- | --- | --- |
| **An intrusion's onset to its alert at the last console** | **528** | **1,548** | **68; 166 for the slowest 1%** |
| Onset to the next sampled frame | 58 | 156 | the same |
| That frame's capture to the first console | 58 | 224 | 10 |
| The first console to 90% of the consoles | 36 | 220 | 0 |
| The long tail: 90% to the last console | 348 | 1,299 | 0 |
| **A segment's end to its acknowledgement at a client** | **229** | **685** | **57**: the next frame 40, encoding 5, sending 4, round trip 2, commit 6 |

Between 80 and 110 s, an alert took 180 and 427 ms, of which the long tail was 17 and 202.

| the slowest 1% of a machine's acknowledgements | half of the machines | 90% | the last |
| --- | --- | --- | --- |
| ms | 520 | 728 | 2,763 |

## What the machines did

The mean converged machine, without a fault:

| calibrated work | faircam's other work | tunnels and the rest | stolen by the host | waiting for the disk | idle |
| --- | --- | --- | --- | --- | --- |
| 24% | 16% | 15% | 14% | 1% | 30% |

It sent 520 Mbit/s, and its disk was in a commit for 16% of the time. A detector's batch had 1.5 frames. faircam's other work is 19.5 ms for each camera-second while the checker reads every segment back.
On one host without that reading it is 8.3 ms, and the primitives that it needs add up to 0.6 ms.

## A hall of 50 machines loses power with the control leader

Seconds after the failure, over the hall's 2,128 cameras. The limit is about 4 s: one each to notice, to elect a leader, to get a keyframe and to fill a segment.

| phase | half | 90% | last |
| --- | --- | --- | --- |
| A new leader is elected | | | 0.9 |
| The capture nodes are declared down | 2.4 | 2.4 | 2.4 |
| The record nodes are declared down | 5.4 | 5.4 | 5.4 |
| First recorded frame | 3.0 | 4.0 | 7.0 |
| **First acknowledgement** | **12.4** | **17.3** | **36.7** |
| **The last video that was over 5 s late is stored** | **13.3** | **52.5** | **68.3** |

The surviving machines were 72% busy, 14% stolen and 13% idle. Of their own 3,872 cameras, 593 lagged over 5 s. Playback took 5.1 s to start at the median, and 194 of 664 starts failed.

The same failure on one idle host, with 3,000 low-bitrate cameras, gave a first acknowledgement after 3.9 to 4.3 s at the median and 4.7 s at most (three runs, invalid for unread segments).
This run does not show the cause of the 12 s. Its leads:

- The leader committed 13 to 39 times in each 5 s, for 40 to 130 ms each, and a failover needs several commits in sequence. In the first 8 s it sent 150 to 370 Mbit/s, with 1.6 of its 4 cores stolen.
- Epochs were opened before the hall's record nodes were declared down, and the logs have replication calls and TLS handshakes that ran into their timeout of 10 s.
- Within 30 s the planner moved 815 of these cameras again, mostly as `owner_failing`. The median of the worst lag was 8 s for a camera that moved once, and 44 s for one that moved twice.
  They were moved because they were late, so this does not prove that the move was the cause.
- One camera's backlog fell from 9.5 to 6.8 s in 14 s, so its spool drained at 1.2 times real time.

## Why the last ones were last

| phase | cause | kind |
| --- | --- | --- |
| Alerts | A client with several URLs uses the first. One gateway sent 1.3 to 2.3 Gbit/s of playback, and each of the other eight 30 to 73 Mbit/s. Its consoles were the slowest. | More work |
| Acknowledgements | The last six machines were among the 14 with the most stolen CPU. | Slower machines |
| The hall's cameras | See the leads above. | A fault, then waiting for others |

On machines of uneven speed the planner never settles. It moved 156 cameras in the 25 s without a fault, and started 5,514 trials in 150 s. In the whole run it made 2,486 moves that no dead owner
required, a third of them as `rebalance`.

## What follows

| finding | remedy |
| --- | --- |
| Two thirds of an alert's time is the tail, on one gateway. | Spread clients over the gateways. |
| A failover takes three times its limit, and nine times for the last camera, while machines still have idle CPU. | Change how nodes coordinate: fail machines as units, open no epoch on a dead node, and never wait for a silent peer. |
| The slowest machines keep their share of cameras. | Let shares follow measured capacity. |
| faircam's own work is 13 times its limit. | Give each machine less to do: fewer wakeups, messages and passes over the bytes. |
