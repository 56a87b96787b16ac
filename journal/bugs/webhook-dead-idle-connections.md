# A webhook alert was 56 s late after a firewall lost its state

Found by the clients tester, a model.

- **Cause:** a timeout closed only its own connection, so each retry took another dead idle one for 10 s.
- **Fix:** an attempt that gets no reply closes the output's idle connections, so its retry dials. The first attempt still times out.
- **Cost:** after such a failure, other cameras' next messages need a new connection.
- **Test:** `TestWebhookRetryAvoidsDeadIdleConnections`.
