# Bursting cameras evicted the other cameras' video

ID: storage 17. The storage tester, a model, found it.

**Symptom.** Three of 30 cameras sent ten times their declared rate, and all 27 others lost unexpired video.

**Cause.** Video above the rate contract was recorded whenever the queues had room. Disk space was not a capacity for that purpose, and eviction deletes whole volumes of all cameras.

**Fix.** Each second the leader projects the peak use of disk space: the stored video as it will expire, plus the declared rates from now on. While that exceeds the admission limit, heartbeat replies
make capture nodes enforce the contracts. A camera above its contract then loses whole GOPs as `over_rate`. Admission and `overcommitted` count the projection too, which covers cameras between once and twice their rate.

**Not done.** Enforcement with a retention of 0: no video is promised there, and the disks are always full.

**Cost.** On a cluster that is admitted to its limit, video above the contract is no longer recorded.

**Tests.** `TestVideoAboveTheDeclaredRatesUsesUpTheSpareDiskSpace`, `TestVideoAboveTheContractIsRecordedOnlyWhileDiskSpaceIsSpare`.
