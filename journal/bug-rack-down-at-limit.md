# A rack that stays down near the admission limit still causes evictions

The storage tester, a model, found it. It is open as `rack-down-at-limit`.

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

**Left to try.** Reserve space for each failure domain, and count padding and the expiry lag at admission, which `padding-exceeds-margin` needs too.

**Test.** `TestLowBitrateCamerasAtTheLimitFitWhileARackStaysDown` is expected to fail. It models only the lag and the padding, with a retention of an hour, at which they exceed the margin without repair.
