# A gap changed its cause at expiry

**Found by** the operator tester, a model: a `capture_failover` gap in expired time became `camera_unreachable`.

**Cause.** The runs around a gap show that its owner was replaced. Once the earlier run had expired, the failed owner's own report applied.

**Fix.** A sealed epoch's edge stands in for a missing run. A gap that is wholly past the retention is `expired`, unless it is held, since its epochs are pruned
next. **Test:** `TestGapKeepsItsCauseUntilItHasExpired`.
