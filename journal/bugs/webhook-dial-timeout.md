# A webhook stayed silent for 54 s after its receiver returned

Connectors 6, found by the connectors tester, a model.

- **Cause:** `net/http` does not end a dial with its request. 64 dials without a timeout filled `MaxConnsPerHost` for the kernel's two minutes.
- **Fix:** a dial has the attempt's timeout. It costs nothing.
- **Test:** `TestWebhookDialsEndWithTheirAttempts`.
