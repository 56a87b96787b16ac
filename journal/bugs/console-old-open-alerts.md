# Open alerts vanished after 24 hours

Console 8, found by the console tester, a model. The console said "No open alerts" with 31 open.

**Cause.** It loaded only the last 24 hours.

**Fix.** It loads every unresolved alert, and limits only the resolved ones by age.

**Test.** `web/e2e/alerts.test.ts`: "an open alert is listed two days later".

**Cost.** A fourth list request at each start. A site that never resolves alerts fills the list's 10,000 rows.
