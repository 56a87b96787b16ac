# Correct answers on a congested camera network

## Problem

Two 600-camera runs on separate machines had a congested camera network. Lost frames were expected, but P2 failed too:

| violation | first run | second run |
| --- | --- | --- |
| `silent_hole` | 32 | 7 |
| `gap_shown_late` | 105 | 41 |
| `false_gap` | 3 | 2 |
| `duplicate_frame` | 2 | 0 |

No simulated fault showed this, because each one treats all sessions of a camera alike. Under congestion the owner, the
standby and the successor have different delays and different gaps. The `congest` fault therefore stalls and throttles
each connection independently. The late timestamps of the first run are in [capture-time.md](capture-time.md).

## Runs of `scenarios/congestion.yaml`

All ran at low priority on a shared 32-vCPU VM with a load average of 120 to 620.

| build | cameras, seed | violations |
| --- | --- | --- |
| no fix, no class with a 10 s buffer | 60, 1 | 15 `wrong_gap_cause` |
| no fix | 250, 2 | 62 `wrong_gap_cause`; 1 each of `duplicate_frame`, `false_gap`, `gap_shown_late` |
| fixes 1 to 6, and the checker rule below | 250, 2 | 5 `wrong_gap_cause`, 1 `false_gap`, 1 `silent_hole` |
| 1 to 10 | 250, 2 | 5 `wrong_gap_cause`, 2 `frame_age`; invalid, the simulator was 289 ms late |
| 1 to 11, two runs at once | 100, 3 and 4 | None of P2. Both failed P3 and P4 from second 0, before any fault, with 29.7 cores busy. |
| 1 to 11 | 100, 3 | None |
| 1 to 11 | 100, 4 | 1 `gap_shown_late`; invalid, the simulator was 274 ms late |
| 1 to 11, with wrong camera clocks, a class without sender reports, 20 s retention | 140, 6 | See "Still open". |
| 1 to 12 | 100, 4 and 7 | 1 `wrong_gap_cause` each, next to an import between two owners. None under the final checker rule. |
| all, beside race tests | 100, 8 and 9 | Invalid: the simulators were late and control lost its leader. Hundreds of violations, among them 196 `segment_lost` (not listed in time) and 35 `silent_hole`. A simultaneous run logged a hung disk. See [unobserved video](unobserved-video.md). |
| all, repeated | 100, 8 and 9 | None |

## Causes

The original runs saved no observations. "Seen" means found in a run above; the others come from reading the code and
are reproduced by their tests only.

| fix | symptom | seen | cause and change |
| --- | --- | --- | --- |
| 1 | `duplicate_frame` at a takeover | yes | The splice matched the log's tail as one sequence. A gap in it prevented any match, and the fallback accepted the recorded keyframe again. Each GOP is now matched separately. |
| 2 | `duplicate_frame` in one epoch | no | A session that delivered its first frames only as it ended left the suspended connection open, which then resumed with older frames. It is now closed. |
| 3 | `false_gap` at a reconnect | no | A new session that began with the very next frame always started a gap. Within half a frame interval it is now contiguous. |
| 4 | `gap_shown_late` | yes | A stall was measured from the last arrival, even of frames that never reached the log. It is now also measured from the last acknowledgement. |
| 5 | `silent_hole` (checker) | no | The audit of a segment more than 5 s late began after the gap before it. It now begins one segment earlier. |
| 6 | `capture_failover` without a failover | yes | An import filled the start of a gap, so the gap's event lay before the remainder. The timeline now looks past imports. |
| 7 | `silent_hole` (checker) | yes | An import between the segment list and the gap list was in neither. The checker lists that interval's segments again. |
| 8 | `false_gap` of 2 ns to 20 µs after an import | yes | After a stall a segment starts just before its first frame, and the import ended at that start. The match now includes it. |
| 9 | `corrupt_stream` and a lost GOP | yes | The first packet's random timestamp was taken as a frame interval, so a discard right after it looked like a lost packet. |
| 10 | `capture_failover` in a drain | yes | Every change of owner overrode the old owner's cause. Control now marks planned epochs, which do not. |
| 11 | `capture_stalled` after a takeover | yes | A successor never published the gaps in the video that it held. |
| 12 | `gap_shown_late` in a drain | yes | Video of a successor that did not write yet counted as in flight. |

