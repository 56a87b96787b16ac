# Outputs sent old alerts as not stale

Connectors 3, found by the connectors tester, a model.

- **Symptom:** 6 of 16 alerts were published at 11 to 16 s of age with `stale: false`.
- **Cause:** the message was encoded before a connection attempt of up to 10 s.
- **Fix:** it is encoded after the broker connection exists. An attempt with a fresh mark ends when the alert becomes stale, and its socket discards
  the unsent bytes. That also covers a webhook's dial, a broker's Receive Maximum and retransmissions.
- **Cost:** one repeated message if a receiver confirms after that instant. An attempt always has 0.5 s, or a backlog near 10 s would close the
  broker connection continually; the mark can be late by that much.
- **Test:** `TestAlertThatAgesDuringAnAttemptIsSentAsStale`.
