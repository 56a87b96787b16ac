# A command denied a change that it had made

Found by the client tester, a model: after a lost reply, `camera import` reported imported rows as not imported, and removals reported 404.

- **Cause:** the client repeated the request on the next gateway, which refused it because of the first attempt's effect. A batch has its preconditions in the body.
- **Fix:** a conditional batch moves on only if it had no connection. Its error, and any refusal of a repeated change, says that an attempt may have been applied.
  A repeated removal's 404 is not taken for success, because a mistyped token ID would then look revoked.
- **Cost:** the user repeats the import.
- **Tests:** `TestConditionalBatchThatMayHaveArrivedIsNotRepeated`, `TestRefusalOfARepeatedChangeMentionsTheEarlierAttempt`.
