# No `cameras_not_recording` event with two of three machines down

Found by the outputs tester, a model. `/status` had the problem, and the output got only `control_unavailable`.

- **Cause:** since `bugs/cut-off-gateway-false-outage.md`, a gateway without a leader and without half of the record nodes took itself for cut off, and ignored also what capture nodes told it.
- **Fix:** it stays silent only if no capture node answers for any camera.
- **Cost:** a gateway that is cut off together with a capture node names the other nodes' cameras too. It sees the same as when the other machines have failed, so no rule can separate the two, and it raises the alarm.
- **Test:** `TestGatewayWithoutControlAnnouncesOutagesIfACaptureNodeAnswers`.
