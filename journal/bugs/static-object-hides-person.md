# An object at rest hid people from `motion`

Alerts 1, found by the alerts tester, a model. A person who entered within the bounding box of a slanted plank or a stopped train, or
stepped onto litter, raised no alert on a healthy lane.

**Cause.** Four places took nearness for identity. The analyzer discarded every component inside a static object's bounds. `mergeFragments`
joined anything inside the bounds of a component that was less than twice as wide as high. The tracker matched, and passed reports between,
boxes of any sizes if one covered the other. `CompareStays` did the same between nodes.

**Fix.** A part must touch the object's cells, be trim or a third of an upright object, and not have been a separate object in the previous
picture. A static object's track takes only a box of similar size, and only if no other track can. A track that was seen beside another
never inherits its report.

**Cost.** Replaying the 22 scored scenes in two sampling phases gives the same alerts at the same times as before. Three variants of
`campus` with a plank (plain, mirrored and retimed, shrunk) go from 1 of 12 entries to 12 of 12. They have 25 more alerts in occupied zones,
since the plank is drawn over the people and cuts them in two.

**Tests.** `TestObjectHidesNoWalker` (eight scenes, each mirrored), `TestStaysOfDifferentSizesDoNotMatch`.

The first version gave a second alert to someone who had waited and walked on: the leading edge became a new track, which then took the whole
body. An object now stops being static once the background reappears in a tenth of it (`TestPersonWhoWaitsAndWalksOnAlertsOnce`).

600 random scenes of one walker and one resting object, of varied sizes, speeds and shapes, then showed two more causes. A compact object dissolved into
whoever covered two fifths of its width, and a cabinet was given limbs. It now stays static under a moving object, and has a limb only if it has vacated a
cell. Missed walkers fell from 246 to 44, and those with two alerts rose from 6 to 12. In 31 of the 44, walker and object have one color. The other 13 were not
traced one by one; by their parameters, most first appear on top of the object.
