# Outputs omitted the only alert for an armed zone

A regression of [the disarm filter](disarmed-zone-after-partition.md), found by the alert tester, a model. An owner was cut off, one of two zones
was disarmed, and a person walked through it into the other. No webhook message arrived after the heal.

**Cause.** The owner did not know of the disarm, so it spent the person's one alert on the first zone. The gateway judged by that alert's position alone.

**Fix.** An alert is omitted or resolved only if every zone of its camera has been disarmed since its capture. Trusting a replacement
owner to have raised its own alert was rejected: it may have started later, or be cut off from the camera.

**Cost.** A cut-off node's alert is delivered although its object stayed in the disarmed zone, if the camera has an armed one (`disarmed-alert-listed`).
An alert does not say where its object went afterwards.

**Tests.** `TestAlertIsNotSilencedWhileAnotherZoneWasArmed`; the cost is the expected failure `TestAlertOfObjectThatStaysInTheDisarmedZoneIsSilenced`.
