# An incomplete replay looked complete

Console 1, found by the console tester, a model. After a gateway restart with two of four record nodes down, the top bar said "Feed live"
while five alerts were absent.

**Cause.** The gateway retried its replay in the background, and the console took any open connection as proof that it had every alert.

**Fix.** The console asks the feed for `state` events. While one says `complete: false`, the list is never called empty, and after 2 s a
banner with a tone says that alerts may be missing. The shared worker repeats the last `state` to a tab that joins later.

Reloading the list at every reconnection needs no signal, but makes every console list all open alerts at each gateway failover. It was not
built.

**Test.** `web/e2e/alerts.test.ts`: "a feed that reports an incomplete replay is not called live".

**Cost.** A gateway of an earlier release sends no `state`, so the fault remains behind one until it is upgraded.
