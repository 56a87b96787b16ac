# Owner changes without loss

## Problem

With every disk slow, an owner and its standby swapped every 3 s and a critical camera lost 130 frames. A limit
of one promotion in 10 s hid that. Without the limit, six critical cameras (4 s GOP, 3 s fsyncs on all six disks
for 40 s) lost 1,711 and 1,309 frames in two runs.

## Causes

`TestOwnerChangesLoseNoFrame` runs the real pipelines, senders and replicas on a virtual clock, with 16 random
assignments and random disk, control and view latencies. The old code failed 13 of 60 seeds, 5 of them with a
normal camera. The last column removes one fix from the final code.

| cause | fix | failing seeds of 60 |
| --- | --- | --- |
| A splice without a match resumes at a keyframe. Of what it dropped, only segments that began before the log's end were imported, and only for critical cameras. | Everything that a splice drops is imported. | 15 |
| A fenced owner closed its session although the node that fenced it had lost the camera too, and the next owner had no keyframe. | The session stays until the current owner's overlaps it. | 2 |
| A demoted owner got its 8 unacknowledged segments back, exceeded its credit and stopped reading the camera. | They go to the spool. | 1 |
| The standby trimmed its ring by the owner's session, whose last gap says nothing about the log's. | The writer reports `ContiguousSince`. | 0 |
| Imports of two nodes abort each other for as long as storage is slow. | Precedence among importers, and a timeout that doubles. | 0; it only delays the import |
| A recovered spool can hold a segment twice, and `Append` then refused the import forever. | Repeats are skipped. | From reading; a scripted test |

The promotion limit stays, because each swap costs epochs and gains nothing when all storage is slow.

With these fixes the checker still reported 757 and 2,236 lost frames. It lists only recent video, and imports had
no event. With events it reported none in the two runs; lag was 59 s and 49 s.

## Session offsets

With offsets of up to 60 ms between sessions (1.5 frames), 5 of 800 seeds lost one frame or listed a gap of about
20 ms. In each, an imported piece only touched the log, so there was no frame to match. Three guesses did not fix
seed 19: keeping the last segment of an unfinished splice, keeping it at every split, and ordering a camera's
imports. They stay, because each gives a piece an overlap, but none has a measured gain. Tracing found the causes:

- A batch of one segment left no overlap for the next batch.
- A spliced segment that came back from the writer had the log's times, and its successor the session's.
- An import shifted the edge that touched no run, so the same session's next piece no longer met it.

Seed 762 still listed a 20 ms gap, and the test's offsets were narrowed to half a frame interval, where 1,500 seeds
passed. That weakened the test, so the 60 ms are restored.

Seeds 17 and 762 then failed for one reason. An imported session ended one frame before the next run's first frame,
and its times left a gap of 33 or 20 ms. Another node had both frames, but imported later and had no frame to store in
that gap. The overlap was retained; the order of the imports was the cause.

| option | verdict |
| --- | --- |
| The later import stores a segment without frames | Not built. Every reader would have to accept one, and it cannot restore a frame that a join by time has hidden. |
| The first import omits its last frame | Not built. It loses that frame if no other node has it. |
| The first import skips the gap until `matchTimeout` | Chosen. If no other node has the video, it stays in one spool for 30 to 45 s longer. |

| code, with offsets of up to 60 ms | seeds | failing |
| --- | --- | --- |
| before `ImportMatched` | 800 | 17, 762 |
| with it | 800 | none |
| with a shutdown also ending the retry delay | 3,000 | none |

Before 2de06ec, the race detector itself crashed in 5 of 5 runs of the package with this change, and in 2 of 4 without.
After it, 800 seeds passed again, and the 28 default seeds passed 6 of 6 runs with the race detector.
A new owner's splice without a common frame still relies on times. None of these seeds failed there.

## Events for imports

An event could precede its listing, because a gateway's view may lack the seal.

| option | verdict |
| --- | --- |
| The gateway delays the event until its view has the seal | The consumer may list on another gateway. |
| The importer waits for every gateway | One partitioned gateway delays the events, or is stale after a timeout. |
| A listing with a gap reads the camera from control | Chosen. A listing without a gap costs nothing more. |

Without control, calling every gap `unavailable` would break playback in a control outage. Record nodes therefore
remember the time span of recent copies, and only a gap that one of them overlaps is uncertain.

## Faults during a move

Worst recording lag of `partitions.yaml` in seconds, on 4 cores shared with a second run. Each figure is one run.

| seed | 31 | 32 | 36 | 37 | 42 | 43 | 44 | 45 | 46 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 717eac7 | 12.2 | 2.8 | 6.2 | 6.2 | 5.3 | | | | |
| with the changes above | 3.4 | 3.1 | 3.1 | 3.0 | 3.0 | 2.9 | 3.0 | 3.0 | |
| 4151714 | 3.3 | 3.2 | 3.1 | 3.4 | | | | | 3.0 |

The later rows also read the tail from the seals, because a listing waits 500 ms for a silent holder, and some
include the changes of `failure-detection.md`. That scenario meets a move only by chance, so `handover-faults.yaml`
starts a fault during each of six drains. It failed with 7.1 s of lag and 5.1 s of frame age, for two reasons:

| cause | lag | fix |
| --- | --- | --- |
| A heartbeat counted only owned cameras as lagging. A drained writer owns none, so it refuted its standbys. | 6.7 s | It counts every camera that it writes. |
| A drained standby was replaced at once, and the new one had no video until its first keyframe. A crash of the owner would have lost frames. | 6.6 and 5.7 s | The old standby stays until `NextStandby` reports an overlap. It can be promoted meanwhile, and then hands over. |

