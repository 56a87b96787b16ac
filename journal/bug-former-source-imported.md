# A cut-off owner stored video from after a removal or a change of URL

**Found by** the history tester, a model. After the partition, a viewer of a camera's new site could read 10 s of the old site's device.

**Cause.** Held video was never compared with the camera's later state.

**Fix.** Control stores the time of a change of `main_url`. Each held segment, also in the spool, has the latest change that its node knew of, and is
discarded if it starts after a later one. The segment that spans the change is kept.

**Cost.** If the new URL names the same device, that video is lost too.

**Tests.** `TestCutOffOwnerStoresNoVideoFromAfterARemovalOrAChangeOfURL`.

**Still open.** The tester's case has one capture node, so nothing fences its writer, and the segments in its window are stored after the partition: about
100 frames, as before. Only the record nodes could refuse them, which needs a new epoch at each change of URL.
