# A former owner alerted in a disarmed zone

History 11, found by the history tester, a model. A capture machine was cut off before a disarm. When the partition ended, the webhook got
its alert.

**Cause.** Only the capture node's own view was checked, and a disarm had no start by which a gateway could judge.

**Fix.** Control stores each disarm's start. Outputs omit an alert whose zones have been disarmed from its earliest capture time until now.
An unknown start omits nothing.

**Cost.** Cameras have a new optional field. The feed and the list still have the alert, because they promise every stored event.

**Tests.** `TestOnlyAlertsWithinALastingDisarmAreSilenced`, `TestExtendedDisarmKeepsItsStart`.
