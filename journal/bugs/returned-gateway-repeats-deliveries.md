# A gateway that returned from a pause repeated its peer's deliveries

A lead of the connectors tester, shown by the clients tester. Both are models.

- **Symptom:** new alerts waited behind minutes of repeats.
- **Cause:** the first name wins the outputs back, and continued from its own old cursor.
- **Fix:** a delivering gateway also polls its peers, and skips a message that a peer's own recent cursor has passed under the same spec.
- **Rejected:** letting the later deliverer win, since it may be the one that was cut off.
- **Cost:** four calls a second from the delivering gateway to each other.
- **Test:** `TestReturnedGatewaySkipsOnlyWhatItsPeerDelivered`.
