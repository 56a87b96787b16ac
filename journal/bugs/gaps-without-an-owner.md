# A camera was blamed for the time in which it had no owner (J27)

**Found by** a review. If a camera returned while its dead owner had no successor, the whole gap kept the camera's cause. The feed announced no beginning for a healthy one.

**Cause.** A cause lasted until the next event, and only a running owner published events.

**Fix.** An open gap becomes `capture_failover` when control marks its owner as down. The next writer stores that interval as an event. It takes the start from control, or
after its own restart from `DATA_DIR/run-time`, because control may have stopped too. Gateways publish the beginning together with `cameras_not_recording`, and withdraw it if
the owner was only cut off. The gap index ignores those events, since they would outlast a partition in a long outage of the camera.

**Cost.** A capture node replaces a small file each second. The beginning is announced 6 to 9 s late. An owner that is missing for under 5 s changes no cause.

**Tests.** `TestSuccessorEndsTheCamerasCauseWhereItsOwnerDied`, `TestRestartedOwnerEndsTheCamerasCauseWhereItStopped`, `TestGapOfACameraWhoseOwnerIsDownIsAnnounced`, `TestFindGaps`.

## An announcement that never ended

- **Found by** the capture tester, a model: the owner was only cut off, and the gateway restarted before it returned.
- **Cause.** Only the gateway's memory had the announcement. It was also left open if the owner continued in a new epoch.
- **Fix.** A gateway reads a camera's latest 64 gap events when it starts, when the camera is recorded again, and every 10 minutes. For an announcement without an end
  it reads the log. Video at that time, or an epoch that continues across it, withdraws it; otherwise it ends at the next video, once no import is pending.
- **Rejected.** A file in the gateway's data directory, which a replaced gateway lacks.
- **Cost.** One small event query for each camera and gateway every 10 minutes. A real gap can get an end from both its writer and the gateways.
- **Test.** `TestAnnouncedGapIsEndedByAnyGateway`.
