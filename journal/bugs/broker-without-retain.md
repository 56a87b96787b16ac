# A broker without retained messages never got an alert

Connectors 15, found by the connectors tester, a model.

- **Cause:** the last will always had Retain, which such a broker refuses. `output test` has no will.
- **Fix:** after reason code 0x9A the output connects and publishes its status without Retain.
- **Cost:** one more connection attempt for such a broker.
- **Test:** `TestBrokerWithoutRetainedMessagesGetsAlerts`.
