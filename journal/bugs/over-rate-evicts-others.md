# Bursting cameras evicted the other cameras' video

ID: storage 17. The storage tester, a model, found it.

**Symptom.** Three of 30 cameras sent ten times their declared rate, and all 27 others lost unexpired video.

**Cause.** Video above the rate contract was recorded whenever the queues had room. Disk space was not a capacity for that purpose, and eviction deletes whole volumes of all cameras.

**Fix.** Each second the leader projects the peak use of disk space: the stored video as it will expire, plus the declared rates from now on. While that exceeds the admission limit, heartbeat replies
make capture nodes enforce the contracts. A camera above its contract then loses whole GOPs as `over_rate`. Admission and `overcommitted` count the projection too, which covers cameras between once and twice their rate.

**Not done.** Enforcement with a retention of 0: no video is promised there, and the disks are always full.

**Cost.** On a cluster that is admitted to its limit, video above the contract is no longer recorded.

**Tests.** `TestVideoAboveTheDeclaredRatesUsesUpTheSpareDiskSpace`, `TestVideoAboveTheContractIsRecordedOnlyWhileDiskSpaceIsSpare`.

## Cameras within twice their rate

**Symptom.** The contract allows twice the declared rate and admission reserves it once, so cameras that kept the contract could fill the disks, and every camera lost its oldest video.

**Options.** Reserving twice the rate halves every cluster. Evicting only those cameras' video means rewriting each volume once. Separate volumes for a camera from when it exceeds its
rate would need no rewriting, but would evict its newest video, which may show the incident that raised the rate.

**Failed attempt.** A second token bucket at 1.02 times the declared rate was enforced while the projection exceeded 95% of the running disks. With 24 of 30 cameras at 1.9 times their rate, nothing was lost
and the other six had no gap. But in `overload.yaml`, where every camera sends half as much again for 25 s, it dropped 7 s of live video of all 320 admitted cameras, and the build before it evicted nothing.
Dropping live video within the contract is worse than the bug, so it was removed.

**Fix.** Rewriting. While the leader projects that the running disks will fill, a disk with under 5% available rewrites its oldest volumes without the video that exceeds a camera's budget. It reuses the copying
of held video, so the other segments are synced before the volume goes. The next section says which video that is. No live video is dropped.

**Cost.** Such a camera keeps the retention times its declared rate over its real one, and its losses are listed. Until its rate is corrected, the disks read and write other video again.

**Still open** (`within-contract-fills-disks`). Live writes go first, so on a disk that they nearly saturate the rewriting falls behind, and a write evicts a whole volume.
`TestCameraAboveItsBitrateCostsOtherCamerasNoVideoOnABusyDisk` is expected to fail.

**Tests.** `TestCameraAboveItsBitrateCostsOtherCamerasNoVideo`, `TestExcessStaysWhileSpaceIsSpare`, `TestPowerLossDuringTheEvictionOfExcessKeepsOtherVideo`, `TestRecordNodesEvictExcessOnlyIfTheDisksWillFill`.
They replace an expected failure that asserted the projection, not which video remains.

**Kept.** A segment that does not raise the debt always passes. The media fixer, a model, saw that one large keyframe could cost its GOP (`TestKeyframeAboveTheBurstIsWithinTheDeclaredRate`).

## Video within the budget was evicted as excess

The storage tester, a model, found this regression of the rewriting.

**Symptom.** While other cameras filled the disks, 5 of 10 cameras that alternated between 1.75 and 0.15 times their rate lost 36 segments after a `drain`. A camera whose `bitrate_mbps` was lowered
to a third lost 38 of its 46 earlier segments. None had exceeded its budget.

**Cause.** A node took the mean rate of its own part of the video for that of the camera, and compared it with the current `bitrate_mbps`.

**Fix.** The rewriting stays, since without it every camera loses video in these overloads. Excess now needs a proof: the node's own extents of one retention, each time counted once, add up to more than the budget.
Only video between the process's first policy, or a later one that lowered the rate, and its latest policy counts or is evicted.

**Runs,** one each. The camera with the lowered rate and its steady neighbors lost nothing. In the run with drains, the drains also split the over-rate cameras' video between nodes, so whole volumes were evicted:
all 14 cameras within their budget had `disk_full` losses in about 20 s of their oldest video. That is more than the estimate cost there, and is what happened before the rewriting existed.

**Cost, until the next section.** After a camera moved or a record node restarted, its excess was evicted only once one node had received a whole budget: at twice the rate, after half of the retention.

**Tests.** `TestBusyPeriodOfACameraWithinItsBudgetIsNotExcess`, `TestVideoBeforeABitrateWasLoweredIsNotExcess`.

**Repair's backlog during an overload.** The tester saw `repair_failing` persist. In a run with 22 of 36 cameras at 1.9 times their rate for 55 s and a retention of 50 s, only those 22 had losses. The backlog reached 13 MB,
and it and the warning ended within 33 s of the overload. Each node evicts by itself, so that video does have one copy and no space for another. The report is true, and was left as it is.

## Excess that was spread over nodes

The storage fixer, a model, found it in the run with drains above. The tester's script printed OK there, because it compared only listed segments and ignored `/losses`.

**Cause.** No node had a whole budget of any camera, so none could prove excess. A restart also forgot since when a rate was declared. And a node that was cut off while a rate was raised and lowered again
saw no change, and took video within the raised rate for excess.

**Fix.** A node with under 10% of a disk available asks the other record nodes for their bytes of the cameras that average above their rate on any node, in runs of 1/256 of the retention. It adds up
the runs that do not overlap, so a second copy, a silent node and an old answer can only lower the sum. Control sends record nodes the time of a camera's last declaration. That dates the rate after a restart
or a move. If it follows the node's previous policy, the time between the two is not counted. A policy proves a rate only up to its commit, so neither a delay nor the node's own clock extends the proof.

**Options.** Bytes and rate history in control would need new replicated state that an earlier leader drops. Both new inputs are optional, and without them a node counts as before.

**Runs,** one each. With drains, and `/losses` checked, none of the 14 cameras within their budget had a loss. The camera with the lowered rate lost nothing.

**Cost.** While disks are nearly full, each such node calls every record node once per 1/1024 of the retention, at most once a second. That was not measured on a large cluster.

**Still open** (`within-contract-fills-disks`). The busy disk above, and video that cannot be proved to be excess: it is on silent nodes, or precedes a lowering of the rate or, on a restarted node, any change of the camera.

**Tests.** `TestExcessThatIsSpreadOverNodesCostsOtherCamerasNoVideo`, `TestCopiesOnAPeerAreNotCountedTwice`, `TestVideoOfARateThatWasRaisedAndLoweredUnseenIsNotExcess`, `TestDelayedPolicyProvesNoRateAfterItsCommit`.
