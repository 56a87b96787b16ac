# An output counted and retried a refused message twice

Leads of the client tester, a model: 81 refusals for about 65 alerts, and a 400 with `Retry-After` that was repeated without end.

- **Cause:** a new worker reads again from the cursor, and stored each refusal anew. `Retry-After` replaced the reply's status.
- **Fix:** refusals are counted, retried and listed by message ID, and a known one is not stored again. The third 400 makes a refusal whatever its headers,
  after the requested delay.
- **Cost:** a worker keeps the IDs of its open refusals in memory. A duplicate can be stored before it has read them, and the API tester, a model, then listed 44 items for 38
  refusals. So each later page also reads the refusals since its oldest event, and omits the messages that an earlier page had.
- **Test:** `TestEventThatIsRefusedTwiceIsListedAndRetriedOnce`.
