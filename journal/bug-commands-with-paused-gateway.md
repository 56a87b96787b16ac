# Commands took 60 s or failed while the first gateway was paused

Connectors 13, found by the connectors tester, a model.

- **Cause:** the TLS handshake had the response timeout, and its failure counted as a POST that may have arrived.
- **Fix:** with several gateways, the handshake has 3 s. A POST moves on if it never had a connection, or has an idempotency key.
- **Cost:** none. Over plain HTTP, which is for loopback, a paused gateway still costs the response timeout.
- **Test:** `TestPostMovesOnIfItWasNotSentOrIsIdempotent`.
