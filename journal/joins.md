# Joins are proved or listed

## The problem

A frame's time was an estimate without a bound, and it also decided whether two sessions were contiguous. A wrong
estimate was a silent hole. It happened under congestion without RTCP, when a camera froze as it moved, in a takeover
of looped video (up to 15 s), and when a `critical` camera's owner died just after its standby was replaced. Three
matchers (reconnect, takeover, import) had tolerances of 200 ms, 400 ms, 2 s and 15 s, and an import stretched times
linearly to fit its gap.

## Options

| option | result |
| --- | --- |
| One more tolerance for each failing case | That is how the three matchers arose. |
| Store overlapping runs and merge them when read | In an executable model, 842 of 1,000 seeds withdrew video that had been shown, and 180 had a silent hole: a keyframe that is unique in both runs proves nothing in a loop. Repaired, 908 still changed one epoch's segments when another expired or was unreachable. |
| **Decide when writing, with bounds and proofs** | No overlap, hole, repeat or time outside its bound in 100,000 seeds of that model. Built. |

A stored time is an upper bound, with a time error. `join.Fit` places a run of one session in one gap of the log, for
takeovers, reconnections and imports. An edge without a proof keeps a gap of at least 1 ms.

## What the product needed beyond the model

| finding | found by | change |
| --- | --- | --- |
| A lower bound that only decays at 500 ppm is 43 s wide after a day. | arithmetic | Both bounds follow small changes between punctual windows. After an hour at 100 ppm the time error is still under 110 ms. |
| The substream's reads are timed by the estimate, so an upper bound that rises with the drift allowance would never be corrected. | reading | One sampled frame in 16 is awaited before it is due. |
| Until the second keyframe, a session without RTCP that starts with a keyframe has an error of 10 s. A log younger than about 20 s could not prove such a join, and drains listed 1 ms gaps. | `joins.yaml` | Held frames follow their session's lower bound, a later proof takes skipped segments back, and a successor with a wide bound waits for its second keyframe. |
| Inferring that correction from the stored times was wrong: while a queue drains, times are compressed and every frame looked like a correction. 3 of 24 fault seeds had a time outside its bound. | `TestStackedFaultsLeaveAValidLog` | The clock reports the correction itself. |
| With segments that end at keyframes, a failing owner's log often ends just before the successor's first frame. They share no frame, so no frame was missing and a gap was listed: 9 in one run of `handover-faults.yaml`. | that scenario | The writer's status describes the keyframe that ended its last segment. |
| A short piece that a lost trial imported into the middle of a gap was too short for any proof, and cost 42 frames that another node held (1 of 120 seeds). | `TestOwnerChangesBetweenRunningNodesLoseNoFrame` | An import without a proof at either edge waits 5 s for one that has a proof. |
| A congested camera that drops frames before packetizing sends keyframe after keyframe. The second long interval was "usual", and 24 frames were missing without a gap. | the simulator's new camera | The usual interval is measured only before frames that are not keyframes. Without any, a late keyframe is a loss. |
| Clamping the end of an unproved placement put frames after their segment's end. | the property test of `Fit`, seed 7 | The end is clamped no earlier than the last frame. |
| A candidate also wins its trial when a frozen camera resumes, and the camera's gap became the cluster's. | `joins.yaml` | A lost trial changes earlier causes only if the node stayed late after the move. |

Rejected on the way: proving a join by an equal time to the nanosecond. A successor's clamped times are the
predecessor's plus multiples of half an interval, so they can meet its other segments exactly. The proof uses the
segment's checksum too, and a spool file names the checksum of the segment that it continues.

## The price

Never repeating a frame leaves some received frames in a listed gap. `faircam_capture_unplaced_frames_total` counts
them. These are the seeds with any such frame, of 597 with seven stacked faults each, on the product's capture, replication
and clock code (`go test ./internal/role/capture -run Stacked -v -seeds 600 -first-seed 1000`):

| camera | with RTCP | without |
| --- | --- | --- |
| ordinary | 3 of 104 | 5 of 94 |
| looped video | 0 of 53 | 3 of 46 |
| one session | 0 of 46 | 2 of 54 |
| byte-identical still scene | 6 of 55 | 36 of 45 |
| an encoder per session | 27 of 49 | 31 of 51 |

