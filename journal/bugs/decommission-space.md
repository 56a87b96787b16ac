# A decommission miscounted disk space

The second operator tester, a model, showed both cases. The first storage tester had the second as a lead.

**Symptom.** A decommission was accepted although holds needed the machine's space. With a retention of 0, replacing a machine expired video that the disks could hold.

**Cause.** The check of the remaining capacity omitted the holds. The byte budget counted a leaving node's video and also its new copies.

**Fix.** The check uses admission's own limit, and the budget omits leaving nodes.

**Cost.** Such a decommission needs `--force`.

**Tests.** `TestDecommissionLeavesRoomForHolds`, `TestCopiesOfADecommissioningNodeDoNotCountAgainstTheByteBudget`.

## Stored video above the reservations

The operator tester, a model, removed cameras and then decommissioned two machines without `--force`. The others evicted unexpired video. The check scaled the projection by all current disks, the leaving one
included, and omitted the video of a node that was already leaving. It now compares all stored video with the remaining disks. Video that a running decommission has copied counts twice until that ends, so a
second one can be refused meanwhile (`TestDecommissionLeavesRoomForTheVideoOfRemovedCameras`).
