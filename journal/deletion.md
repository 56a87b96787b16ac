# One authority for deletion

## Problem

Each record node deleted by its own clock, a cached retention and its quota, and called the result `expired`. On a running
installation, each of these lost unexpired video under a healthy status:

| cause | lost |
| --- | --- |
| Wall clocks 2 h ahead on 7 of 11 machines | all 118 recent segments |
| `--retention 30s` for 10 s, instead of `1h` | 2,577 of 4,791 segments |
| An old system image, with an old retention in its view | 713 segments |
| An added disk, which divided the quota again | 341 segments |
| A restore from a backup older than a hold | the held video |

## Options

| option | result |
| --- | --- |
| A guard for each cause on the node | The existing one ("no later than the newest video") fell to the first segment with the wrong time. A node cannot tell a typo from a decision. |
| An expiry time that may run 5% fast, taken whole from the newest copy of the state | Rejected in a model. A typo still deleted 72 minutes a day, expiry never caught up after an outage, and a restore erased holds. |
| Control commits an expiry time that counts only measured or confirmed time | Chosen. |

Control keeps the intervals of cluster time that no monotonic clock measured, and walks back one retention around them.

- **A running cluster does not step.** The model took the step and did not count it. That misdates video for good, since the clock
  never returns. Waiting for the admin costs a wrong time display after a suspend. A cold start has to take the wall clocks.
- **The clock is published after the first commit.** Otherwise a leader that dies between choosing a wall clock and committing the
  step leaves nodes that carry the new time, and its successor takes that for measured.
- **Any shortening needs a confirmation once an epoch exists.** Asking the nodes whether it would delete something today fails twice:
  reports are missing just after a restart, and 30 s applied to video of 20 s deletes it 10 s later.
- **A restore confirms the retention and the clock separately.** At first one confirmation did both. A cluster whose clock had
  started in the future would then have expired everything.

## Eviction

A live write may evict only when no member has space. The first design published each node's fullness through control. Flags are stale
for a second, never change during a control outage, and say nothing about a member that the writer cannot reach; each case stops
recording. Now a full node refuses the segment, and evicts if the writer offers the same one again 500 ms later. The repetition is the
proof, and needs no control. It adds up to about 0.7 s of lag for each evicted volume. The flag remains as a hint for placement.

### The order between nodes

In 2 of 25 runs of `TestFullDisks`, one node kept the oldest video while the two others evicted everything later. The model evicts on the
node with the oldest video, and the product had left that out: a writer repeated its offer to the member with the shortest backoff.
Each refusal doubled a member's backoff and each success reset it, so a member that fell behind got no more offers.

| option | result |
| --- | --- |
| No backoff after such a refusal | Not built. Nodes would evict by their share of the writes, not by age. |
| Control commits an eviction time for all full nodes | Not built. One small node would make the others delete video whose space no write needs. |
| A refusal carries the end of the node's oldest volume, and the writer repeats the offer by that | Chosen. It is the model's rule, within a nodeset. |

| in the replication simulation, with 3 to 6 full members | before | after |
| --- | --- | --- |
| most members with older video than an evicted volume | 5 of 6 | 1, which takes the other copy |
| longest wait for an acknowledgement | 0.82 s | 0.82 s |
| the same while the oldest member's disk is slow; fails every fsync | 0.97; 0.83 s | 1.31; 1.55 s |

That alone still failed 1 of 75 runs, with a single old segment left. Repair copies a segment whose other copy was just evicted, as long
as any node has space. Its repair volume then gets no more writes, stays open, and cannot be deleted. An eviction now closes the node's
open volumes with older video. With both changes 120 of 120 runs pass, eight at a time on 12 busy cores; 111 of them had such a volume.

Open: a full node that is in no current nodeset evicts nothing, and repair's copies during an eviction are wasted work.

## Loss

Repair runs only on nodes that still have a copy, so it cannot see the last one go. The leader instead unites the members' inventories.
Judging a removal by the expiry time of its moment would need a history of both. Instead the expiry time stands still until every
reported removal has been audited, so the committed value is never later than the right one. Only evictions carry their time, so that a
control outage raises no needless alarm. A loss must be found by two consecutive queries, because members answer at different moments.

## Restore

Record nodes keep their view on every data disk, and offer it to each new leader before they obey it. For users and tokens, a list of
deletions was the first idea. It misses demotions and password resets, and dropping every changed user can lock out the only admin.
Record nodes now keep an encrypted, authenticated copy of the latest state of each, with a key that only control nodes and backups have.

## Holds

