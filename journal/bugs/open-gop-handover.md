# A change of owner dropped frames of an open GOP without a gap

**Found by** the history tester, a model. Each drain lost 3 frames and corrupted the rest of the GOP.

**Cause.** A session discarded its first keyframe's leading frames, and a join counts frames from a common keyframe.

**Fix.** The main stream keeps them, so all sessions count alike. Playback already omits leading frames after each gap. Counting the discarded frames
instead would not save them when the log ends at that keyframe.

**Cost.** A few undecodable frames are stored after a gap.

**Tests.** `TestRecordingSessionsHaveTheSameFramesAfterACommonOpenGOPKeyframe`.
