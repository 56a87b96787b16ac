# A case in the future was a signed, empty file

The client tester, a model, exported a case with a future start, and got "Gaps 0" and exit status 0.

- **Cause:** the interval was cut to an empty one, and a case accepts cameras without video.
- **Fix:** such a request gets 422, unless its end is near enough to wait for.
- **Cost:** none.
- **Test:** `TestCaseThatStartsInTheFutureIsRefused` fails without it.
