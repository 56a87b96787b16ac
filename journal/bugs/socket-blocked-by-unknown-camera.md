# A subscription to an unknown camera stopped its WebSocket

A lead of the clients tester, a model. With the control leader paused, the socket's other stream was silent for 5.0 s.

- **Cause:** the goroutine that sends the frames also asked the leader whether the camera exists.
- **Fix:** such a subscription is authorized in a goroutine of its own, up to 64 for each socket. The longest silence is then one frame, 0.1 s.
- **Cost:** its error can follow the replies to later subscriptions.
- **Test:** `TestSubscriptionThatWaitsForTheLeaderBlocksNoOther`.
