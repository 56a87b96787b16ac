# A clock step stopped, duplicated or misdated video (input 1, 2 and 3, J22)

**Found by** the input tester, a model, with the `clock_step` fault.

**Symptoms.** A capture machine that started 1 h ahead and before control stored nothing and raised no alert, on healthy cameras. A cold start with
slow clocks dropped minutes of video. `clock confirm` stored 51 frames twice and left a camera 90 s behind.

**Cause.** Sessions kept cluster times in a dozen fields, and a step adjusted only some. Joins compared times from both sides of a step. Video from
before the first heartbeat kept the machine's own time. The leader chose the clock before it knew the newest video.

**Fix.**

- A session works on the monotonic clock alone, and one converter adds the offset at delivery. The adjustment code is gone.
- The main stream takes a step of over 1 s at its next keyframe, so the log has a `discontinuity` as long as the step and lacks no frame.
  A join subtracts that step from the gap, so a standby that took it one keyframe later imports nothing twice.
- Nothing is stored before the first synchronization. If that is a step, the pipelines restart and their held video is moved by it. Spool files carry a flag.
- A log that ends in the future no longer blocks its writer: frames follow it at half their spacing, with their time error.
- A cold leader waits up to 4 s for a record node of another machine, and chooses no time before its video. The largest group of agreeing clocks wins.

- A lone control machine still imposed its clock after 4 s. It now waits for a second machine, or for a command on its own. No video can be stored without one anyway.
  The first version passed its unit test and failed on real processes: the leader listed the record nodes before its replica had loaded, and found none to wait for.
- Of two clocks that disagree the earlier wins, so one slow clock could leave the cluster behind with `clock_step_unconfirmed`. Until a majority has agreed with such a choice,
  the leader now steps forward to the majority by itself. The step ages no video.
  That first took the median, so with clocks of +0, +1 and +2 h it stepped by an hour, as the control tester, a model, found. It now steps only if the median is also the clock
  of the largest agreeing group (`TestDisputedClockStepsOnlyToAClockOnWhichMachinesAgree`).
  While half of the clocks stayed wrong the dispute never ended, so a wrong time server could step the cluster weeks later. It now ends after 15 minutes.

**Rejected.** Ending every session at a step loses a GOP, and a camera's cached GOP would be stored on both sides of it.

**Cost.** A machine with a wrong clock reconnects once, which can cost a GOP. A cold start without record nodes waits 4 s instead of 1 s. While a sole control machine is the only one running, it
moves no camera and accepts no change.

**Alerts during an outage of control.** On real processes, a capture node that restarted 1 h ahead dated an alert 3,600 s in the future, although the gateway that delivered it had the cluster
time. While its heartbeats fail, an unsynchronized capture node now asks its gateways, control nodes and record subset for their time. The same alert is then right to 0.01 s, and the
node no longer reconnects when control returns. Nodes of `050efbe` do not answer. `TestCaptureNodeWithoutALeaderTakesTheClockOfASynchronizedPeer` shows it.

**Still open.** An alert that is raised before the node reaches any synchronized node has the machine's own time (`TestAlertBeforeTheFirstHeartbeatGetsTheClusterTime`); an attempt that held such alerts and shifted them at the first synchronization passed that test, but a node without the cluster time then raised none (`TestEachObjectRaisesOneAlert` failed), which is every node after a cold start without control. Wall clocks that agree on a future time at a cold start are
indistinguishable from downtime. The control developer, a model, tried stepping back once most clocks are corrected, on real processes that had started 10 minutes ahead.
Revisions and the log's end stay in the future, so new video was still 583 s ahead instead of 599 s. It was also compressed to half its duration, with 32 false gaps. It was not kept.

**Tests.** `clock_step_test.go` in `capture` and `capture/rtsp`, `control/timekeeping_test.go` and `TestControlNodeThatStartsAloneWithAFastClockDoesNotImposeIt`.
