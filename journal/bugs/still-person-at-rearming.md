# Someone who had been still for 5 minutes raised no alert at a re-arming

The cost of [an earlier fix](old-object-hides-person.md), which makes an object in an armed zone background after 5 minutes.

**Cause.** Nothing remembered that the object was not the floor.

**Fix.** The analyzer keeps the outline and colors of each object that it absorbs. While the background still has them, the object is a detection from
a disarm until 5 minutes after the arming. Restoring the old background instead would have hidden a person with the floor's color again.

**Cost.** Litter alerts at each re-arming until it is removed, or has lain for 8 armed hours. Without that limit a moved bench would alert every morning.

**What remains.** The person's track has ended, so they alert again on moving; keeping it is the attempt that hid people.

**After a move.** A new owner first knew nothing of absorbed objects, so it missed such a person at the next re-arming. The scene and its copy in the event group
now have each object's outline, mean color and counters, in an optional field that older releases ignore. The new owner takes an object only if its own background
has that mean color there, since the person can have left during the move.

**Tests.** `TestNewOwnerAlertsOnAbsorbedPersonAtRearming`, `TestAbsorbedObjectIsInheritedOnceAndOnlyIfItIsStillThere`,
`TestReportedPersonIsFoundAtRearmingAfterMaxStillCount`, `TestAbsorbedPersonIsFoundAfterChangesOfLightingAndDirection`; the expected failure
`TestPersonWhoMovesAfterMaxStillCountAlertsOnce`.
