# A cut-off owner stored video from after a removal or a change of URL

**Found by** the history tester, a model. After the partition, a viewer of a camera's new site could read 10 s of the old site's device.

**Cause.** Held video was never compared with the camera's later state.

**First fix.** Control stores the time of a change of `main_url`. Each held segment, also in the spool, has the latest change that its node knew of, and is
discarded if it starts after a later one. That left four leaks:

| leak | fix |
| --- | --- |
| A writer that nothing fences stores its window after the partition, and everything if it is cut off only from control. | Each write carries that time. A record node that knows of a later change before the segment refuses it. |
| A record node on the cut-off machine accepts the segment, and a recovery then includes that copy. | The refused writer seals its epoch at its own watermark. |
| Control knew only the last change, so video between two changes was kept. | It keeps 32. |
| The old session's open segment got the new time when the view arrived. | The time changes only after that session has ended. |

A new epoch at each change was rejected: a rollover moves the window into it.

**Cost.** If the new URL names the same device, that video is lost too. An owner that is cut off from control stops recording a camera whose URL changes. Writes
have an optional field, which earlier releases ignore. The segment that spans the change is kept.

**Tests.** `TestCutOffOwnerStoresNoVideoFromAfterARemovalOrAChangeOfURL`, `TestCutOffWriterThatNobodyFencedStoresNoVideoOfAFormerSource`.

**Still open** (`unfenced-writer-keeps-old-source`). If a write quorum is cut off from control too, no node involved can know of the change, and recording must
continue without control. The video is then acknowledged, and so kept. Only readers could hide it from the new site.
