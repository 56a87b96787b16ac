# A burst stopped a webhook with a serial receiver

The client tester, a model, sent 80 alerts to a receiver that handles one request in 0.4 s. It got 244 requests in 90 s, and 53 messages stayed pending.

- **Cause:** 32 retries stayed in flight however many timed out. The receiver also processed the abandoned requests, so its queue never fell below the 10 s timeout.
- **Fix:** `retryWindow`, a congestion window for cameras with two timeouts since their last delivery. Each timeout halves it, down to one, and each success adds one.
  A message thus wastes at most two requests outside the window, and the window's minimum offers less than any receiver that can answer in time handles.
- **Failed attempt:** the window from the first timeout. It drained the simulated burst in 53 s instead of 69, but a healthy camera with one timeout
  waited behind every camera that always hangs.
- **Rejected:** longer timeouts after each failure, which delay the recovery from a receiver that hung.
- **Cost:** `bugs/webhook-retry-behind-hung-cameras.md` has the regression that this caused, and the present cost.
- **Tests:** `TestSerialReceiverConfirmsEveryMessageOfABurst` fails without the window, and `TestHungCamerasDoNotDelayTheRetryAfterOneTimeout` with the failed attempt.
  `TestDeliveryResumesPromptlyAfterTheReceiverHung` checks the recovery.
