# A gateway that was cut off from control alone delivered beside its successor

Found by the outputs tester, a model: about 80 `online: false` messages in 40 s, and alerts up to 34 s late, since each gateway took the MQTT session from the other. `050efbe` has it too.

- **Cause:** the successor ignores a gateway that control lists as down. That gateway stopped only for an earlier name.
- **Fix:** a gateway reports which peers it ignores, and one that finds its name in a delivering peer's report stops. The successor does not poll it, so they do not stop for each other.
- **Cost:** an optional field in the report. Both gateways need this release. Two gateways that get the alerts but cannot reach each other still contest the session.
- **Test:** `TestGatewayStopsForADeliveringPeerThatIgnoresIt` has the rule. The exchange ran only in the tester's partition.
