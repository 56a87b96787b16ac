# Cameras at their session limit raised `capture_isolated`

**Found by** the capture fixer, a model, on real processes, with 24 critical cameras that allow one or two sessions in total. After admission or a reboot of the cameras,
one or both capture nodes were `capture_isolated`. One run with one session from before the fix of `bugs/two-session-critical-camera.md` had no such problem, but left 10 to 13 cameras unrecorded.

**Cause.** The owner's main stream loses the race for a session to the standby or to its own substream, and is late until that one yields. If one node lost more races than
its peer, it was failing. The first camera that its standby then won started an evacuation.

**Fix.** A session report says when the camera itself refuses it while the standby or the node's substream may have the last session. Such a camera does not count against its
owner, and still excuses the peers, so no node fails that did not before. It still moves to a standby that receives it. An older capture node or leader behaves as before.

**Cost.** A node that critical cameras refuse for its address loses them one by one to their standbys, without `capture_isolated`.

**Runs.** With one and with two sessions, admission and two reboots raised no `capture_isolated`.

**Tests:** `TestOwnerIsNotImpairedByCamerasWhoseOnlySessionTheStandbyHas` and `TestReportDistinguishesARefusedSessionFromARefusedConnection`; [the report no longer guesses the reason](../shared-devices.md#the-planner).
