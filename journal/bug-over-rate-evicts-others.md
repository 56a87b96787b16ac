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
Only video between the process's first policy, or a later one that lowered the rate, and its latest policy counts or is evicted. A node that is cut off while a rate is both raised and lowered again misses that change.

**Runs,** one each. The camera with the lowered rate and its steady neighbors lost nothing. In the run with drains, the drains also split the over-rate cameras' video between nodes, so whole volumes were evicted:
all 14 cameras within their budget had `disk_full` losses in about 20 s of their oldest video. That is more than the estimate cost there, and is what happened before the rewriting existed.

**Cost, and still open** (`within-contract-fills-disks`). After a camera moves or a record node restarts, its excess is evicted only once one node has received a whole budget: at twice the rate, after half of the retention.
Closing that needs each camera's recorded bytes and the history of its rate in control, which was not tried.

**Tests.** `TestBusyPeriodOfACameraWithinItsBudgetIsNotExcess`, `TestVideoBeforeABitrateWasLoweredIsNotExcess`. `TestExcessThatIsSpreadOverNodesCostsOtherCamerasNoVideo` is expected to fail; it passed with the estimate.

**Repair's backlog during an overload.** The tester saw `repair_failing` persist. In a run with 22 of 36 cameras at 1.9 times their rate for 55 s and a retention of 50 s, only those 22 had losses. The backlog reached 13 MB,
and it and the warning ended within 33 s of the overload. Each node evicts by itself, so that video does have one copy and no space for another. The report is true, and was left as it is.
