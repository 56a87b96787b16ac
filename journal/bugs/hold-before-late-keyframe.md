# A hold that started before its keyframe was shown lost the previous GOP

The storage tester, a model, found it. `050efbe` has it too.

**Symptom.** With B-frames, the export of a hold that started at a keyframe had 100 frames after the retention, instead of 125. A download that resumed on another gateway got 206, and spliced the two files.

**Cause.** A keyframe is shown later than its time, and the frames shown until then belong to the previous GOP. The export went back to that GOP, but the hold kept video only from the keyframe.
The gateway compared the same decoding time when it judged whether expiry may have changed the file.

**Fix.** A hold keeps video from the last keyframe that precedes it by `maxPresentationDelay`, as expiry does. The gateway uses the time at which the file's first keyframe is shown. So it also ignores the range
if an earlier release has deleted the GOP, or if the keyframe is shown more than 1 s late.

At about 2 fps or less a keyframe is shown later than that. Headers have neither the delay nor the frame rate, but a segment lasts at least a frame, so a hold allows four times the duration of the keyframe's segment.
That covers a reorder depth of 4 at any frame rate, and with segments of 1 s any depth from 4 fps. Reading the exact delay would decrypt a segment for each hold in each repair round.

**Cost.** A hold keeps about 4 s more. Five tests that assert exactly which segments remain start their holds later, to keep the same ones.

**Tests.** `TestHoldThatStartsBeforeAKeyframeIsShownKeepsThePreviousGOP`, `TestRangeIsIgnoredIfTheGOPBeforeALateKeyframeMayHaveExpired`.

**Still open** (`hold-with-deep-reordering`). Segment headers have no reorder depth, and a hold allows for four frames.

**Failed attempt.** Allowing for the 16 frames that the codecs permit kept the keyframe in the test. But a header does not tell 1 frame/s from 25, so every hold of every camera kept and repaired 12 s more of expired video, which
five tests of ordinary holds reject. Admission would have to reserve 19 s for each hold instead of 7 s, and refuse short holds that fit today. An exact fix needs the delay in the stored header.
`TestHoldKeepsItsKeyframeAtAReorderDepthOfSix` is expected to fail.
