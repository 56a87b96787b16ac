# With B-frames, a short discard before a keyframe had no gap

**Found by** the capture tester, a model. Up to 8 frames were missing from contiguous segments.

**Cause.** Any advance within 9 frame intervals was taken for reordering, and a keyframe resets the slice headers' counter.

**Fix.** At a keyframe, the sorted presentation times of the preceding GOP must have no hole, and before an IDR picture they must reach it. A hole is a gap unless
the GOP has its usual number of frames. An open GOP's last group leaves its hole among later frames, so a CRA picture's reference set is checked too.

**Failed attempt.** The first version listed false gaps at 5 frames/s and less. There a session's first reordered timestamps look like clock steps, and the estimated
times have holes. A GOP with a step is no longer checked.

**Cost.** A pause within the last frames of a session's first GOP, or of one with an unusual length, has a gap that lacks no frame (`TestPauseWithBFramesIsNoGap`).

**Tests.** `TestDiscardBeforeAKeyframeIsAGapWithBFrames`, for 1 to 16 frames of five encodings, and `TestIntactVideoWithBFramesHasNoGapFromAnyFirstFrame`.

**A session's start at 5 frames/s or less,** found by a model in a test, had up to 61 false clock steps, and with a GOP of up to 5 frames a false gap. Reordering was limited to 9 intervals of an assumed
25 frames/s. Until three intervals are measured, the limit now allows for 1 frame/s, so a real step of under 9 s in those frames is not removed:
`TestSessionThatStartsWithBFramesAtALowFrameRateHasNoGapOrClockStep`.

**Leading pictures of an IDR picture.** The history tester, a model, discarded 5 frames before one, without a gap: once a stream had such pictures, that interval was not checked. It may now exceed a frame
interval only by as many as the stream has had: `TestDiscardBeforeAnIDRPictureWithLeadingPicturesIsAGap`.
The encoder's first IDR picture has none, so a session that started with it got a false gap at the second. Such a picture is now held until its own leading pictures have
filled the interval or another frame arrives. This also delays the IDR picture after a real discard by those few frames.

**Open.** B-frames that nothing received refers to can be discarded within a GOP without a gap (`TestDiscardOfAnUnreferencedBFrameIsAGap`). The video stays decodable, and a gap would cost the rest of
the GOP, since playback resumes only at a keyframe. No fix was tried. A fuzz run's silent hole of 3 frames in open-GOP H.265 did not repeat in one more run. In a sweep of every discard of 1 to 8 frames at 58 positions of three
open-GOP clips, the only silent ones with a reference picture were of that size: all three leading pictures of a CRA picture, which refer to each other while no trailing picture may.

A pause just before a keyframe keeps its false gap. Its timestamps and frame counts equal those of a camera that discards a keyframe and forces the next, so that hole would become silent.
