# Outputs never sent the alert of someone who stayed until the arming

A regression of [the disarm filter](disarmed-zone-after-partition.md), found by the clients tester, a model. The only capture node was cut off from control for a whole disarm.

**Cause.** Outputs omitted its alert for good. The node never saw the disarm, so it raised no second alert at the arming.

**Fix.** Outputs omit an alert only if another node owns the camera, which was already the condition for resolving it. Holding the message until the arming was
rejected: it would block the output's cursor for up to 8 hours, and then report someone who has probably left.

**Cost.** A cut-off owner that nobody replaces sends alerts during a disarm, as `050efbe` did (`disarmed-alert-listed`).

**Test.** `TestOutputSendsOwnersAlertInDisarmedZone`.
