# A decommission gave up unstored alerts and audit entries

**Found by** a fixer, a model, by reading, and by the operator tester, a model, on real processes. With two of three event databases unusable, `decommission` of a capture machine said
"can be erased" while its outbox had unstored events. So did that of a gateway that reached no record node.

**Cause.** Control waited only for a capture node's video, and a gateway reported nothing.

**Fix.** Neither reports `Evacuated` while it has an unstored event or snapshot. Control waits for that report from a running gateway, which sends it only once it knows of its
decommission, so that an older heartbeat does not count. A gateway that goes down is awaited only if its last report had unstored events: always waiting would stall the decommission
of a machine that failed seconds before. For a gateway that is down, the command no longer says that it can be erased.

**Cost.** A gateway's decommission takes up to a heartbeat longer. Without a working event group it waits until the node is stopped and the command repeated. A gateway or leader of an earlier
release does not wait. A removed gateway that keeps running still serves requests, and their entries are not awaited.

**Tests.** `TestGatewayIsRemovedOnlyOnceItsEventsAreStoredOrGivenUp`, `TestNodeWithUnstoredEventsIsNotEvacuated` and `TestPublisherHasUnstoredEventsUntilThoseOfItsOutboxAreStored`.

The control tester, a model, restarted the leader while such a gateway was down. The new leader had no report, and removed it. It now waits for a gateway whose decommission began under an earlier leader.
`TestGatewayThatFailedWithTheLeaderNeedsOneDecommission` shows that a later decommission does not wait.
