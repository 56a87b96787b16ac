# A paused full screen looked live

Console 13, found by the console tester, a model. It had no time and no label.

**Cause.** Only the transport bar said so, and it is outside the tile.

**Fix.** Every tile that is not live shows "Paused" or "Recorded" with its time.

**Test.** `web/e2e/live.test.ts`: "a paused tile says so...".

**Cost.** None.
