# Stripes split a person into several alerts

Found by a developer, a model, with [stripes drawn over a clip](motion-detector.md). It is open (`stripes-split-person`).

**Cause.** Where a stripe has the person's color, nothing differs from the background. Fragments join only across a tenth of their height, so a drawn person before stripes
of 30 pixels raises three alerts.

**No fix was tried.** The parts look like people who walk one behind the other, and joining those would lose an alert.

**Test.** The expected failure `TestPersonInFrontOfStripesAlertsOnce`.
