# Lost video was listed as recorded

The history tester, a model, found it.

**Symptom.** Both disks of some video failed while their nodes kept running. The loss was listed and reads failed, but the timeline showed it as recorded, and the segment list named both machines.

**Cause.** A node lists a failed disk's video from memory, and the gateway applied a loss only to ranges that were already missing.

**Fix.** While a member of the epoch has a failed disk, a loss is a `data_lost` gap, and a segment list that reaches it gets 503. Playback still tries the disks, which may only be read-only.

**Not done.** Omitting that video on the node, where a takeover would read it as proof of absence.

**Cost.** Until control has listed the loss, the video still shows as recorded. Video on two read-only disks shows as lost although it plays.

**Test.** `TestLostVideoOnAFailedDiskIsNotListedAsStored`.
