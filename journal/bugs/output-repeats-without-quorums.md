# Without control and the event group, an output repeated every alert each second

Found by the events tester, a model, in a fix of this release.

- **Cause:** a stopped capture node now made every gateway count as isolated. That ended the output's subscription, whose cursor cannot advance during
  a blocked replay.
- **Fix:** an output is never ended, since it cannot move. A node that is marked down isolates only a gateway that gets no capture node's events.
- **Cost:** none.
- **Tests:** `TestStoppedCaptureNodeEndsNoWorkingStreamInAnOutage`, `TestIsolatedGatewayDoesNotTrustThatOtherNodesAreDown`.
