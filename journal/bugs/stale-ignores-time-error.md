# `stale` ignored the time error

J26, inferred from the code by the model that listed the known bugs. Without RTCP a frame can be up to 11 s older than its capture time, so
an alert from a frame older than 10 s could be unmarked.

**Cause.** The gateway judged by the capture time alone.

**Fix.** It adds the alert's time error. Both checkers do the same.

**Cost.** An alert can be marked although its frame is younger. The capture times themselves are unchanged.

**Tests.** `TestAlertIsStaleByItsTimeErrorAndKeepsItsLink`.
