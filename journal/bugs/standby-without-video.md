# Nothing reported a standby without video

Found by a developer, a model, while fixing [a refused standby](refused-standby-kept.md). A `critical` camera listed a standby, and the status had no problem,
although that node had never received the camera. The owner's next failure then cost as much video as for any other camera.

**Cause.** Only the planner read the standby's session report.

**Fix.** The status has `standby_without_video` for a node that has been over 10 s behind as a standby while the owner is timely. An offline camera therefore
does not raise it. It is a notice, because a camera that allows one session would otherwise keep the cluster unhealthy for good.

**Cost.** A gateway of an earlier release shows it as a problem.

**Test.** `TestStatusNamesAStandbyWithoutVideo`.
