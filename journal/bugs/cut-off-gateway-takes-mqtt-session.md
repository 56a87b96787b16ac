# A cut-off gateway and its successor took the MQTT session from each other

Found by the clients tester, a model: 100 `online: false` messages in a minute.

- **Cause:** both have the output's client ID, and each reconnected every second.
- **Fix:** a gateway that reaches neither control nor the alerts, in a cluster with another gateway, connects only to send an event. Separate client IDs would let a late last will overwrite the successor's status.
- **Cost:** if such a gateway loses its connection and has no successor, the status stays offline until its next event or its return. Each event that it still sends takes the session once.
- **Test:** `TestCutOffGatewayDoesNotReconnectWithoutAnEvent`. The condition itself ran only in the tester's partition.

**What remains,** found by the last tester, a model: a gateway that is cut off together with a capture node connects to deliver each of that node's alerts, and so takes the session. The broker published 21 false offline
statuses in 30 s (62 before), and no alert was late. No fix was tried, and no test shows it.
