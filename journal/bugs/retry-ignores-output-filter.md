# `output retry` sent events that the output no longer selects

The client tester, a model, suspected from the code that a refusal of site B was sent after the output had been limited to site A. A test confirmed it, also for types.

- **Cause:** only the feed's events were filtered.
- **Fix:** a retry applies the output's present sites and types, as its backlog does.
- **Cost:** the other refusals are discarded by the retry.
- **Test:** `TestRetryOmitsRefusalsThatTheOutputNoLongerSelects` fails without it.