For 7, listing the gaps again would also have passed, but would have excused a wrong gap list.

**Checker rule.** The first version of `congest` required a camera-side cause for every gap. That is wrong between two
epochs: a fence abandons frames that the old connection would still have delivered. `capture_failover` is now accepted
there. Accepting it wherever the two neighboring segments differ in epoch would have hidden fix 6, so the rule applies
only between two owners' epochs. Its second version counted imports as such epochs, and was changed after it rejected a
gap between two owners in three runs.

**Wrong guesses.** `cancelDiscontinuity` and the gateway's gap list were suspected of the duplicates and silent holes.
No run implicated either.

## Without sender reports

A copy of the scenario with `no_sender_reports` on all 100 cameras and `cost_scale: 0.1`, two runs at a time on 6 cores. Each cell
has seeds 21, 22 and 23. The first two rows count the cameras in a report's list of violations, which can be truncated.

| | `dfb58a1` | [new opening](capture-time.md) | and import matching |
| --- | --- | --- | --- |
| wrongly timed cameras, of the 85 that start with their next frame | 2, 3, 0 | 1, 1, 0 | 0, 0, 0 |
| of the 15 that start with a cached keyframe | 5, 5, 5 | 4, 5, 4 | 3, 5, 5 |
| `wrong_timestamp` | 50, 89, 79 | 29, 33, 76 | 15, 66, 65 |
| `duplicate_frame` | 7, 6, 3 | 0, 17, 11 | 1, 2, 2 |
| `silent_hole` | 2, 2, 0 | 1, 6, 3 | 0, 0, 0 |
| `false_gap` | 2, 0, 0 | 2, 1, 0 | 1, 0, 0 |
| `false_alert` | 1, 0, 0 | 0, 0, 0 | 0, 0, 0 |

The duplicates and holes were unexpected. A takeover looked for common frames within 2 s, but an import only within 400 ms. Both
now use `framematch`. The first version matched a constant picture one GOP off and dropped that GOP, which its test caught; an import
now needs distinct keyframes for the wider search. With sender reports, the same three seeds and `handover-faults` pass.

## Tracing the duplicates

The runs above saved no frame numbers, so a temporary build logged them for every splice and import in new runs.

| violation | trace | change |
| --- | --- | --- |
| `duplicate_frame` | A successor's cached keyframe was 2.065 s late, and the splice searched 2 s. | Before a splice accepts a frame by its time, it searches 30 s of the log for unique frames. |
| `duplicate_frame` | An import was only 184 ms late, but ended 4 frames before the gap. It looked for nothing but the frame at the edge. | The same search. Any common frame bounds the import. |
| `duplicate_frame` | After that change: the import and the successor had one keyframe each, which might be a constant picture. | The search includes the gap's other side. |
| `silent_hole`, 19 frames | A successor corrected its time between the first match and the log's last frame. | Without that frame a splice resumes only at a keyframe, and a later match replaces the estimate. |
| `silent_hole`, 25 frames | An import joined one GOP off. It compared only the last NAL unit, which a static scene repeats. | It uses the splice's signature. |
| `silent_hole`, 1 frame, twice | An import was 22 or 38 ms late at one edge and assumed no skew at the other. | Edges of one epoch share the skew. |

Two more come from tests only. An import did not see a run that ended more than 2 s before it. A reconnect recognized a cached
keyframe only within 400 ms.

| build | seeds | `duplicate_frame` | `silent_hole` | `false_gap` | `wrong_timestamp` per run | others |
| --- | --- | --- | --- | --- | --- | --- |
| before | 21 to 26 | 2 | 1 | 2 | 12 to 40 | 1 `false_alert` |
| search; three runs at once, beside tests | 21 to 26 | 0 | 1 | 3 | 19 to 65 | 12 `frame_age`, 1 `wrong_gap_cause`, 1 `false_alert` |
| and full signatures | 21 to 26 | 0 | 2 | 1 | 23 to 89 | 1 `frame_age` |
| and shared skew | 21, 22, 23, 26 | 1 | 0 | 2 | 30 to 98 | |
| and both sides (final) | 21 to 25 | 0 | 0 | 2 | 14 to 70 | 1 `wrong_gap_cause` |

