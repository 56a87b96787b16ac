# A command reported 412 for its own change

A lead of the connectors tester, a model, from the source.

- **Cause:** a conditional PUT whose reply was lost was repeated on the next gateway.
- **Fix:** like a POST, it moves on only if it had no connection.
- **Cost:** the user repeats the command after such a failure.
- **Test:** `TestConditionalChangeThatMayHaveArrivedIsNotRepeated`.
