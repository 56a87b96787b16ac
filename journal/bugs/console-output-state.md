# A refusing output was shown as working

Console 22, found by the console tester, a model. A receiver that answered 400 to everything was green.

**Cause.** "Working" meant only that no delivery was being retried.

**Fix.** The column says "Failing", "Has refused events", the time of the last delivery, or that there was none.

**Test.** `web/e2e/administration.test.ts`: "an output that has delivered nothing...".

**Cost.** None.
