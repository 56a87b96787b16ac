# A former owner alerted in a disarmed zone

History 11, found by the history tester, a model. A capture machine was cut off before a disarm. When the partition ended, the webhook got
its alert.

**Cause.** Only the capture node's own view was checked, and a disarm had no start by which a gateway could judge.

**Fix.** Control stores each disarm's start. Outputs omit an alert if all [zones of its camera](armed-zone-alert-omitted.md) have been disarmed from its earliest capture time until now.
An unknown start omits nothing, and the camera must have [another owner](output-omits-alert-at-arming.md).

**Cost.** Cameras have a new optional field. The feed and the list still have the alert, because they promise every stored event.

**The open alert.** It also stayed open in the console. A gateway that delivers such an alert now resolves it with a note, if another node owns the camera.
Omitting it from the feed and the list was rejected: a disarm's interval is deleted after its end, so the alert would reappear.

A cut-off node that is still the owner keeps its alert open. It does not know of the arming either, so that alert is the only one for someone who
stays. Control stores no time for a change of the zones or a camera's removal, so a real alert from before those cannot be told from a false one.

**Failed attempt.** Resolving the current owner's alerts too makes the expected failure pass. But a lane that learned of the disarm 1 s before its end, or not at all, raised no
new alert for a person who stayed; one that learned 5 s before did. That person would be in an armed zone with only a resolved alert, so the change was dropped.

**Tests.** `TestFormerOwnersAlertInDisarmedZoneIsNotOpen`, the expected failure `TestCutOffOwnersAlertInDisarmedZoneIsNotOpen`,
`TestOnlyAlertsWithinALastingDisarmAreSilenced`, `TestExtendedDisarmKeepsItsStart`.
