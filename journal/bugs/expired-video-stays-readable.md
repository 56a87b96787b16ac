# Video that was stated as expired stayed readable

ID: console 18. The console tester, a model, found it.

**Symptom.** After a shorter retention was confirmed, video from before the stated time could still be exported.

**Cause.** Only whole volumes were deleted, and repair mixes ages in a volume. The new expiry time also waited up to 10 minutes for its commit.

**First attempt.** Whole unheld extents left the index 10 minutes after they had expired. That left up to a quarter of an hour, and the neighbors of holds.

**Fix.** A change of the retention commits its expiry time with the next maintenance. At each new expiry time a node removes the expired, unheld segments from the index, except those from the
keyframe of the first unexpired frame. A volume of which only held segments then remain is rewritten instead of pinned, since it still has the others' bytes.

**Failed attempt.** Cutting exactly at the expiry time failed one seed of the deletion simulation, whose segment ended at that instant and was acknowledged a second later. The keyframe is now taken a
second earlier, which B-frames need anyway.

**Not done.** Hiding the video in the gateway, where runs lack the segment boundaries at the edges of holds. Rewriting such volumes, which would copy their newer video at each step.

**Cost.** About two index reads for each stream, and one write of the watermarks for each affected volume, at each step of the expiry time. A hold can no longer save video that has just expired.

**Tests.** `TestExpiredVideoIsUnreadableUpToItsLastKeyframe`, `TestVolumeOfWhichOnlyHeldSegmentsRemainIsNotPinned`, `TestShorterRetentionExpiresAtOnce`.
