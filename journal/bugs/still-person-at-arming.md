# A still person raised no alert when the zone became armed

Alerts 6, found by the alerts tester, a model. Someone stood in a disarmed zone through a drain, or for 5 minutes. Arming raised nothing. In
an armed zone the same person alerted again on moving.

**Cause.** A new lane took its first picture as the background, and the background absorbed any object after 5 minutes, reported or not.

**Fix.** Time at rest in a disarmed zone does not count. Keeping objects in armed zones too
[hid people, and was undone](old-object-hides-person.md). A new lane asks the camera's owner, standby and former owner, and its own node's
closed lane, for the background behind each resting object.

Passing only the objects' boxes was considered. The successor would have seen a ghost and a new object as soon as the person moved, and
needed its own test for a departure. With the real background, the existing code does both.

**Cost.** One new call between capture nodes for each new lane, of 3 bytes for each 2x2 pixels of a resting object. An older node refuses
it, and the lane starts as before. Litter that lands in a disarmed zone now alerts at arming, however long it has lain. After a crash
without a standby no node has the background, so a person who never moves stays invisible to `motion`.

A second tester, a model, found that a person at the frame's edge was still missed. The patch's border crossed the person there, so the patch
was taken for another view's. The comparison now omits the frame's edge.

**Tests.** `TestObjectInDisarmedZoneOutlastsMaxStillCount`, `TestNewLaneAlertsOnStillPersonAtArming`, `TestPatchAppliesOnlyToItsView`,
`TestPatchAppliesAtTheFrameEdge`.
