# A late import repeated the first frames of deleted video

**Found by** the [run with 100 cells](../run-with-100-cells.md): one duplicate frame, imported 103 s late under a retention of 60 s.

**Cause.** The gap between two epochs stayed open to imports after the video on both sides had expired. Without a right neighbor the join ended by time alone, and two sessions date one keyframe a few ms apart.

**Fix.** What precedes expired video has expired too, so only a hold lets an import fill it (`TestImportLeavesAGapBetweenTwoEpochsOnceLaterVideoHasExpired`). For held video, or before evicted or lost video,
the join uses that stored video begins with a keyframe: it ends before its own last keyframe that may precede the gap's end (`TestImportEndsBeforeTheKeyframeOfADeletedNeighbor`).

**Rejected.** Ending before the run's last keyframe in every case. A former owner's run usually stops just before its successor's keyframe, so that would discard a GOP of held video.

**Limit.** If a time error exceeds a GOP, the import can still store frames that the deleted video had. The log never has both.