The other three seeds had B-frames. Two failed a wrong check, which held the decode time against the capture time: after
a loss it is extrapolated, and only the presentation time is an upper bound. The corrected check showed two real faults. An
import clamped the presentation times of its last frames into the gap too, 21 ms before their capture. And after a loss
of fewer frames than the reorder run, the keyframe took a lost frame's decode time, which left the import too little room
(98 ms). With both fixed, those seeds and 100 new ones pass.

Times without RTCP are honest and less accurate under congestion than the guesses were. On a link that is stalled or
throttled 70% of the time, the largest error of a session has a median of 5 to 8 ms, and a p99 of 1.8 s (a camera that
starts with its next frame) to 8.0 s (a cached keyframe), in 500 sessions each. The guesses had a p99 of 0.04 to 3.0 s,
and no bound. An alert states its frame's error. `stale` ignores it, or every alert in a session's first GOP without RTCP would be stale.

## Found by 2,000 seeds and by repeated scenarios

| finding | found by | change |
| --- | --- | --- |
| A predecessor closed its session once the owner had acknowledged later video, which was left from the owner's earlier session. | owner-change seed 1837 | The overlap counts from the owner's current session. |
| An import gave up 104 frames, because a second gap, filled 3 s later, left its right neighbour too short for a proof. | seed 186 | It waits up to 15 s for that gap. |
| Imported B-frames were clamped to the next decode time, up to 36 ms before their capture. | stacked-fault seed 1850 | They are clamped to the next presentation time. |
| A successor that connects during a freeze keeps an error of 4 s after its second keyframe. It fenced a log with 2 s of contiguous video, and 17 frames were lost. | 2 of 12 seeds of `joins.yaml` | It waits until the log is longer than the errors, and the predecessor stays while the owner receives. |
| A seal ended the log at a segment whose acknowledgement the slow writer never saw, so its next keyframe was unreported: a gap of 1 ms. | `slow-uplink.yaml` | The status covers unacknowledged segments, with their checksums. |
| A draining owner lost its storage while the candidate waited for a GOP of 10 s: 7.3 s of lag. | `handover-faults.yaml` | The trial moves to the standby: 3.7 s. |

## Found by more seeds of the scenarios

At first `joins.yaml` passed 15 of 20 new seeds. Three failures were [second alerts](alert-identity.md). The rest, and those of later seeds, were
traced with a build that logs every move, fence, fit and gap event.

| finding | found by | change |
| --- | --- | --- |
| A node that lost a camera during its own takeover answered as if it had stopped. The next owner fenced it at once: a gap of 1 ms. | seed 306 | It stays responsible until its writer closes. |
| A node that took a camera over for the second time still reported the end of its first epoch, and looked stuck: a gap of 1 ms. | seed 5008 of `TestPlannedMovesInQuickSuccessionListNoGap` | The times of a node without a writer are ignored. |
| A successor's slow first handshake made a killed owner's gap the camera's. | seed 314 | That takes a second observation: the successor's own video stopped, or the predecessor ran without video. |
| A successor confirmed a frozen camera's gap with the ID of its own unconfirmed event, so the event log dropped it: `capture_failover`. | seed 403 | The ID says whether the event is confirmed. |
| A one-session camera was late at its new owner from the start, because that node's delay included the refusals. A second trial took the session, the camera moved three times, and 22 frames were lost. | seed 412 | It is not late for 3 s after such a move. In the planner's simulation, a drain of 40 such cameras starts 40 trials instead of 52. |
| A successor that connected during a freeze had no gap of its own to confirm: `capture_failover`. | seed 434 | An owner that was timely again before the move confirms its own gap. |

Rejected for seed 434: counting the successor's silent session as an observation, because a camera that waits for its next keyframe is silent
too. Trusting every gap that its owner has closed was rejected as well, because a node with a slow link closes its gaps too.

**`slow-uplink.yaml`** had lagged up to 5.2 s in 2 of 4 runs. The suspect was the planner's detection, but the first trial starts 1.2 s after the
slowdown. A successor fenced a late predecessor at once, which cancelled the writes in flight, and an import sent the same bytes over the slow link
again. It now waits while the predecessor's acknowledgements continue, for at most 2.4 s after its own first keyframe or the log's end. With both
builds side by side, seeds 3 and 4 lagged 4.0 and 4.3 s before, and 3.1 and 3.3 s after. The 5.2 s did not recur in the old build.

