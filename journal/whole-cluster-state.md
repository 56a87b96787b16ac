# What gateways and the event group carry of the whole cluster

`controlload` now has 14 days of epochs, full inventories, a disk's failure and any number of gateways. Figures are from one run each, on 16 CPUs of a shared host, with 24,000 cameras unless stated.

| cost | before | now | how |
| --- | --- | --- | --- |
| A gateway's view at 50 epochs a camera | 318 to 379 MiB | 97 to 137 MiB | Old epochs are packed into under 48 bytes each, and expanded for one camera at a time |
| A gateway's poll of all cameras: coverage; unrecorded ones | 211; 80 ms | 50; 25 ms | Capture nodes send summaries, at most 400 calls a second |
| Backgrounds and positions at each member of the event group | 96 Mbit/s, calculated | None after a camera's first epoch | Three members of the camera's nodeset hold them |
| The status for 40 gateways | 72 Mbit/s in a real run of 6,000 cameras | 0.7 MB/s | One compressed answer for all polls; above 12 gateways, followers serve their watches |
| Admission | 66 s for 6,000 in a real run | 5.0 s emulated | Calls of 1,000 cameras that do not wait for the view |
| The audit after an election | Three passes, 3.4 cores | One, of at most 250,000 epochs a second | A changed node is asked only about its own epochs, until a loss is suspected |
| First snapshots of all record nodes at 50 epochs | 30 s of CPU | **31 to 33 s** | Below |

**Backgrounds.** The objection to nodesets was that a successor cannot tell which epoch has the newest copy. It asks the holders of the last four, waits for one of each, and takes the latest time of copying.

**First snapshots** did not improve. I blamed finding each node's cameras, and indexed them. The profile then showed the projection: 4 million pairs of a node and a camera, each a scan of 50 nodesets.
It is 50 ms for each node, only without a persisted view, and has a quarter of a control node's cores. An index by epoch would cost more memory than the epochs.

**Wrong turns.** zstd's encoder has a channel that breaks the virtual clock, so the status uses s2. Pacing the audit by sleeping stalled the simulations, so the limit is in the fetcher.

## A machine that fails with the leader

The new leader started every timeout afresh. But capture nodes retry at the followers during an election, so the winner knows who was silent, and gives those only 0.5 s.
`TestPartitionsOfTheLeaderMoveNoCamera` then found the hole: a node that the deposed leader still answers makes no attempt either. The new leader now calls each silent node first.

| the leader and a machine fail (target 2.5 s) | before | now |
| --- | --- | --- |
| 600 machines | not measured | 2.18 |
| 600 machines, 50 epochs | 2.74 | 2.79 |
| 1,250 machines | 2.62 | 2.73, 2.94 |
| 1,250 machines, 50 epochs | not measured | 2.28 |

So the rig shows no gain. The election alone takes 1.4 to 2.2 s there and varies by more than the change saves. Meeting the target needs a shorter election timeout.

Loading the state after an election no longer sums the cameras' load, which the replica keeps. It takes 91 to 183 ms at 600 machines (limit 100), most of it for the planner's index, which misses the cache once or twice for each camera.

**Registration** of 1,250 machines had 2, 8, 32 and 141 false failures in four runs, in which the emulators were 0.5 to 1.0 s late. TLS handshakes were 46% of the leader's CPU then.
One admission of 1.2 million epochs had 281, with emulators 0.86 s late. I could not separate the rig's lateness from the leader's.

## Coded placement

Parity took the opening of 100 epochs at 600 machines from 33 to 170 ms, and a scan to 500 ms, because each placement checked and sorted all 333 groups. They now stay in order between placements:
76 ms, and 127 ms for a scan, whose proposals I then halved.

## Left as it is

Without a retention, full disks have no space for a second copy of a leaving node's oldest video. The status names the time before which video may have one copy. Restoring that copy would evict newer video.
