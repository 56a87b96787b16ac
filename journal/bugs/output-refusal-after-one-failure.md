# One 503 made an alert a refusal

Connectors 4, found by the connectors tester, a model.

- **Symptom:** a camera that once had slow replies got no retry a minute later. An outage with two short recoveries caused 216 refusals.
- **Cause:** the minute was elapsed time, which included idle time, slow successes and outages for all cameras.
- **Fix:** the dispatcher sums the time in which the receiver is known to have worked. A refusal needs a minute of that during consecutive failures, and
  an empty queue restarts the count.
- **Cost:** with few other messages, a failing camera is retried for longer.
- **Tests:** `TestOneFailureAfterSlowRepliesIsRetried`, `TestOutageWithShortRecoveriesRefusesNothing`.
