# Repair took the space that recording needed

IDs: storage 8 and 18. The storage tester, a model, found both.

**Symptom.** After restarts that each exceeded the repair delay, or with one of three racks down, repair filled the disks and recording then evicted unexpired video.

**Cause.** Repair could use 99% of a node, although admission had reserved that space for video that was still to come.

**Fix.** The leader projects how far the unexpired video on the running nodes will grow, and reserves that share of each node's available space. Sources plan with it, and destinations enforce it, because sources
do not know of each other. The projection uses the received rate where that is below the declared one. Held video and decommissions are exempt.

**Not done.** Deleting third copies: without a coordinator, two full nodes can each count the other's. They expire with their video.

**Cost.** When more than one machine is lost from a nearly full cluster, some video keeps one copy, and `repair_failing` says so.

**Tests.** `TestRepairLeavesTheSpaceThatRecordingWillNeed`, `TestOnlyHeldVideoIsCopiedIntoTheSpaceThatRecordingNeeds`.

**Regressions, found by the space tester, a model.** Holds at their allowance of 102% left no space to repair one machine; they now count only up to the limit. Third copies after a restart raised `overcommitted`; the
projection now does so only if it exceeds all disks.

**Regression.** Scaling the projection by a cached capacity refused a new cluster's first cameras, as needing petabytes, until the next update. A rerun of the
testers' scripts showed it. The capacity is now read at each admission: `TestAdmissionCountsDisksThatJoinedAfterTheLastProjection`.

## A rack that stays down

**Symptom.** After about half of the retention the other racks of a nearly full cluster evicted their oldest video.

**Cause.** Admission reserved the disk space of one machine. New video needs two copies, and three racks of three machines were admitted to 84% of their disks while two racks have 67%.

**Fix.** With a retention, admission reserves the largest failure domain, as it does for rates. Holds, repair and the byte budget still reserve a machine, so that an upgraded cluster above the new limit can hold evidence.

**Not done.** Deleting one copy of new video to make room, which gives up acknowledged durability and needs a coordinator.

**Cost.** Three racks of three machines admit 25% fewer cameras, and two equal racks up to half. An upgraded cluster above the limit shows `overcommitted`, and can still evict in that failure. The tester's script admits
120% of the new limit, so a copy replaces it, with a rack that is down for longer than the retention. A first copy had 45 cameras, and the storage tester showed that it passed on `050efbe`. The copy now admits
as many of the original's 60 cameras as the reported limit allows, and looks for gaps every 10 s: it reports the bug on `050efbe`, which it did not with one look after 130 s. That load needed further
fixes (`bugs/rack-down-at-limit.md`).

**Tests.** `TestDiskSpaceSufficesWhileARackStaysDown`, `TestClusterThatReservesOnlyAMachineIsWarnedAndCanStillHold`.
