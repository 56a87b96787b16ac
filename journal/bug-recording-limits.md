# Remaining faults of joins, causes and memory (J3, J18, J24, J27, J28, J29, J42)

**Found by** earlier runs and reviews. Each was examined again.

**Cause.** J24 and J28 need a proof that two sessions are contiguous, which does not exist for identical pictures, an encoder per session or a
predecessor that never answers; joining without one would allow silent holes. Rebalancing never moves a one-session camera. For J27, nothing records
when a camera returned while it had no owner.

**Fix.** A former owner retries the request for its move (J27). Above the memory budget, its segments go to the spool at once instead of after an
import attempt (J29; the effect on a real run is not measured). J3 did not reproduce in 100 seeds, because a replaced standby keeps its session and
imports its video. J18 was never observed and is unchanged.

**Cost.** More spool writes on a former owner.

**Tests.** `TestOwnerThatNeverRecoveredDoesNotBlameItsCamera`, `TestFormerOwnerSpoolsVideoAboveTheBudgetAtOnce`,
`TestOwnerThatDiesWhileItsFormerStandbyIsSuspectedLosesNoFrame`, and `TestLimitOfAProvisionalSealIsNotReportedAsAcknowledged` (J42).
`unproved_join_test.go` and `gapindex/unobserved_test.go` are expected to fail.
