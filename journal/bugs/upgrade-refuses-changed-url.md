# During an upgrade, record nodes refused a camera whose address had changed

The capture tester, a model, found this regression of the fix for [a former source](former-source-imported.md). Two cameras lost 31 s, until the old control node stopped.

A control node of an earlier release sends a camera without `MainURLChanges`. The capture node took the missing field for "never changed", and stamped its video as older than
the change that the record nodes knew. They refused it, and the node later discarded it.

Such a node drops `DeclaredRevision` too, and an upgraded leader always sets that. Without it, a session's source is now unknown, and its video is kept.
`TestViewFromAnEarlierReleaseLosesNoVideoAfterAChangeOfURL` fails without that.

Cost: a former source's video is refused only once an upgraded leader has written the camera.
