# A standing person alerted at each arm movement

A regression of [the fix for hidden people](static-object-hides-person.md), found by the second alerts tester, a model: 5 alerts in 23 s.

**Cause.** So that a person in front of a cabinet alerts, a moving part counted as a limb only if its object had uncovered some background.
A hand in front of the chest uncovers none.

**Fix.** An object that is at least 2.25 times as tall as wide can have a limb without that.

**Cost.** Someone who first appears within such an object, at no more than a third of its area, alerts only on leaving it. A seated person's
gesture can still alert again.

**Test.** `TestStandingPersonWhoMovesAnArmAlertsOnce`.
