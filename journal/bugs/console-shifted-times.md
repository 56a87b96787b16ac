# Times shifted

Console 17, found by the console tester, a model. In the repeated hour at the end of summer time, "Go" without a change moved back one hour.
With a slow workstation clock, a link opened live view.

**Cause.** `Date.parse` takes the first of two equal local times. The link was compared with the workstation's clock before the cluster's
was known.

**Fix.** An ambiguous time keeps the offset of the time that was edited. The Cameras screen waits for the first status.

**Test.** `web/src/lib/input-time.test.ts`, and `web/e2e/live.test.ts`: "a link opens its position...".

**Cost.** None.
