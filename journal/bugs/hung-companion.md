# A hung companion left one camera unanalyzed for 10 s

Alerts 12, found by the alerts tester, a model. The other cameras of a stopped companion moved within 0.6 s.

**Cause.** A stream never moved while its own request was in flight.

**Fix.** It abandons a request after 400 ms plus 20 times its cost per frame, counts those frames as skipped, and replays its GOP on another
worker. It has at most one abandoned request, so a stream that causes hangs stalls at most two workers.

**Cost.** One more companion than cores can start when all are stalled.

**Tests.** `TestCrashedOrHungWorkerLosesNoLaterPicture`.
