# Commands took 60 s or failed while the first gateway was paused

Connectors 13, found by the connectors tester, a model.

- **Cause:** the TLS handshake had the response timeout, and its failure counted as a POST that may have arrived.
- **Fix:** with several gateways, the handshake has 3 s. A POST moves on if it never had a connection, or has an idempotency key.
- **Plain HTTP** has no handshake, and the clients tester, a model, still saw 60 s there. A client with another gateway left to try now sends `OPTIONS *` before its first request to an `http://` gateway,
  and waits 3 s for any reply. On real processes, `token create` took 3.1 s; it had failed after 60.1 s. A shorter timeout for the request itself would end slow calls, and leave a change in doubt.
- **Cost:** one round trip for each such client and gateway. A gateway that pauses after its first reply still costs the response timeout, as it does on an open TLS connection.
- **Test:** `TestPostMovesOnIfItWasNotSentOrIsIdempotent`, `TestPausedGatewayWithoutTLSGetsNoChange`.
