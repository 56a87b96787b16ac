# A newer normal alert hid a critical one

Console 4, found by the console tester, a model. With the pointer resting on a long list, a critical alert was appended out of view, and the
bar named a normal alert that came just after it.

**Cause.** The bar chose by time alone. On other screens, the notice dropped an unhandled alert after 20 s.

**Fix.** Both always name the most urgent open alert, and beside it any newer one. An idle timeout for the frozen order was rejected: rows
would move under a pointer that is about to click.

**Test.** `web/e2e/alerts.test.ts`: "the most urgent alert is named on every screen...".

**Cost.** The top bar's notice stays while any alert is open.
