# Peers confirmed the outdated view of a cut-off gateway

The API tester, a model, found two faults in the confirmation of `bugs/gateway-denies-unknown.md`. A gateway without control listed a disarmed zone as armed,
and went from 503 back to an outdated 200 when the other gateway stopped.

- **Causes:** the digest named the camera fields that it covered, and lacked disarms, acknowledgements of losses and pending holds. And "no other gateway is up"
  was taken for "no other gateway has changed anything".
- **Fix:** the digest covers every field except those that recording changes. A record node also reports since when each stopped gateway is down, and its
  answer confirms only a view that has those same times.
- **Rejected:** remembering an earlier mismatch, which misses a gateway that stops before the first poll.
- **Cost:** if the other gateways stop during the partition, lists get 503 until it ends, even if nothing has changed.
- **Tests:** `TestCutOffGatewayListsNoZoneAsArmedAfterItsDisarm`, `TestViewDigestCoversListedCameraFields` and `TestCutOffGatewayListsOnlyIfItHasSeenTheOtherGatewayStop`.

## Changes that control makes by itself

The clients developer, a model, found by reading that a sole gateway without control listed no new loss, and a stored hold as pending, with 200.

- **Cause:** a record node's answer confirmed a view if no other gateway had run, as if only gateways changed what is listed.
- **Fix:** the state keeps the revision of the last change of a camera's declaration, holds or losses. A record node passes it on, or the retention's if that is later,
  and its answer confirms only a view that has reached it.
- **Rejected:** a digest at the leader, which reads every camera for each poll.
- **Cost:** an optional field in the state and in two replies. After such a change, that gateway's lists get 503 until the partition ends.
- **Tests:** `TestSoleGatewayThatIsCutOffOmitsNoNewLoss` and `TestListedRevisionAdvancesOnlyWithWhatGatewaysList`.
