# A cut-off owner missed `camera arm`, and its lane stayed `healthy`

Found by the clients tester, a model. The only capture node was cut off from control during a disarm. After `camera arm`, a person crossed the zone without an alert.

**Cause.** The gateway took the lane's health from the node and the arming from control, and did not compare them.

**Fix.** A lane reports the disarms that it knows, and a checksum of its detector, zones and schedules. If control takes its node for down and has ended or changed any, the camera is `unhealthy` with a message that says so.
Comparing them for a connected node too would report the moment for which a view or a status is in transit.

**Cost.** Two optional fields in a lane's status. The node still cannot alert until it reaches control or the disarm ends.

**Test.** `TestLaneThatHasMissedAnArmingOrNewZonesIsUnhealthy`.
