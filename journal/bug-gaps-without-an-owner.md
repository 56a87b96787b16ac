# A camera was blamed for the time in which it had no owner (J27)

**Found by** a review. If a camera returned while its dead owner had no successor, the whole gap kept the camera's cause. The feed announced no beginning for a healthy one.

**Cause.** A cause lasted until the next event, and only a running owner published events.

**Fix.** An open gap becomes `capture_failover` when control marks its owner as down. The next writer stores that interval as an event. It takes the start from control, or
after its own restart from `DATA_DIR/run-time`, because control may have stopped too. Gateways publish the beginning together with `cameras_not_recording`, and withdraw it if
the owner was only cut off. The gap index ignores those events, since they would outlast a partition in a long outage of the camera.

**Cost.** A capture node replaces a small file each second. The beginning is announced 6 to 9 s late. An owner that is missing for under 5 s changes no cause.

**Tests.** `TestSuccessorEndsTheCamerasCauseWhereItsOwnerDied`, `TestRestartedOwnerEndsTheCamerasCauseWhereItStopped`, `TestGapOfACameraWhoseOwnerIsDownIsAnnounced`, `TestFindGaps`.

The capture tester, a model, found that the announcement is never withdrawn if the owner was only cut off and the gateway restarts before it returns, because the gateway keeps
its announcements in memory. That is the known issue `gap-event-never-ends`. No fix was tried. The announcement stays, since a missing one needs only a crash.
