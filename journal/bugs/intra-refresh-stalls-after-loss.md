# A lost frame stopped an intra-refresh recording for over a minute

**Found by** the history tester, a model, as a capture node that took 66 s to stop although its cameras had moved within 4 s.

**Cause.** The node was waiting for one session to pass the start of its successor's video, and that session had delivered no frame for 70 s. It had begun with the only IDR picture of an
x265 stream with intra refresh. Such a session took no refresh cycle for a keyframe until 65 s had passed without a keyframe or a loss, so it could not resume after a discard.
Without the move, the camera would have been unrecorded for 65 to 130 s.

**Fix.** After a loss, a session that has had one keyframe looks for cycles as a new session would. The stop has no fix of its own: its wait is for a session that holds a long GOP.

**Cost.** The false keyframes of `h265-repeated-parameter-sets` are also possible after a loss in a session's first GOP.

**A discard that ends at a cycle's start**, found by a model that fuzzed the camera. A session's first such loss cost that cycle too: 25 of 140 received frames in the test.
It had two causes. The pipeline decided whether a frame starts a cycle before the frame's counter showed the discard, and it never held a frame that followed a loss. It now
inspects that frame again with the loss known, and holds it until the next cycle confirms it. Those frames were discarded before, so the wait delays nothing.

**Tests.** `TestH265IntraRefreshResumesAtTheNextCycleAfterADiscardInASessionThatBeganWithAnIDRPicture` failed without either fix.
`TestH265ParameterSetsThatFollowADiscardWithinAGOPAreNoKeyframe` checks that other streams still resume at their keyframe.
