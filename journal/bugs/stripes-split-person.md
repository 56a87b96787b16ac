# Stripes split a person into several alerts

Found by a developer, a model, with [stripes drawn over a clip](../motion-detector.md). A part is open (`stripes-split-person`).

**Cause.** Where a stripe has the person's color, nothing differs from the background. Fragments join only across a tenth of their height, so a drawn person before stripes
of 30 pixels raises three alerts.

**Fix.** Two parts join if neither is taller than wide, they have the same columns, and one color continues from the upper through the gap into the lower.

**What remains.** Slanted stripes leave parts of other shapes and columns. Those look like people who walk one behind the other, and joining them would lose an alert. So does a head above one stripe: on real processes, the
passengers of the capture tester, a model, alert with heads that end at a train's stripe (`TestHeadAboveAStripeRaisesNoSecondAlert`, an expected failure).

**Tests.** `TestPersonInFrontOfStripesAlertsOnce`, whose slanted case is the expected failure, and `TestPeopleThatAStripeSeparatesAlertEach`.
