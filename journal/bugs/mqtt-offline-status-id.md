# MQTT `online: false` repeated an `id` and predated `online: true`

Found by the clients tester, a model.

A subscriber that deduplicates or orders by `timestamp` kept a dead output online.

- **Cause:** the last will was built once for a worker, not for each connection.
- **Fix:** each connection has its own will, dated 1 ms after its online status. The broker stores it at the start, so it cannot have the time of the end. It costs nothing.
- **Test:** `TestEachConnectionHasItsOwnWillDatedAfterItsOnlineStatus`.
