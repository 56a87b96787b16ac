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

**Options.** Reserving twice the rate halves every cluster. Evicting only those cameras' video means rewriting each volume once. Neither was built.

**Fix.** A second token bucket at 1.02 times the declared rate is enforced while the projection exceeds 95% of the running disks, and the declared rates alone fit. Acknowledged video is then never evicted, and
a camera within its declared rate loses nothing. A segment that does not raise the debt always passes: the media fixer, a model, saw that one large keyframe could cost its GOP.

**Failed attempt.** The bucket was emptied whenever enforcement paused. Each pause then allowed a new burst, and on real processes the disks filled although the limit was on.

**Cost.** In that state a camera at 1.9 times its rate records about half of its GOPs, where it used to shorten everybody's retention. `overcommitted` says so.

**Tests.** `TestDiskSpaceSufficesForCamerasAtTheRateOfTheirContracts`, `TestVideoAboveTheDeclaredRateIsDroppedOnlyWhileDiskSpaceIsExhausted`, `TestKeyframeAboveTheBurstIsWithinTheDeclaredRate`.
