# A gateway that was cut off kept a client, and an incomplete feed looked complete

J31's second part, scripted by the history tester, and the gateway's part of console 1 and 2, found by the console tester. Both are models.

- **Symptom:** no alert and no disconnection for 15 s; "Feed live" with five alerts missing.
- **Cause:** the gateway ended its streams only if its view showed a running peer, and trusted that view after it had lost control. The stream had
  no way to report a blocked replay or another filter.
- **Fix:** without control, a node that the view calls down may be running. `state=true` adds a `state` event. It is a parameter and not a type,
  because an older gateway refuses an unknown type.
- **Cost:** if control, the event group and every capture node are down, consumers reconnect continually.
- **Tests:** `TestIsolatedGatewayDoesNotTrustThatOtherNodesAreDown`, `TestFeedReportsChangeOfItsSites`.
