# A discard after a session's cached GOP stored frames twice

**Found by** the capture fixer, a model, in one run of the history tester's fuzzer on real processes. Six frames of a critical camera with a GOP cache and without RTCP were stored
a second time, 0.88 s late, with a time error of 0.3 s.

**Cause,** inferred from those numbers and reproduced in a unit test. A session began while the camera was discarding, so it got six old frames and then nothing. Their arrival
made them look recent, so the next frame seemed to be from the future, and its jump was removed as a clock step. The second keyframe then raised the lower bound of the
cached frames past their capture, and they fitted into the gap after their first copy.

**Fix.** While all frames so far have arrived within a second of the first, a jump is a step only if the session's lower bound puts the frame in the future too.

**First attempt.** Applying that rule to the whole first GOP took a real step of 10 s for a pause, in `TestStepAmongBFramesKeepsPresentationTimes`.

**Cost.** Without RTCP, a real forward step of under 10 s in a session's first second is taken for a pause or a discard.

**Test:** `TestDiscardAfterACachedGOPIsNoClockStep`.
