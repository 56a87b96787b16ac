# A hold was refused for video that was imported later

Found by the clients tester, a model.

- **Cause:** any gap before the end of the log counted as certainly empty, although a partitioned capture node can still fill it.
- **Fix:** only time before the admission or the expiry counts.
- **Cost:** a hold on a real gap is accepted.
- **Test:** `TestGapThatAnImportMayFillCanBeHeld`.
