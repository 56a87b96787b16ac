# The wrong zone was disarmed

Console 5, found by the console tester, a model. An admin deleted a zone while an operator had its Disarm dialog open, and the confirmation
disarmed the next zone.

**Cause.** The request had only the zone's index.

**Fix.** Disarm and Arm send the camera's `etag` as `If-Match`, which the control leader checks.

**Test.** `web/e2e/administration.test.ts`: "a zone that is deleted during its Disarm dialog...".

**Cost.** Any edit of the camera during the dialog makes the operator repeat it.