The events are too rare for these counts to prove much: 14 runs without a duplicate preceded the third mechanism. Each
change has a deterministic test. With sender reports, seeds 21, 22 and 23 and `standby.yaml` passed on intermediate builds.

`handover-faults.yaml` failed both of its runs, each beside other load. One had a recording lag of 5.5 s, where the successor's first keyframe came 4.6 s
after the writer was cut off. The other had one `duplicate_alert`. See [owner changes](owner-changes.md#lag-on-loaded-cores) and
[alert identity](alert-identity.md#simultaneous-lookups).

**Rejected.** Widening the existing match: looped or constant video would match one period off and hide a real gap. Searching at every
takeover: a failover would read 30 segments per camera. A successor that started after the log's end, with confirmed times, skips the search.

## After using the `PLAY` response and the GOP phase

The same scenario without sender reports, seeds 31 to 36, alternately and one at a time on 6 cores. The changes are in
[capture-time.md](capture-time.md). `wrong_timestamp` counts segments, and the newer build also halves late segments.

| | `c013f5e` | after |
| --- | --- | --- |
| `wrong_timestamp` | 25, 27, 32, 20, 28, 44 | 24, 15, 95, 11, 61, 15 |
| cameras first misdated after a reconnect, in all six runs | 13 | 1 |
| cameras first misdated at a change of owner | 11 | 16 |
| of both, cameras with a cached keyframe | 21 | 16 |
| `false_gap` | 0, 1, 0, 0, 1, 0 | 1, 0, 0, 0, 1, 0 |
| `silent_hole` | none | 0, 1, 0, 0, 0, 0 |
| `wrong_gap_cause` | none | none |

The totals did not improve. The benchmark shows no change for a first session with a cached keyframe, so 11 against 16 is probably
noise: seed 21 gave 9 and 28 wrong timestamps in two runs of the old logic. The remaining reconnect was dated correctly for 4 s and then moved
0.8 s late, presumably because a link at the stream's rate passed for punctual. With sender reports, seeds 21 to 23 pass.

Eighteen earlier runs, two at a time and partly with debug logs, gave these traces:

| violation | trace | result |
| --- | --- | --- |
| `wrong_gap_cause`, in 3 runs, always `capture_stalled` | Two clusters used 5.4 of the 6 cores. When the partition ended, capture processes stopped for 1.2 to 2.5 s, with dozens of goroutines runnable or waiting for the garbage collector. | The node had really stalled. A lost gap event and a spool read under a mutex were wrong guesses. |
| `false_gap` of 0.5 s, twice | The writer was late by more than 400 ms, so the import ignored the skew at the edge without a common frame. | Fixed: the skew applies if a common frame beyond that edge has it too. |
| `false_gap` of 18 ms to 1.5 s; `silent_hole` of 1 and 23 frames | A late session began or ended next to a run, without a common frame. | Open. |

**Rejected.** Aligning such a session by its GOP phase: a camera that encodes each session separately has another phase with correct
times. Always listing a gap there would replace rare silent holes with frequent false gaps.

## Still open

- A camera without sender reports that starts with a cached keyframe is stamped late until its link drains once, unless
  the same node had a punctual session within the last minute.
- Two sessions that are adjacent without a common frame are joined by their times. That gives false gaps and silent holes.
- An import carries no causes, so a stall inside video that is imported between two owners is listed as `capture_failover`.
  Imports now publish their causes (`owner-changes.md`); a stall at the edge between two owners still counts as the failover.
- Why acknowledged segments stayed unlisted in the invalid runs was not traced.
- One successor missed its 600 ms handshake timeout in a drain and fenced the old owner before it had video. An import
  recovered every frame, with a recording lag of 6.3 s. Fixed since: see `owner-changes.md`.
