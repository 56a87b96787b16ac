# An attempt outlasted the stale mark of an alert with a time error

Found by the clients tester, a model.

An alert arrived with an age of 9.15 s, a `time_error_ms` of 1,150 and `stale: false`.

- **Cause:** the attempt's deadline used the age alone, and the mark also the errors of the capture time and of the gateway's clock.
- **Fix:** the deadline includes both. It costs nothing.
- **Test:** `TestAttemptEndsWhenTheTimeErrorMakesItsAlertStale`.