It then passed with 3.1 s and 3.1 s (seeds 1 and 2).

Two findings of `camera-congestion.md` were fixed from reading, each with a scripted test. A successor kept the cause
of a failed handshake until its first keyframe, and fenced a healthy writer after 2 s although it had connected.
An import published no causes for the gaps of a standby's session.

One run of `failover.yaml` with 40 cameras, beside a load test of the whole machine, failed with one `duplicate_alert`.
A successor whose process was 5 s old did not find its predecessor's alert. The likely cause is that the 150 ms
lookup included its first connections to the record nodes; that is not proven.

## Runs of the final code

At `e21feb9`, one run each: `failover --cameras 40` passed with all ten targets; `partitions` seed 31, `standby` and
`handover-faults` passed with 3.6, 3.0 and 4.4 s of lag. The last had 3.1 s before `ImportMatched`; it ran beside the audit this
time, and the difference was not traced. `chaos` seeds 811 to 814 passed 25 faults each, with 2.7, 2.1, 1.5 and 2.9 s.

The race detector then found that a reply to a standby's poll could start an import after the shutdown had stopped waiting for
imports, in about 2% of the runs of one test. The shutdown now waits for the polls first, which takes at most 400 ms.

## Lag on loaded cores

`handover-faults.yaml` passed on idle cores and failed on loaded ones. Four runs at once beside busy loops, on 7 or 8 cores, with a
temporary log of every placement, takeover and late acknowledgement, reproduced it. My first guess was that control ignored the
standby's report because its node lagged. That delayed one promotion by 0.4 s and explained no failure.

In the first four causes the log waited for a node without the video. An import fills a gap only once the log continues after it.

| lag | trace | fix |
| --- | --- | --- |
| 5.7 s | Rebalancing had moved the camera 5 s before the writer failed. The successor's 7 s of deference ended 60 ms before the standby's report. It fenced without video, and as the writer it refuted that report. | The 7 s count from the writer's last progress. |
| 9.4 s | A drained standby was promoted and returned the camera 50 ms later. The owner had no frame in common with its own log, and waited for a keyframe. | A segment that starts at the pipeline's own last acknowledgement needs no match. |
| 5.8 s | A promoted standby without an overlap deferred to its replacement. The first fix would have made that more frequent. | A node that has been the standby never defers. |
| 8.1 s | A drain moved the camera off a promoted standby that was still sealing. The next owner's poll failed, so it fenced at once. | The drain waits for the seal. |
| 6.3 and 7.0 s | During a handover, the old writer replaced a drained standby and was then paused. | A writer is not ready as the next standby. |

For the second cause I first made the owner wait for a new overlap. That passed its test, but would wait for a late writer although
the video is at hand.

| scenario | fixes | worst lag of each seed, in seconds |
| --- | --- | --- |
| `handover-faults`, an intrusion every 8 s | none | 4.9, 3.5, 9.4, 5.7 |
| The same | first two | 3.7, 3.9, 4.0, 3.8 |
| `handover-faults` unchanged | first three | 7.5, 4.0, 3.6, 3.4 |
| Four drains, each with a pause 1.5 s later | first three | 2.5, 2.4, 2.6, 2.7 |
| Five drains, each with a pause 0.7 s later, 64 cameras | first three | 6.3, 7.0, 8.1, 6.0 |
| The same | all | 3.0, 3.0, 3.1, 3.2 |
| `handover-faults` unchanged, seeds 1 to 8 | all | 3.1, 3.1, 3.0, 3.2, 3.2, 3.3, 3.0, 3.2 |

The 7.5 s run had no trace; its moves fit the fourth cause. The four runs of the fifth row also missed intrusions, all in the same
seconds, so the host was probably slower than in the sixth row.

## Many moves on stalling nodes

These runs had 200 or 300 low-bitrate cameras, an intrusion every 8 s on each, and 23 or 27 nodes. Each node process was stopped at
random, for exponential times of at most 7 times their mean. "Skew" shifts each capture node's times by a further 14 ms. One run a cell.

| faults | mean stall, and time between stalls | result |
| --- | --- | --- |
| Most of those of `metro.yaml`, with drains and slow uplinks | 60, 800 ms | Passed, with 4.2 s of lag |
| The same | 150, 700 ms | Failed: the [receivers](slow-uplink.md#receivers), the third cause above, and the first open item. After those fixes it passed with 4.9 s. |
| A drain every 7 s, camera outages, skew | 250, 2,500 ms | Two runs: 1 and 2 [`wrong_gap_cause`](gap-causes.md#what-went-wrong) |
| The same with an outage in every second drain | 80, 1,000 ms | 1 `wrong_gap_cause`. After its fix none, but 2 `silent_hole`: the second open item. |
| Six kills during slow uplinks, skew | 80, 1,000 ms | Two runs passed, with 4.0 and 2.9 s of lag |

Still open:

- A standby that is falsely suspected is replaced at once. Its owner was killed 200 ms later, and two critical cameras lost 2 and 8 frames.
- A camera froze as its move began, and the successor's first keyframe came 1 or 2 frames after the log. With 70 ms of skew, the join by
  time hid those frames.
- From reading only: a handover does not wait for the successor's substream. If its keyframe comes later than the main stream's, analysis
  pauses until then.
