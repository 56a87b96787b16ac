# An export omitted frames that only the standby had (partly fixed)

**Found by** two fixers, both models, on real processes: an accepted export of a critical, flapping camera later grew, from 60 to 80 and from 57 to 74 frames.
Both runs had a gateway change for `export-after-move-and-outage`, which was blamed at first. A virtual-clock test then showed the cause below without a gateway.

**Cause.** A standby's ring never counted as unstored video. If the standby had received the camera while the owner was offline, it imported those frames only once the
log continued, and exports omitted them until then.

**Fix.** While the writer is offline, a ring segment with a frame from after the log is reported as unstored. If the standby's own session is down too, it imports the segment.
The import can now precede the end of the standby's own gap, which is then published when it closes; an existing test caught that.
**Cost:** 503 for that interval until the import, or until a takeover if only the standby receives the camera.
**Test:** `TestLastFramesThatOnlyTheStandbyHasAreReportedAndStored`.

**Open.** Two testers, both models, found the rest on real processes. Without RTCP, 7 of 8 exports during an outage had status 200 and lacked up to 0.9 s that the same
request had after the camera's return. With RTCP, 2 or 3 frames were missing. No frame is lost. By reading, `hasMissed` needs the last frame's earliest possible time to be
after the log's end, so frames within their time error are neither reported nor imported. No fix was tried yet.
`TestLastFramesOfTheStandbyWithinTheirTimeErrorAreReportedOrStored` is the expected failure of `export-omits-standby-frames`.
