# An unreadable list was called empty

Console 9, found by the console tester, a model. With two record nodes down, a reload said "No open alerts".

**Cause.** The bar looked only at the store.

**Fix.** `isAlertListComplete` requires a connected feed, a complete replay and a loaded list. Every statement of absence depends on it, and
a failed load is a banner.

**Test.** `web/e2e/alerts.test.ts`: "a list that cannot be read is not called empty".

**Cost.** None.
