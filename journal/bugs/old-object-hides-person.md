# An old sheet hid a person with the floor's color

A regression of [the fix for still people](still-person-at-arming.md), found by the second alerts tester, a model. A gray person on a
sheet that had covered a gray floor for 5 minutes raised no alert. Old litter also alerted again after an outage.

**Cause.** Objects in armed zones no longer became background, so the person was compared with the hidden floor.

**Fix.** That part is undone. Only time in a disarmed zone does not count toward the 5 minutes.

**Cost.** Someone who has alerted and then stays motionless for 5 minutes in an armed zone becomes background. They alert again on moving, and
not when the zone is disarmed and armed. That is less harmful than no alert at all.

**Tests.** `TestPersonWithTheFloorsColorIsFoundOnOldSheet`; the cost has [its own entry](still-person-at-rearming.md).
