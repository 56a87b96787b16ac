# A critical camera with two sessions in total gets only one of its streams

**Found by** the upgrade tester, a model, on real processes, with a proxy that answers a camera's third SETUP with 453. After admission or a reboot, 1 to 4 of 24 cameras
had two main sessions and no alerts, and 2 to 5 had two substream sessions and no recording. Neither changed in 28 s. `050efbe` has the bug too. With normal
priority or three sessions, all 24 worked.

**Cause.** The owner and the standby each dial both streams, and the first two sessions win. A standby closes only its substream session, and only for the owner's
substream. Nothing frees a session of one stream for the other.

**Fix.** Sessions have an order: the owner's main stream, its substream, the standby's. The schedule of the standby's substream yield now serves three more cases.

- Both nodes are refused the main stream: the standby closes its substream.
- The owner records but is refused the substream, and so is the standby: the standby closes its main stream. An error such as 404 does not count, so a wrong `sub_url` costs no redundancy.
- The owner has been refused the main stream for 3 s: it closes its own substream. This covers one session in total, at any priority.

**First attempts.** With one session, the two nodes passed the substream to each other, and 1 of 24 cameras was not recorded after 28 s. The standby now does not dial the substream
while the owner lacks only the main stream. A session that waited for its first keyframe still counted as refused, which by reading would have closed healthy sessions after a reboot.

**Runs.** With two sessions, 24 of 24 cameras recorded and alerted after admission and after a reboot. With one, all recorded.

**Cost.** If the refusal has another cause, such as another client, the yielded stream is interrupted four times in the first hour, for 1.2 s and up to a keyframe.

**Tests:** `TestCriticalCameraWithTwoSessionsInTotalGetsBothStreams`, `TestOwnerYieldsTheLastSessionToItsMainStream`, `TestStandbyLeavesTheLastSessionToTheMainStream`
and `TestSessionThatWaitsForItsKeyframeIsNotRefused`.

**Regression: working sessions were closed on a guess.** Found by the capture tester, a model, on real processes. A camera that refused only its main stream lost its substream
for a moment, and 7 of 60 crossings raised no alert. One that refused only its substream lost its standby's main stream. Control replaced that standby as late, and the next one began the schedule again, every 3 s.

A node now remembers that it has had both streams at once, which excludes a limit of one session, or of two if it was the standby of a recording owner. It then keeps its session.
A standby that yields reports no delay until it has reconnected. If another client takes one of a camera's two sessions, the owner's substream can again keep the last one from its main stream.
Tests: `TestOwnerKeepsTheSubstreamOfACameraThatHasServedBothStreams`, `TestStandbyKeepsTheMainStreamOfACameraThatHasServedThreeSessions` and `TestStandbyThatYieldsItsMainStreamIsNotReportedLate`.

**Regression: that memory never ended.** Found by the late tester, a model. After a reboot of cameras of which another client took a session, 7 of 16 stayed unrecorded with only
their substream open. The memory now belongs to the session that it protects: a new or resumed substream session, or a standby's new main session, has none. In the same run all 16 recorded
within 30 s, and the two cases above, in which the working session continues, still lost no alert and had no gap. The cost is that a camera which refuses one stream after a reboot has the interruptions of
`one-stream-refused`. Tests: `TestOwnerYieldsASubstreamSessionThatNeverRanBesideItsMainStream` and `TestStandbyYieldsAMainSessionThatNeverRanBesideASubstream`.

**Open (`substream-takes-last-session`).** If one session ends alone and another client takes it, the camera answers 453 exactly as under a limit for that stream, so closing the other
session brings back the first regression. `TestOwnerYieldsToItsMainStreamAfterAnotherClientHasTakenASession` and
`TestStandbyYieldsToTheOwnersSubstreamAfterOtherClientsHaveTakenSessions` are expected to fail.

**Open (`one-stream-refused`).** A camera that has not served both streams gives the same answers under a total limit as under one per stream. Without the owner's yield,
`TestOwnerYieldsTheLastSessionToItsMainStream` fails: such a camera is never recorded. `TestOwnerKeepsTheSubstreamOfACameraThatRefusesItsMainStreamFromTheStart` and
`TestStandbyKeepsTheMainStreamOfACameraThatRefusesItsSubstreamFromTheStart` are expected to fail.
