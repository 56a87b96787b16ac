# A cut-off gateway told outputs that every camera was unrecorded

Found by the clients tester, a model. The cameras had no gap. `050efbe` had no such event.

- **Cause:** the tracker took a capture node that this gateway cannot reach for one that does not record.
- **Fix:** while the gateway has no leader, its peers do not confirm its view and no capture node answers, the tracker neither begins nor ends a condition, and it counts the 6 s anew afterwards. In an outage of control, peers confirm it.
- **Cost:** a gateway that survives without a capture node sends `control_unavailable`, and no `cameras_not_recording`.
- **Unchanged:** each gateway has its own trackers, so the one that stops delivering at the heal can omit an end. See `bugs/health-end-lost-at-failover.md`.
- **Test:** `TestCutOffGatewayNeitherBeginsNorEndsAnOutage`. The condition itself ran only in the tester's partition.

The last tester, a model, found that a total outage was still not announced if the surviving capture node owned no camera, because only owners were asked. A gateway without control now asks every capture node.
`TestGatewayWithoutControlAnnouncesOutagesIfOnlyAnIdleCaptureNodeAnswers` fails without that.
