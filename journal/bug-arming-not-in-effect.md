# A cut-off owner missed `camera arm`, and its lane stayed `healthy`

Found by the clients tester, a model. The only capture node was cut off from control during a disarm. After `camera arm`, a person crossed the zone without an alert.

**Cause.** The gateway took the lane's health from the node and the arming from control, and did not compare them.

**Fix.** A lane reports the disarms that it knows. If control takes its node for down and one of them has been ended, the camera is `unhealthy` with a message that says so.
Comparing them for a connected node too would report the moment for which a view or a status is in transit.

**Cost.** One optional field in a lane's status. The node still cannot alert until it reaches control or the disarm ends.

**Test.** `TestLaneThatHasMissedAnArmingIsUnhealthy`.
