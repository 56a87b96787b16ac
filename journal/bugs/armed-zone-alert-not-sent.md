# A cut-off gateway dropped the alerts of a zone that was armed again

Found by the events tester, a model, in a fix of this release.

- **Cause:** outputs omit alerts within a disarm, and trusted an outdated view for that.
- **Fix:** the omission needs a sync with the leader. It runs in the camera's own queue, so it delays no other.
- **Cost:** up to 1 s for such an alert; without a leader it is sent.
- **Test:** `TestCutOffGatewaySendsTheAlertOfAZoneThatWasArmedAgain`.
