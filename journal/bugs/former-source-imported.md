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

## A write quorum that is cut off too

No node involved can then know of the change, and recording must continue without control. The video is acknowledged, and so kept; only readers can hide it.

Such video is always in an epoch that opened before the change, since a record node that knows a later epoch knows the change too. So when the site changes after the source,
control asks for a new epoch, and the new site's period starts at the end of the earlier ones. While one is open that end is unknown, and its users get 503, also for live video.
A user who also has the former site is not limited. A filter for each segment would have hidden less, but in every read path instead of one function.

**Cost.** One rollover at such a move, and under a second of 503 and of unreadable video for the new site. A gateway of an earlier release does not apply the rule.

**Tests.** `TestNewSiteReadsNoVideoOfAWriterThatMissedTheChangeOfURL` and `TestChangeOfSiteSealsOnlyAnEpochOfAFormerSource`. `TestVideoOfAFormerSourceFromACutOffWriteQuorumPrecedesTheEndThatReadersUse` checks the end that readers use.

**Still open** as `unfenced-writer-keeps-old-source`, as the reviewer, a model, pointed out: after a removal, or a change of `main_url` within a site, that video is stored and served.
The cut-off nodes get the same messages as in an outage of control, in which they must acknowledge, and acknowledged video must stay readable. So only readers could differ.

**Failed attempt.** The control developer, a model, made gateways hide from every user the part of an earlier epoch after a change. The cut-off writer's segment then left the list,
after a removal and after a change of URL. So did that of a healthy writer, which keeps its epoch at a change of URL: the state does not say which source a stored segment has.
A rollover at each change would separate the two, but the filter would still hide acknowledged video from everyone, also when the new URL names the same device, and
`TestNewSiteReadsNoVideoOfAWriterThatMissedTheChangeOfURL` failed on that. It was not kept.
`TestWriteQuorumThatIsCutOffFromControlStoresNoVideoOfAFormerSource` is expected to fail.
