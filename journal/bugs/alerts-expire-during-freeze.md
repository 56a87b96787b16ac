# Alerts expired while the expiry of video was frozen

ID: R2. The design reviewer, a model, found it with a unit-level probe.

**Symptom.** After a rollback of control from a retention of 365 days to one of 14, alerts older than 30 days were deleted without a confirmation.

**Cause.** Events expire by `ConfirmedTime` and the retention. The freeze changed neither.

**Fix.** The freeze sets `ConfirmedTime` to zero, which expires nothing. The event store also takes its settings from the node's retention follower instead
of the view, so it never obeys a restored leader that has not yet seen the node's record, and therefore has not frozen yet.

**Cost.** None.

**Test.** `TestRolledBackStateExpiresNoEventUntilItsRetentionIsConfirmed`.
