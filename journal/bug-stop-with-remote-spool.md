# An orderly stop with a full spool and a blocked takeover loses the last segment

**Found by** the history tester, a model, as a lead: the segments in memory were lost.

**Cause.** The remote spool takes a segment only while the camera's writer waits for a seal. A stop cancels the takeover first, so the final `moveAllToSpool` gets
"the spool is full". The last segment is saved only if a spool worker reaches it before that.

**Partly fixed.** [Spooling during an outage](bug-outage-start-never-spooled.md) moves the four segments that stayed in memory while the takeover still runs. The segment that
the stop itself ends is still lost. Keeping the takeover open until that is spooled would fix it, and has not been tried.

**Test.** `TestOrderlyStopWithAFullSpoolAndABlockedTakeover` requires every earlier frame, and expects the failure `stop-with-remote-spool` for the last second.
