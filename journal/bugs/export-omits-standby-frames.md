# An export omitted frames that only the standby had (partly fixed)

**Found by** two fixers, both models, on real processes: an accepted export of a critical, flapping camera later grew, from 60 to 80 and from 57 to 74 frames.
Both runs had a gateway change for `export-after-move-and-outage`, which was blamed at first. A virtual-clock test then showed the cause below without a gateway.

**Cause.** A standby's ring never counted as unstored video. If the standby had received the camera while the owner was offline, it imported those frames only once the
log continued, and exports omitted them until then.

**Fix.** While the writer is offline, a ring segment with a frame from after the log is reported as unstored. If the standby's own session is down too, it imports the segment.
The import can now precede the end of the standby's own gap, which is then published when it closes; an existing test caught that.
**Cost:** 503 for that interval until the import, or until a takeover if only the standby receives the camera.
**Test:** `TestLastFramesThatOnlyTheStandbyHasAreReportedAndStored`.

**Within the time error.** Two testers, both models, found the rest on real processes. Without RTCP, 7 of 8 exports during an outage had status 200 and lacked up to 0.9 s that the same
request had after the camera's return. With RTCP, 2 or 3 frames were missing. No frame is lost. By reading, `hasMissed` needs the last frame's earliest possible time to be
after the log's end, so frames within their time error are neither reported nor imported.
It now compares the middle of the last frame's duration with the log's end, and the importer decides by content. A segment that the importer has found redundant stays reported
until the writer has raised its import floor. In the tester's script, 0 of 16 exports changed. **Test:** `TestLastFramesOfTheStandbyWithinTheirTimeErrorAreReportedOrStored`.
**Cost:** if the standby's times are the later ones, exports across the start of an outage get 503 for under 6 s (`TestOutageOfBothSessionsAtOnceLeavesNoUnstoredVideo`), or until control is back.

**Open.** That attempt fails if the owner's times are later than the standby's by the span of the frames: `TestLastFramesOfTheStandbyOfADelayedOwnerAreReportedOrStored` is the expected failure
of `export-omits-standby-frames`. Offering every segment within the time error was not run. It would put that 503, and an extra takeover after a stall, on every outage of a critical camera.