**`congestion.yaml`** had passed 1 of 3 runs. A stalled connection that resumed waited, unread, for a setup slot, and no longer does. A run needs
4.5 cores: three at once on 10 cores all failed with `frame_age` and missed intrusions, and one blamed two gaps on a capture node. With two at
once, seed 6 had `frame_age` up to 3.7 s in the older build, and a second alert in a drain in the newer one.

A slow answer to PLAY left a session's time error as wide as that delay for the session's life. It now takes the lower bound of another session
with the same clock offset, after two sender reports. In a test, that turns 6.1 s into less than 0.2 s. The scenario rarely has the case:
side by side, the widest error of 274 alerts was 0.55 s before and 0.25 s after. Without RTCP, a session that starts during a freeze still
keeps the length of that wait in its error (5.6 s in seed 434).

Seed 15 listed a congested `critical` camera's gaps as `capture_stalled`. Its partitioned owner took the standby's promotion for a lost trial,
although the standby was as late. That move no longer counts as one. Only a unit test covers the change.

New seeds, several at once on 10 cores:

| scenario | at once | passed |
| --- | --- | --- |
| `joins.yaml`, while the faults above were being fixed | 10 or 11 | 37 of 40 |
| `joins.yaml`, afterwards | 11 | 44 of 44 |
| `congestion.yaml` | 2 | 9 of 11: seeds 6 and 15 failed |
| `slow-uplink.yaml` | 2 to 4 | 9 of 9, with 3.0 to 3.5 s of lag, and 4.8 s in seed 8 |
| `fairness.yaml` | 3 | 6 of 6 |

In seed 8 of `slow-uplink.yaml`, one camera had no acknowledgement for 2.4 s, so it
was fenced and its video imported. The four randomized tests of owner changes pass seeds 0 to 1,999.

## Twenty more seeds of each

Several at once on 10 cores of a shared host, with builds that log each fence and fit.

| scenario | seeds | at once | passed |
| --- | --- | --- | --- |
| `congestion.yaml` | 3001 to 3020 | 2 | 18 |
| `slow-uplink.yaml` | 3001 to 3020 | 5 | 19 |
| `fairness.yaml` | 3005 to 3024 | 4 | 16 |

**`congestion.yaml`**, seeds 3005 and 3020, listed a gap that both sessions of a `critical` camera had as `capture_stalled`. The owner lost a trial to its standby,
and took the blame up to that node's `FirstKeyframe`, which is only the end of its latest gap. The blame now ends 3 s and a GOP after the standby was assigned.
Both seeds then passed; the other 18 were not repeated. Seed 3005 also had a frame age of 3.3 s, in a run whose median was 331 ms against about 190.

**`slow-uplink.yaml`**, seed 3005, lagged 5.4 s. A segment queued for the uplink until its camera had no acknowledgement for 2.4 s, so it was fenced and sent again as an import.
The predecessor now reports that wait, and is awaited until 2.4 s after the successor's first keyframe.

| version | runs | worst lag |
| --- | --- | --- |
| Before | the 20 above | 2.4 to 5.4 s, five above 4 s |
| Before, side by side with the next row | 4 | 2.8, 3.1, 3.4, **5.2 s** |
| After | 4 | 2.7 to 3.1 s |
| After, seeds 3001 to 3005 and 3016 to 3020 | 10 | 2.7 to 3.5 s |
| After, seeds 3006 to 3015, while other runs saturated the host's disk | 10 | **all failed**, with up to 26 s and lost frames |
| The same seeds again, beside other tests | 10 | **7 failed**: five on a host that was short of CPU, and two with 7.3 and 7.7 s |

Those two were not traced. All five runs of their batch had their worst lag within the same 6 s, and both seeds passed in the side-by-side rows.

**`fairness.yaml`** still fails, and the scenario is at fault. Its one encoder slot leaves the bursting cameras about 20 s behind, and the checker stops 20 s after the run.
Three seeds reported the last 0.5 s of such a camera as a `silent_hole`, and in one a segment expired unread. With `MaxSettleTime` and the retention both at 40 s,
all four pass, and end 29 to 33 s after the run. Neither limit was changed. Seeds 3001 to 3004 were stopped on a saturated host.

## False gaps on a starved cluster

