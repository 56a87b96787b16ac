# A rack that stays down near the admission limit caused evictions

The storage tester, a model, found it.

**Symptom.** Nine record nodes of 127.5 MB in three racks, a retention of 100 s, and 50 cameras of 0.5 Mbit/s that reserve 625 of 636 MB. About a minute after one rack was killed, the others evicted their oldest video.
The losses were withdrawn when the rack returned. With 45 cameras there were none.

**Trace.** The six remaining nodes evict above 717 MB. Once all repaired copies had expired they used 680 MB, so recording alone fits, but leaves little. Repair then takes more than that remainder:

| cause | size in this run | on a large cluster (computed, not measured) |
| --- | --- | --- |
| Video stays until the next commit of the expiry time. | 17 MB less with commits every second | up to 3% for a retention below 5 hours, 0.05% for 14 days |
| Commits are padded to 4 kB. | about 25 MB, by subtraction | below 1% at 4 Mbit/s |
| Open and partly expired volumes | about 24 MB, computed | below 1% on disks of several TB |
| A repair volume mixes ages, and stays until its newest segment expires. | the oldest video did not advance for 45 s | remains, but the projection counts it |
| Space is reserved for the cluster, but each of two racks takes one copy of everything. | one rack was full while the other had 14 MB free | remains |
| The reservation followed the received rate of the last second, and repair keeps what it takes in a dip. | not measured | remains |

So most of the overhead comes from the small scale, but not all.

**Fixed part.** The reservation uses the highest received rate of the last minute. Cost: after the rate falls, repair gets the space up to a minute later. Test: `TestDipOfTheReceivedRateReleasesNoReservedSpace`.

**Failed attempts,** one run each, against 69 listed losses without them. Both included the fixed part.

1. Committing the expiry time 128 times per retention, and reserving the remaining lag: 70 losses, about 20 s later.
2. Also reserving a block per camera and second, with 2% instead of 3% for imbalance: 37 losses. The deletion simulation then no longer detected a missing report of evictions.

**Fix.** Five parts, all in what is counted:

1. Admission reserves 5 KiB for each segment, at the shortest `--segment-duration` that a capture node declares, and the delay of expiry. The projection uses the same model.
2. Holds leave a failure domain in reserve, as cameras do. An overcommitted cluster still gets a machine's limit, and at least 2%.
3. Repair's reservation is the largest of three projections: the cluster with two copies, the nodes outside a domain with one, and each node with its share. It includes the volumes that a node's capacity leaves out.
4. Space that expires between two projections is not spare. The projection had already counted on it, and repair took a step of 3% at each commit of the expiry time. The destination also counts what it accepts.
5. Repaired copies go to one volume for each sixteenth of the retention.

**Runs** with 45 cameras at 99.7% of the limit, one each. With parts 1 and 2, and part 3 without the nodes' shares, no video was lost, but one retention after the failure a node raised its alarm for evicting.
With parts 1 to 4 none evicted, but repair copied almost nothing, because each copy extended the life of a volume of mixed ages. That led to part 5.

**Cost.** At 4 Mbit/s and 14 days a cluster admits 1% fewer cameras, and at 0.5 Mbit/s and 100 s 11% fewer. A repair batch takes one fsync for each age class, concurrently. Near the limit, more video keeps one copy.
Holds are estimated with segments of 1 s.

**Tests.** `TestLowBitrateCamerasAtTheLimitFitWhileARackStaysDown`, `TestAdmissionCountsThePaddingOfShortSegments`, `TestAdmittedHoldsFitWhileARackStaysDown`, `TestRepairLeavesEachOfTwoRacksTheSpaceForOneCopy`,
`TestRepairLeavesEachNodeTheSpaceForItsShare`, `TestRepairLeavesTheSpaceOfPreallocatedVolumes`, `TestSpaceThatExpiresBetweenProjectionsIsNotSpare`, `TestSpaceThatExpiresDuringAJobIsNotSpare`,
`TestRepairedCopiesOfMixedAgesFreeTheirSpaceAsTheyExpire`. Tests with literal reservations were recomputed. The deletion simulation declares half its former bitrate, which reserves the same bytes a second. It then showed a missing
report of evictions in only 8 of 150 runs, until it got [a bitrate burst](deletion-simulation-sensitivity.md).

**Measured overhead.** Bytes of volume and index files for each of a segment's two copies, above the declared bitrate, on real processes with segments of 1 s. One run of about 17 s each, so the files' own headers and any surplus copy count too.

| cameras | record nodes | overhead |
| --- | --- | --- |
| 4 at 0.05 Mbit/s | 3 | 2.0 kB |
| 57 at 0.5 Mbit/s | 6 | 2.7 kB |
| 18 at 1 Mbit/s | 10 | 7.2 kB |

It is highest where few cameras share a node's commits, and admission does not know how many will. So 5 KiB does not overstate the upper bound, and it stays; the last row exceeds it by 1.7% of the video, within admission's
margin of 5%. The delay of expiry is the sum of its configured steps, and was not measured.

**Adapted reproductions.** Admission now refuses the load of five testers' scripts, so they run as copies:

| script | change | why it is as strict |
| --- | --- | --- |
| `rack_failure_evicts` | as many of its 60 cameras as the reported limit admits | It fills the limit, and an alarm fails it too. |
| `expansion_evicts_unexpired` | as many of its 57 cameras as the reported limit admits | `050efbe` gets the original load. A first copy with a fixed 52 cameras passed there, and was replaced. |
| `surplus_copies_evict` | 17 cameras instead of 18 | It still fails on `050efbe`. |
| `restore_reverts_cameras`, `one_fast_clock_stops_alerts` | a disk quota of 400 MB instead of 200 MB | Neither depends on disk space. |
