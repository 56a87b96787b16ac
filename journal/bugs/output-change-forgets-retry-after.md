# `output retry` forgot `Retry-After`

A lead of the clients tester, a model. On real processes, a receiver that had asked for 600 s got the message again after `output retry`.

- **Cause:** each change, retry and dismissal replaces the output's worker, which alone knew the delay, and the alerts that a linked one is compared with.
- **Fix:** a worker passes both to its successor if the URL is the same. Only confirmed alerts are passed, because a queued one may never be sent.
- **Cost:** `output retry` no longer ends a `Retry-After`, which lasts at most an hour. A change of the URL does.
- **Open (`retry-after-at-failover`):** another gateway does not learn the delays. They are per camera, so they fit neither the checkpoint's document nor a report that is polled four times a second, and one delay
  for the whole output would hold back the alerts of the other cameras. No transfer was built.
- **Tests:** `receiver_history_test.go`.
