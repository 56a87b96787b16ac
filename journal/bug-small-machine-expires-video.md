# A small third record machine expired video that the disks held

The operator tester, a model, found it.

**Symptom.** Two record machines of 150 MB had no retention. After one of 40 MB joined, 105 of 144 segments counted as expired. `decommission` then did not copy them, and they vanished without a loss.

**Cause.** Without a retention, the expiry time follows from admission's limit. That has no reserve with two machines, and omits the largest of three, so it fell from two large disks to twice the small one.

**Fix.** The limit for expiry is at least what the two largest machines would keep alone. Admission is unchanged. In one run of the tester's script, all 144 segments remained.

**Cost.** Where the two largest machines dwarf the rest, more video is unexpired than repair can copy after one of them fails, and the status says `repair_failing`.

**Test.** `TestSmallThirdMachineExpiresNothingInAClusterWithoutARetention`.
`TestMissingDiskExpiresNothingInAClusterWithoutARetention` expected this expiry from two large machines and a small one. It now has four machines, where its two assertions still depend on the failed disk.

**A second rack** had the same effect: 2 GB in a new rack cut the limit of 20 GB to 4 GB. The limit is now the highest of the whole cluster and of each failure domain alone, so no added machine lowers it
(`TestAddedMachineNeverLowersTheDiskSpaceLimit`, `TestSmallSecondRackExpiresNothingInAClusterWithoutARetention`). It was not run on real processes. Still open, and not attempted: repair's third copies in the new rack count as used space
and can expire the oldest video. `TestThirdCopiesInANewRackExpireNothing` is that expected failure.
