# A small third record machine expired video that the disks held

The operator tester, a model, found it.

**Symptom.** Two record machines of 150 MB had no retention. After one of 40 MB joined, 105 of 144 segments counted as expired. `decommission` then did not copy them, and they vanished without a loss.

**Cause.** Without a retention, the expiry time follows from admission's limit. That has no reserve with two machines, and omits the largest of three, so it fell from two large disks to twice the small one.

**Fix.** The limit for expiry is at least what the two largest machines would keep alone. Admission is unchanged. In one run of the tester's script, all 144 segments remained.

**Cost.** Where the two largest machines dwarf the rest, more video is unexpired than repair can copy after one of them fails, and the status says `repair_failing`.

**Test.** `TestSmallThirdMachineExpiresNothingInAClusterWithoutARetention`.
`TestMissingDiskExpiresNothingInAClusterWithoutARetention` expected this expiry from two large machines and a small one. It now has four machines, where its two assertions still depend on the failed disk.

**A second rack** had the same effect: 2 GB in a new rack cut the limit of 20 GB to 4 GB. The limit is now the highest of the whole cluster and of each failure domain alone, so no added machine lowers it
(`TestOnlyASecondDomainLowersTheDiskSpaceLimit`, `TestSmallSecondRackExpiresNothingInAClusterWithoutARetention`). On real processes, the loss after a small second rack and two replacements fell from 105 to 3 of 144 segments.

**Third copies** caused those 3: repair copies old video to the new rack, and that counted as used space. Record nodes do not report which copies are third ones, and a report from repair's next round would come after the expiry time has moved.
Control now bounds two copies of the video from the usage alone: they take at least what a domain has, and twice what is outside it. Nothing expires while both fit that domain's own limit. The rule applies only to a domain
with more than half of the video, so balanced racks keep their reserve. In one real run each, a rack of 40 MB lost 3 segments before, and one of 150 MB left 35 with one copy; afterwards all 144 had two copies in both.

Its cost: where some video has both copies in that domain and some has one, the bound is too low, and more stays unexpired, up to what the domain would keep alone. Third copies after a rack's outage still count, as they take space in balanced racks.

The tests are `TestThirdCopiesInANewRackExpireNothing` and `TestEqualRacksWithoutARetentionKeepAMachineInReserve`. The new video of `TestSmallSecondRackExpiresNothingInAClusterWithoutARetention` had a copy only in the new rack,
which is what a third copy looks like. It now has its other copy in the first rack, with the same assertion.

**Still open** as `small-rack-expires-video`: a new rack that is too small for one copy of the stored video. Keeping the first rack's limit for it was the attempt above, and it broke the placement in two racks
(see `bugs/unequal-racks-keep-too-much.md`). The expiry time is one instant for the cluster, so the small rack gets space for new video only once everything older than its contents has expired.
`TestThirdCopiesThatFillASmallRackExpireNothing` is expected to fail.
