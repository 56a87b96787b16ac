# An orderly stop lost video of the remote spool

**Found by** the history tester, a model, as a lead: with a full spool and a blocked takeover, a stop lost the segments in memory.

**Cause.** The remote spool takes a segment only while the camera's writer waits for a seal. A stop cancelled the takeover first, so the final `moveAllToSpool` got
"the spool is full". The last segment was saved only if a spool worker reached it before that.

**Fix.** [Spooling during an outage](outage-start-never-spooled.md) first reduced the loss to the last segment, or the takeover's first 4 s. A blocked takeover now stays
open after a stop until the session has ended and its segments are spooled, for at most the 3 s of the final flush. Any other takeover ends at once, as before.
Letting the remote spool outlive the takeover was rejected: a stop in an outage of all record nodes would wait 5 s for each segment.

**A second loss**, found by a model that read the same code. A restarted node reads each recovered segment once, and waits while a remote one's holders are unreachable. A stop
ended that wait with an error, which counted as an unreadable file. Every handle in the spool was then deleted, although the record nodes still had the video. That error
now ends the reading, and the files stay.

**Tests.** `TestOrderlyStopWithAFullSpoolAndABlockedTakeover` and `TestOrderlyStopKeepsRecoveredSpoolFilesWhoseRecordNodesAreUnreachable` failed without their fixes.
`TestStopDuringABlockedTakeoverEndsWhileTheRemoteSpoolIsUnreachable` bounds the delay.
