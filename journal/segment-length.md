# Segment length

**Problem.** A shorter segment lowers the lag and the video lost with a capture node. It also multiplies index entries,
messages and the seeks of playback.

Each run had 30 cameras for 45 s and killed three capture nodes in turn, on a machine with a load average above 100. The
last two columns are computed: the index from the measured 4.6 GiB of a full node, and one read per segment.

| `--segment-duration` | lag p99, ms, each run | worst failover gap, ms, each run | 14-day index | seeks per minute played |
| --- | --- | --- | --- | --- |
| 500 ms | 966, 701, 694 | 2,520, 2,520, 2,433 | 9.2 GiB | 120 |
| **1 s** | 9,421\*, 1,171, 1,171 | 6,233\*, 2,700, 2,840 | 4.6 GiB | 60 |
| 2 s | 2,163, 2,163, 2,163 | 4,080, 3,933, 3,720 | 2.3 GiB | 30 |

\* This run failed P4 in a 9 s stall that hit another cluster on the machine at the same instant.

2 s misses the 2 s lag target and touches the 4 s gap target. Two of its three runs also failed P5: one or two frames of
some cameras were lost from more than 2 s before the kill, while the checker still counts the camera as healthy. 500 ms
gains 0.5 s of lag and 0.3 s of gap, which no target needs, and halves the playbacks that a hard disk serves. 1 s stays.
The effect on CPU was not measured.

Write seeks do not depend on the length, because a commit is one write for all cameras.
[commit-interval.md](commit-interval.md) compares the intervals.

## The limit is 1.5 s

The P5 failures at 2 s were arithmetic: a segment's first frame waits for the segment, the next frame, a read and a commit,
2.2 s in all, and a capture failure may lose only the 2 s before it. A limit of 1.5 s also leaves room for a hedged write.
Refusing longer values would stop an upgraded node from starting, so they are lowered with a warning.

Three seeds with `--segment-duration=2s`, 60 cameras and three kills; both versions ran at once on 6 cores of a busy machine:

| version | `frames_lost` violations | lag p99, ms | worst failover gap, ms |
| --- | --- | --- | --- |
| `717eac7` | 10, 1, 8 | 2,202, 2,214, 2,189 | 4,040, 3,867, 3,840 |
| limited | 0, 0, 0 | 1,715, 1,715, 1,690 | 3,400, 3,400, 3,440 |

The first old run was also invalid, from a port collision. The second new run failed P3 and P4 on analysis (frame age above
3 s, one missed intrusion) while another job used every core. Its one low-priority detector was probably starved; that was not traced.
