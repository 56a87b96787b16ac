# With two racks, one failed disk stopped every camera

IDs: storage 1, found by the storage tester, and R3, found by the design reviewer. Both are models.

**Symptom.** The only record machine of one rack lost its disk and kept running. Nothing was acknowledged any more. With large disks, each camera also opened
60 epochs a minute.

**Cause.** Placement, the numbering of domains and the renewal of epochs each asked only whether a node was up. Epochs therefore still required a copy in
the failed machine's rack. Above 1 GB the node's share was rounded away, so new epochs lacked that rack and were outdated at once.

**Fix.** `Node.CanTakeWork` excludes a node without a working disk, and all three use it. A hung disk counts as failed after 10 s, so it takes the same path.

**Not done.** Trusting a writer's report that a node is unreachable: one bad link would then put both copies in one rack.

**A hung disk.** Those 10 s were lag for every camera. A limit of 3 s in the store was tried first, but a store whose fsync takes 4 s then acknowledged 0 of 20 segments instead of all, so one stall of shared
storage would fail every disk. Control now compares the racks: if every node of one of two has a commit of 2.5 s and the other's are below 0.5 s, epochs accept any two machines for a minute. No write fails.
With a frozen file system and eight cameras, the highest lag was 4.3 s, against 12.6 s before, in one run each. A stall of 2.5 s costs each camera two epochs. Tests: `TestHungDiskOfTheOnlyMachineOfADomainIsBypassedWithinTheLagLimit`,
`TestOtherStallsKeepTheCopiesInTwoDomains`, `TestStalledCommitIsReportedWhileItRuns`. The former expected failure required that the store fails the disk, which is only one way to keep the lag.

**Cost.** Both copies are in one rack until the disk is replaced, as when that machine is down. Repair then adds a third.

**Test.** `TestFailedDiskOfTheOnlyMachineOfADomainStopsNoCamera`.

**Later finds of the second storage tester, a model.** A disk that other files had filled was not counted as failed; judging it by its capacity was not enough, so it now is once eviction has made no room for 10 s (`TestDiskIsOutOfSpaceWhileEvictionMakesNoRoom`). A disk that failed real writes but passed the small health probe
returned every second; each such relapse now doubles the delay of the probe, up to 5 minutes (`TestDiskThatPassesOnlyTheProbeStaysFailed`).
