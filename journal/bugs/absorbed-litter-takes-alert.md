# After a re-arming, litter took a person's alert

A regression of [finding still people at a re-arming](still-person-at-rearming.md), found by the alert tester, a model. A person who appeared in front of a
bin of similar size raised no alert. Litter also alerted again 2 s after someone stopped before it.

**Cause.** An absorbed object was not listed while half of it was covered, so the person continued its reported track. Once the person was static, their cells no
longer counted as changed, and the object came back as a new one.

**Fix.** It is listed whether or not it is covered, and keeps its own track.

**Cost.** Litter that a train covers at the arming alerts then, and not when the train leaves.

**Test.** `TestPersonInFrontOfRearmedLitterAlertsAndLitterDoesNotAgain`.