Clusters that were pinned to far too few cores showed 30 to 51 `false_gap` findings. Starving every node equally, or the simulator and the observer too,
gave at most one in five runs: the findings need moves between nodes that are still running. 18 converged machines with 720 low-bitrate cameras, pinned for 45 s
in two unequal groups of one core each, gave 17 in a valid run, with the observer and the simulator unpinned. So the observer was right.

All were gaps of 1 to 2 ms at a change of owner. In the 11 that were traced, the log ended just before the successor's first keyframe. Only the
predecessor can prove that join, and its own import later found both edges proved and no frame between them.

| traced | cause | change |
| --- | --- | --- |
| 10 | The successor lacked the predecessor's next keyframe. A poll times out after 400 ms, and a fenced node no longer reports the camera. | It asks again after the seal, beside the read of the log's end, and waits until its first frame is 3 s old. The predecessor answers while it holds any of the video. |
| 1 | The read of the log's end timed out. The successor then imported its first GOP with an unproved start, which aborted the predecessor's import with both proofs. | An import whose unproved start may lack no frame waits 5 s. |

The same run then had 7, on a host so busy that it was invalid and had three times the `frame_age` findings. In five of six traced, the 3 s had passed. In the other,
the predecessor probably had cut the segment as overdue before the keyframe arrived. That run also failed one read with a timeout, which the checker counts as `segment_lost`.
These gaps remain by design: waiting longer would trade the recording lag for them. With `limit_cpu` instead of pinning, the checker knows of the slowdown and permits them.

Storing the next keyframe's hash in the segment would need no answer at all. It was not built, because the body is a public format, and the header is in every volume.

Runs that also starve the simulator report `wrong_gap_cause`, as `camera_stalled` or `camera_unreachable`. They are invalid: the simulator was up to 6.4 s behind,
so its cameras did stall. The runs with an unpinned simulator had none.

## Size

The goal of a smaller capture package is missed. With its matcher it had 2,997 lines, and with `join` it has 4,704. Replication went from 5,710 to
5,705. `deadcode` finds nothing in either. The three matchers are gone. Added since are proofs and the imports that wait for them, the memory
budget, the remote spool, trials, and pending credentials.

## The large runs' false gaps and second alerts, on one host

Four capture nodes had 80 cameras of 5 frames/s, and the busiest was slowed every few seconds for 100 s. One run each, on a busy host.

| fault | build | moves | gaps of 1 ms | intrusions with a second alert |
| --- | --- | --- | --- | --- |
| Pauses of 0.7 to 2.6 s | `eef9548f`, of the run at 24,000 cameras | 927 | 0 | not counted |
| | `e6e2375d` | 977 | 0 | 42 of 880 |
| 0.01 to 0.03 cores for 3 to 6 s | `eef9548f` | 645 | 4 | not counted |
| | `e6e2375d` | 573 | 1 | 10 of 872 |

Pauses were the wrong guess for the trigger: it needs a node that runs late. The remaining gap is at the end of an import whose session seems to have ended just before the keyframe at which the log resumes,
so the two have no frame in common (`unproved-joins`). At 5 frames/s, one in five sessions ends there.

The checker accepted every second alert as linked and within a fault of the owner. In the large runs the starvation was no declared fault, so such alerts counted as `duplicate_alert`. Most come from an owner without a standby that resumes
and alerts before it learns of the move. It could first ask control, but that delays a starved machine's alerts, most when control is slow too, and leaves the pairs in which the successor is second. It was not built.

## Adjacent frames without a common one

The second run at 24,000 cameras still had four gaps of 1 ms. In each, one session ended just before the keyframe at which the other began: a starved owner that was declared dead, or a candidate that lost its trial.

`areAdjacent` is a third proof. The keyframe must be certainly later than the edge's frame, and the widest distance that their bounds allow must be below two of the shortest spacings among four frames on each side. The
[failed attempt](bugs/unproved-joins.md) compared upper bounds only. This one assumes only that the camera sent no faster within the hole than on both sides, as the detection of discards within a session does.

The usual time error is 100 ms, so it proves joins at 5 frames/s and none at 25, where only one in 25 sessions ends there. Hashing the frame before a session's first keyframe would cover most of those, and was not built.
The property test gained seeds with narrow bounds, and finds a silent hole if three spacings are allowed.
