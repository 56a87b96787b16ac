# A hold that started before its keyframe was shown lost the previous GOP

The storage tester, a model, found it. `050efbe` has it too.

**Symptom.** With B-frames, the export of a hold that started at a keyframe had 100 frames after the retention, instead of 125. A download that resumed on another gateway got 206, and spliced the two files.

**Cause.** A keyframe is shown later than its time, and the frames shown until then belong to the previous GOP. The export went back to that GOP, but the hold kept video only from the keyframe.
The gateway compared the same decoding time when it judged whether expiry may have changed the file.

**Fix.** A hold keeps video from the last keyframe that precedes it by `maxPresentationDelay`, as expiry does. The gateway uses the time at which the file's first keyframe is shown. So it also ignores the range
if an earlier release has deleted the GOP, or if the keyframe is shown more than 1 s late. In that case, which needs B-frames at about 2 fps or less, the hold can still lack the frames shown before the keyframe.

**Cost.** A hold that starts within 1 s after a keyframe keeps one more GOP. `TestVolumeOfWhichOnlyHeldSegmentsRemainIsNotPinned` starts its hold 1 s later to keep the same segments.

**Tests.** `TestHoldThatStartsBeforeAKeyframeIsShownKeepsThePreviousGOP`, `TestRangeIsIgnoredIfTheGOPBeforeALateKeyframeMayHaveExpired`.