A camera's etcd entry had all its holds, so the n-th hold rewrote n reasons: 6,000 holds of 1,000 characters took a control node from
70 MiB to 1.7 GiB. With an entry per hold, 1,000 holds on one camera write under 3 MB, and the peak for 6,000 on six cameras was 439 MiB.
The camera's entry keeps one hold
that covers all the others, so that the previous release deletes nothing held during an upgrade. Confirming through heartbeats took up
to 2 s a hold. A direct report after the fsync takes 8 to 23 ms on a memory file system.

Adding 18,000 holds, 64 at a time, then took 9 minutes. There were two causes:

- **Watches.** Each hold sent its whole camera to every watcher, twice. That was 38% of the leader's CPU and 56% of its allocations at
  50,000 holds with reasons of 100 bytes. Its peak was 601 MiB at 60,000, and under a cap of 1 GiB it exited before 100,000. A watch now omits
  the leading holds that it has sent, and the leader compares only the rest. The same 100,000 take 97 s, 2,000 at a time, and 284 MiB.
- **Confirmation.** A record node rewrites its whole record for each change, and then pauses ten times as long, up to 1 s, in both the encoder
  and the writer. So a confirmation takes 0.1 s without holds and 2.4 s at the limit, and concurrent holds share it. This is not flat. A log
  of changes on the data disks would make it so, at the price of a second format to recover; it was not built.

100,000 reasons of 1,000 characters would also, by arithmetic, exceed the 64 MiB of a watch or restore message, which are split by camera count.
So the reasons of a cluster are limited to 10 MB. A hold without a reason is accepted beyond that.

`BenchmarkLimits/holds` now reaches both limits under its cap, in one run on 10 cores beside other load. The peaks are 283 MiB on the control
node, 610 MiB after its restart, and 805 MiB on the gateway, which 100 concurrent audit lists cause. A restore at the limit was not run.

## The black-box tests against 62b128f

Run once, through a wrapper that drops `--rtsp-listen`, which that release lacks.

| result at 62b128f | tests |
| --- | --- |
| Fails at an assertion about its case | `TestDetectNodeIsRefusedEveryCall...`, `TestVideoSurvivesTheLossOfItsOwner...`, `TestFullDisksWithoutARetention...`, `TestWrongClocksAndMistypedRetention...`, `TestMissingMovedAndErasedDisks`, `TestVideoOutlivesEveryDisk...` |
| Hangs at its case | `TestClonedMachineIsRefused`, `TestNodeWithAFullDataDisk...` |
| Fails in its setup, on a later flag, route or log line, which proves nothing | `TestFullDisks`, `TestColdStartWithWrongClocks`, `TestDeletionFaults`, `TestRecoveryFaults`, `TestFixedFaults`, `TestMinimalCluster` |
| Passes | `TestHeldVideoIsRepairedAfterItsRetention...`, `TestSmallDiskQuota` |

## What the simulation found

`internal/role/control/simulation*_test.go` runs the real controller, placement, follower, store and repair planner on a fake clock.
It found these in code that passed its other tests:

| fault | cause |
| --- | --- |
| Held video deleted | A node merged only with a leader whose first revision was later than its record. Revisions are times, and a restored leader can start with its clock behind. Leaders are now compared by identity. |
| Held video stored but not findable | A restore skipped every epoch that opened before `ExpiredBefore`, as it always had. |
| A loss listed for a hold that ends in a camera's pause | Inventory runs span pauses. Nodes now report the stored part of each hold. |
| Long-expired video listed as lost after a restore | The new state's expiry time is zero. The lost one is kept for judging losses, and in the records, since a second restore forgot it. |

Removing the merge, the clock steps, the report of evictions or the confirmation of a shorter retention fails within six seeds. Ignoring
the pending state of holds failed in none of 100, because a node that is cut off gets no new expiry time either; a unit test covers it.

## Open

- While a member of an epoch is unreachable, a missing segment may be on it. If the segment expires first, no loss is listed.
- A needless alarm is possible for video of unknown age: behind an unconfirmed step, or before a camera's long pause once every node
  that expired it has lost its disk or evicted.
- There is no way back from a future clock that a cold start or an admin has chosen.

## A hold that is confirmed while a member is silent

Seed 1001 of 2,000 labelled lost held video as expired. `Hold.Stored` was first set only when every member had answered. One stayed silent
from the confirmation until both copies were lost, after the retention. Now the answers at hand set it, and a later audit can extend it in both
directions. It still waits if a silent member could have later video behind expired segments, since those would then count as lost.
All 2,000 seeds pass. They took 38 minutes by extrapolation in one process, and take 81 s with one process for each seed.
