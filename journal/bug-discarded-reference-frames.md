# Frames that a camera discarded left no gap (video 3)

**Found by** the video tester, a model. 30 missing and 170 corrupt frames were listed as video.

**Cause.** With consecutive sequence numbers, a jump in time before an inter frame was taken for a lower frame rate.

**Fix.** The slice header decides: `frame_num` in H.264, the reference picture set in H.265. A jump in time is required too, so an encoder with wrong
counters loses nothing. A regular stream that skips a whole period of the counter also has a gap. The first version reported a false gap after resent
video, which now resets it.

**Cost.** 48 bytes of each frame are parsed.

**Tests.** `TestDiscardedReferenceFramesAreAGapAndALowerFrameRateIsNone`, on x264 and x265 video.

**After a second test.** The rule for whole periods missed whole GOPs and millisecond timestamps, and now covers them. A pause of just such a length
is indistinguishable from the loss, so the rule ends at a session's first other pause. It does not cover B-frames.

**Regression.** The review tester, a model, showed that one skipped picture cost the rest of a GOP that was longer than its predecessor: the index wrapped at
the predecessor's length. It now wraps only within that length: `TestSkippedPictureInAGOPLongerThanTheLastIsNoDiscard`.
