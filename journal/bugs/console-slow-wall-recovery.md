# The wall returned long after its gateway

Console 30, found by the console tester, a model. It took 9 to 36 s.

**Cause.** From reading: Chromium delays WebSocket connections by up to 5 s after failures, and the watchdog aborted each after 2 s, which
counted as another failure.

**Fix.** After a failure, a connection gets those 5 s in addition.

**Test.** `web/src/live/live-socket.test.ts`, with a fake socket. The recovery time was not measured again.

**Cost.** After a failure, a hung gateway holds a connection attempt for 7 s instead of 2 s.
