# A frame rate that fell at a keyframe had a false gap

**Found by** a model, in a test. From 25 to 5 frames/s, the first long interval was listed as `camera_stalled`.

**Cause.** A long interval before a keyframe is also how a discard looks, and the verdict was given at once.

**Options.** A complete preceding GOP does not exclude a loss: a full queue refuses the large keyframe first, and the camera then forces another.

**Fix.** The recording holds that keyframe until the next frame. If its interval is as long, the rate has fallen.

**Cost.** The keyframe after a jump is delayed by one frame. If the session ends first, the gap is listed.

**Tests.** `TestFrameRateDropAtAKeyframeIsNoLoss`.

**Regression: a discard before the lower rate was a silent hole.** The capture tester, a model, discarded 4 frames before a keyframe and then went from 25 to
5 frames/s, as a congested camera does. One equally long interval had counted as proof. A complete GOP is not sufficient, but it is necessary: the rate
has fallen only if the GOP also has as many frames as the last one without a loss (`TestDiscardBeforeAKeyframeIsAGapIfTheFrameRateThenFalls`).

**Open.** A session's first GOP has nothing to be compared with, so a rate that falls at its end has a gap that lacks no frame:
`TestPauseOrRateDropInAFirstGOPIsNoGap`.

**All-intra streams,** a lead of the capture tester, kept the false gap, because only an inter frame could confirm the rate. With a GOP of one frame a keyframe now does:
`TestFrameRateDropOfAnAllIntraStreamIsNoLossAndADiscardIs`.
