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

**Regression: a pause cost the rest of its GOP.** A pause of 16 frames has the same slice headers and timestamps as their discard, and was taken for one.
Deleting the rule would have made those discards silent holes again. Lateness was considered as evidence, and dropped: a camera can discard without being
behind. The GOP's length differs, because an encoder counts discarded frames and not paused ones. The recording now holds its frames until the keyframe that a
discard predicts, and keeps them unless it comes exactly there. A jump of whole GOPs predicts the same keyframe, so it also needs a break in `idr_pic_id`.
That costs a delay of the rest of the GOP. An encoder that times its keyframes by the clock still loses the rest of that GOP, in a
listed gap. Tests: `TestPauseOfAnyLengthCostsNoFrame` and `TestDiscardOfAnyLengthIsAGap`. On real processes, pauses of 16, 32 and 48 frames lost
nothing, and discards of 16 and 34 were gaps without a corrupt picture.

**Regression: a discard in a session's first long GOP had no gap.** Found by the capture tester, a model. That GOP has no predecessor to be compared with, and
the wait ended before its successor did. The verdict now comes at its end: a pause if only the received frames make whole seconds, and otherwise a discard
(`TestFirstGOPOfALongGOPTellsADiscardFromAPause`). So a pause costs the rest of a first GOP that is not whole seconds, in a listed gap:
`TestPauseOrRateDropInAFirstGOPIsNoGap`.

**Open: a crash during the wait.** The same tester killed the owner 8 s after a pause, and lost 240 frames instead of 87, in a listed gap:
`TestCrashAfterAPauseLosesAtMostASecond`. Up to the keyframe a pause and a discard are the same bytes, and a stored segment cannot be retracted. Two attempts failed:

- A limit of 3 s met the lag limit, but a discard 7 s before a keyframe became a silent hole, with its undecodable frames listed as recorded.
- Storing every frame at once, with a gap over the jump alone, ran on real processes. Playback resumes at a keyframe after a gap, so `video.mp4` lacked 224 frames that
  were listed as recorded, after a pause as after a discard. Decoding across that gap would give corrupt pictures after a discard instead.

The wait stays, because it loses frames only together with a crash, and never silently.

**Regression: discards that had a gap became silent holes.** Found by a reviewer, a model. Wherever the wait had no evidence, its verdict was a pause: for a keyframe
over 10 s away, an even number of x264's GOPs or any number of H.265's, a forced keyframe, and the end of the session. One pause also ended all checks.

- Deleting the wait, so that each such jump is a gap at once, was run. A pause of 16 frames then lost 240 of a GOP of 250: what the wait loses only with a
  crash. The camera is in a gap for just as long. It was not kept.
- The default is now reversed. Frames are kept only with evidence of a pause, which is a GOP with as many received frames as its predecessor or successor, and the wait
  lasts until the keyframe. Without evidence the jump is a gap, unless the camera has certainly paused before. Checks continue after a pause while the GOP's length stays fixed.

Tests: `TestDiscardOfWholeGOPsIsAGap`, `TestDiscardAfterAPauseIsAGap`, `TestJumpLongBeforeAKeyframeIsAGapOnlyIfItIsADiscard` and
`TestDiscardBeforeAForcedKeyframeOrTheEndOfASessionIsAGap`. On real processes, 52 cameras with pauses, rate changes and discards had no silent hole or duplicate, also in a drain.

**Cost.** The wait is no longer limited to 10 s: 20 s of lag were measured at a 20 s GOP. A first pause of exactly two of x264's GOPs, or of any number of
closed H.265 GOPs, has the same headers and timestamps as their discard, and now costs the rest of its GOP (`TestPauseOfWholeGOPsCostsNoFrame`).

**Open.** No rule can keep every paused frame at once and list no damaged one, because both cases are the same up to the keyframe.

**B-frames and intra refresh.** The history tester, a model, found silent holes of 32 frames with B-frames, and of 16 and 48 across a recovery point. The check was off for reordered
timestamps, and assumed that every keyframe resets the counter. Only an IDR picture now does. With B-frames, the picture order count gives each timestamp's expected advance, and the rest is
judged as without them, at the same cost: `TestLongDiscardIsAGapWithBFramesOrIntraRefresh`.

**One frame short of whole H.265 GOPs,** found by the reviewing model. After such a discard a picture repeats its predecessor's order count, and every reference that it names matched a picture
of the earlier GOP, so the hole was silent. A repeated order count now counts as a missing reference. `TestDiscardOfAnyLengthIsAGap` covers H.265 with 1 to 4 references.

**A discard that leaves whole seconds of a long first GOP** (266 frames less 16), found by the same model, is taken for a pause: `TestDiscardInALongFirstGOPIsAGap` is expected to fail. Its frames and
timestamps equal those of a pause in a GOP of 250. Without that rule such a pause would lose up to 10 s of a common GOP length to list a hole in a rare one, so it stays.

**Failed attempt: keeping the frames of a complete GOP.** A GOP with the usual number of received frames was taken for a pause unless `idr_pic_id` broke. `TestPauseOfWholeGOPsCostsNoFrame` then held,
but four tests of discards failed, among them `TestDiscardOfWholeGOPsIsAGap`: undecodable pictures were listed as video without a gap. Both inputs have the same headers and timestamps,
so only a decoder could satisfy both tests. It was not kept. `TestPauseOfAnyLengthCostsNoFrame` has its pause at frame 140 again, in a longer clip.

**An orderly stop lost the held frames.** A node with a successor already waited for the keyframe. One without closed its sessions at once. After SIGTERM, it now keeps recording while any frames are held,
within the stop's 75 s: `TestOrderlyStopKeepsTheFramesThatAreHeldAfterAPause`. A first version ended the other cameras' sessions at once, which added the wait to their gap. The move of a camera that allows one session still ends the hold.

**Several cameras that keep pausing** leave no instant without held frames, as a tester, a model, showed: `TestCamerasThatKeepPausingCanBeStoppedTogetherWithoutALoss` is expected to fail. An attempt let a
pause that a keyframe had proved decide later jumps by default. That test then passed, but `TestDiscardAfterAPauseIsAGap` and `TestDiscardInTheLastGOPOfASessionThatHasPausedIsAGap` failed with undecodable
video and no gap. Closing each camera at its keyframe was not tried: its gap would then last until the slowest camera's keyframe, also where today's wait loses nothing.

**A disconnection during the hold, and the state `offline`,** cannot be fixed from headers and timestamps. A pause and a discard are the same input until the keyframe, and after a disconnection it never comes.
Keeping the frames lists undecodable video after a discard, and any other state hides that discard's open gap for a GOP. The camera's message now says that its video is held.
