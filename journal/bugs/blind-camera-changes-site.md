# A blind camera's condition began in one site and ended in another

Found by the clients tester, a model.

- **Cause:** the tracker compared only the cause.
- **Fix:** after a change of site, the condition ends in the old site and begins in the new one.
- **Test:** `TestBlindCameraThatChangesItsSiteEndsInOneAndBeginsInTheOther`.
