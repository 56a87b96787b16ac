# The upgrade from 62b128f lost alerts

**Found by** the operator tester, a model, on real processes: one of seven record machines failed and was decommissioned during the upgrade, and its partner
was down for 8 s as the event group formed. 8 of 15 alerts were in no list afterwards. Before the group formed, lists omitted them with 200.

**Cause.** Under group version zero an event is on two machines, and nothing restores the copy of a removed node. All machines but one still counted as a read
quorum, for lists and for the group's first copy. A snapshot's 404 made the same assumption, and so did a removal from a machine with two record nodes.

**Fix.** With a removed record node in the registry, that quorum reads every machine. The node stays registered until the group exists. A snapshot that a
removed node had is absent only if every node says so. Requiring every machine in all upgrades was rejected: one failed event store would stop all lists.

**Cost.** In a cluster that has removed a record node, event lists get 503 while any record machine is down, until the first copy ends. A removal that did copy
its events counts too, since a leader of 62b128f does not record the difference.

**Tests.** `TestEventsOfARemovedNodeAreReadAndCopiedFromItsPartner`, `TestFirstCopyNeedsEveryMachineOnceARecordNodeIsRemoved` and
`TestRemovedRecordNodeStaysRegisteredUntilTheEventGroupExists`. The tester's script then missed 0 of 15 alerts.

**Open** as `upgrade-after-decommission`: the upgrade tester, a model, met that cost in a plain rolling upgrade after a clean decommission. Gap lists read events, so they fail too.
The earlier quorum is the failed attempt: it lost the alerts above. The registry cannot select between the two. A node that was decommissioned and then stopped has the same entry as
one that failed, was decommissioned, and later ran with empty disks. Record nodes of 62b128f cannot report that each of their events has a second copy.
They do copy the events that they shared with a removed node, but only the node that has such an event knows of it, and at an unknown time. So take two clusters with that registry entry, in which a machine is down for its upgrade:
in one its copying has ended, and in the other it has the only copy of an alert. Every node that answers has the same state in both, so any rule that answers 200 in the first omits the alert in the second. No fix is possible
without changing 62b128f.
`TestEventsAreListedDuringAnUpgradeAfterADecommissionWhileOneMachineIsDown` is expected to fail.

The operator tester, a model, got the same 503 after a `join --replace` during that upgrade. The empty database copies nothing under group version zero, so it counts in no read, and the 503 is right: the machine that is
down can have the only copy of an event. A fix would copy from nodes of 62b128f in their protocol, and was not tried. `TestEventsAreListedDuringAnUpgradeAfterAReplacementWhileOneMachineIsDown` is expected to fail.
