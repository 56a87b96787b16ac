# A jump in time before H.265 intra refresh was confirmed hid a discard or lost a minute

**Found by** the storage tester, a model, on real processes. Both cases need a jump that leaves the picture order count consecutive.

| case | effect | cause |
| --- | --- | --- |
| A discard in the first cycle that a session recognizes | A hole without a gap | The pipeline tracked one ambiguity, and the held candidate for a cycle hid the suspected discard. The fix for [a discard that ends at a cycle's start](intra-refresh-stalls-after-loss.md) had moved that window. |
| A pause or discard in a session that began with an IDR picture | 54 s lost, in a gap | The suspicion waited for a keyframe. Cycles were recognized only after a certain loss, so the next keyframe was the one assumed after 65 s. |

**Fix.** The candidate is tracked apart from the other ambiguities. A suspected loss starts the search for cycles, as a certain one does. The discard detector takes a candidate for a keyframe, so
it compares cycles as it compares GOPs, and it retracts a candidate that is refuted.

**Measured** on the pipeline alone, with 17,700 combinations of one or two jumps, five H.265 streams and three session starts, before and after. 211 silent holes are gone and none is new. 704 cases lose fewer frames.

**Cost.** 63 cases with two such jumps in a session's first two cycles or GOPs now lose the rest of one, in a gap, as a stream with IDR pictures can.
The false keyframes of `h265-repeated-parameter-sets` are also possible after such a pause in a session's first GOP.

**Failed attempts.**
- Without the retraction, a pause cost the rest of a GOP in a stream with ordinary keyframes, repeated parameter sets and a flashing corner.
- Inspecting the frame after a suspected jump again saved a cycle if the discard ended at that cycle's start. But one verdict then covered jumps on both sides of a keyframe, and 8 cases got a silent hole.
  That cycle therefore stays lost, in a gap (`h265-refresh-first-discard`).

**What also remains** (`pause-or-discarded-frames`). A pause after the first cycle but within about 10 s of the IDR picture costs the rest of its cycle: the frames since that picture are compared with one cycle.
Accepting any multiple of the GOP length was not tried, because it would hide discards in streams with a variable GOP.

**Tests.** `TestDiscardThatKeepsTheCounterInAnUnconfirmedRefreshCycleIsAGap`, `TestH265IntraRefreshResumesAtTheNextCycleAfterADiscardThatKeepsTheCounter` and
`TestPauseThatKeepsTheCounterCostsNoFrameOfH265IntraRefresh` failed without the fix, and `TestPauseBeforeAFalseCandidateForARefreshCycleCostsNoFrame` without the retraction.
