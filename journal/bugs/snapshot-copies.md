# Snapshots had one copy, or two in one rack

**Found by** the operator tester, a model. A decommission during another machine's restart left 18 of 62 snapshots unreadable at the next failure. With three racks, the failure of one did that to 4 of 63.

**Cause.** The evacuation was content with as many copies as there were available machines. The choice of the machines ignored failure domains.

**Fix.** The evacuation waits for two machines. The second copy goes to another domain if one has an available node. In both modes of the tester's script every snapshot is now read.

**Cost.** A decommission of a node with snapshots waits while only one other record machine is active. Of two domains, the smaller gets a copy of each snapshot, and so reaches its limit first. Earlier snapshots stay where they are.

**Tests.** `TestEvacuatedSnapshotNeedsTwoAvailableMachines` and `TestSnapshotCopiesAreInTwoFailureDomainsIfTwoAreAvailable`.

**A regression of that fix.** The control tester, a model, filled the data directory of a rack's only record node. Every evacuation chose that node, so a decommission in the other rack never ended. A node whose write fails is now
replaced (`TestEvacuatedSnapshotAvoidsTheFailingNodeOfAnotherDomain`). New snapshots still get one copy while such a node has its `storage_alarm`, since the publisher waits for only one write.
