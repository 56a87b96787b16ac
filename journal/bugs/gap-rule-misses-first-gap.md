# `FaircamCameraLosesVideo` ignored the first gap of a series

Connectors 12, found by the connectors tester, a model.

- **Cause:** a series appears with its first value, which `increase()` does not count. The rule for refusals had the same fault at a change of
  gateway.
- **Fix:** a new series counts whole if its node was scraped before it or has just started. Refusals are merged across gateways first. A zero series
  for each camera and cause would have been far more series.
- **Cost:** none.
- **Test:** the last group of `deploy/prometheus/alerts_test.yaml`.
