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

Open: on half of its uplink, a node's video of the first second lagged up to 5.2 s in 2 of 4 runs of `slow-uplink.yaml`.

`joins.yaml` passed 15 of 20 new seeds, run concurrently on a saturated host. Seeds 303, 313 and 316 had duplicate alerts around moves, 306 a gap
of 1 ms after two quick moves, and 314 blamed the camera for a killed owner's gap, possibly through 9b90af5. `congestion.yaml` passed 1 of 3.
