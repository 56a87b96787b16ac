# Export and Hold used an old selection

Console 15, found by the console tester, a model. After opening another camera at another time, Export offered the earlier interval.

**Cause.** The selection belonged to the screen and nothing cleared it.

**Fix.** It is cleared by any navigation that does not keep one of its cameras at the same position, and by a jump that scrolls it out of
view.

**Test.** `web/e2e/live.test.ts`: "...a selection does not follow to another camera".

**Cost.** None.
