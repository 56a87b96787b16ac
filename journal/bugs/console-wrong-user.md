# An action was shown under another name

Console 25, found by the console tester, a model. After a sign-in in a second tab, the first showed the old user. The audit screen showed a
link's viewer as its creator.

**Cause.** Tabs share a cookie but not their state, and the screen ignored `via_link`.

**Fix.** Tabs announce a changed cookie on a `BroadcastChannel`. The audit screen names links and tokens.

**Test.** `web/e2e/alerts.test.ts`: "a sign-in in another tab changes the name in the first".

**Cost.** None.
