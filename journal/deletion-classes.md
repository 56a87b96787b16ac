# Volumes of one deletion class

**Problem.** A volume mixed all cameras and is deleted whole. To keep a camera above its bitrate from costing the others their video, a nearly full disk rewrote its volumes without the excess, and
asked every other record node for its usage to prove what was excess (399 lines). Live writes go first, so on a busy disk the rewriting fell behind and whole volumes were evicted
(`within-contract-fills-disks`). A retention for each camera, and parity, would both have needed more rewriting.

**Decision.** The record node classifies a segment when it commits it: by its camera's own retention, by a budget tier and, for repair, by age. Each class has its own volumes, which are
fsynced in parallel. Eviction is then an order of whole volumes, and reads nothing: `TestCameraAboveItsBitrateCostsOtherCamerasNoVideoOnABusyDisk` asserts zero bytes read.

## Who decides that a segment is over budget

Two earlier regressions are the test of any design. Camera A sends 1.75 times its rate for half of the retention and its quiet half is on other nodes: it is within its budget. Camera B sends
twice its rate, and half of its video is on other nodes: it is not. One node sees nearly the same of both. The options were compared by reasoning, and only the last was built.

| option | A | B | other cost |
| --- | --- | --- | --- |
| The capture node marks the header, by a token bucket | loses video to B | marked | The bucket is lost at each move. With 1.4 moves a day and a bucket of half a day, B is never marked. |
| The capture node, with a sliding window that travels with the writes | safe | marked | A successor reads the log's tail only if it may overlap, so the state often does not arrive. A new header version. |
| Control sums the record nodes' usage | safe | marked late | The exchange of usage under another name, and no marking without control |
| The record node, against the whole budget | safe | never marked | Steady cameras lose video to B |
| The record node, against the time that it has stored | loses video to B | marked | |
| **The record node, with both tests as two tiers** | safe from any camera that exceeds its budget on one node | marked | No message, no stored account and no header change |

What remains: if A and B meet on a full node, both lose video from the middle tier. That is only video that was above its own camera's bitrate by more than the allowance, 10.5 hours at 14 days.
An over-rate camera also loses recent periods instead of its oldest video. At twice its rate for 300 s with a retention of 100 s, it kept 67 of the last 100 segments; 32 of the newest 42 were gone.

The account counts bytes as seconds of the bitrate declared at their arrival. That replaced the dating of each rate change. It starts empty at a restart, which forgives at most one allowance of reserved video.

## Where the tier is stored

Bits of the volume ID would need no format, but a rollback before the cluster version rises would continue the counter from a marked ID. The tier is a trailing field of the index header and a new kind of
catalog frame. The previous release ignores the first, and skips the second and reads the index instead. A volume that was open at a power loss and has no checkpoint counts as reserved.

## Changing a retention

A volume does not store its retention. It is derived from the cameras of its extents, so a lengthening protects stored video at once. One lengthened camera would then keep the space of 150 others,
so a volume of which half has expired is compacted. That is the only rewriting besides holds, and happens once after a change.

**Wrong guesses.**

- The expiry time covered the volumes below the oldest open one's counter. With two classes, a volume that may stay open for 10 minutes blocked a retention of 20 s. Each volume now notes
  that it was closed when a policy arrived; the counter remains for restarts.
- Compaction first compared a volume's start with its camera's expiry time. After a lengthening that time stands still, so the oldest volumes never qualified. It now uses the remaining lifetime.
- The first version routed cameras to disks by rate alone. Nine retentions then cost each commit nine fsyncs, and on twelve modelled hard disks the slowest commit took 1,038 ms. A camera now
  goes to a disk that already writes its retention, or to an idle one: 92 ms, and 233 to 354 ms on six disks.

## On real processes

Six record nodes at 97% of the `disk_space` limit and a retention of 60 s. 25 of 37 cameras sent 1.9 times their rate for 150 s, with and without three drains; one run each. The twelve steady cameras lost nothing,
as with the previous release, whose rewriting kept up on these memory disks. At the end the over-rate cameras had a median of 40 of their last 55 segments, against 51 before; with drains, 56 against 50. Each node evicts
its own tiers, so more of that video has one copy: 17 and 58 MB against 10 and 14.

## Changing a bitrate

The tests of the rewriting had covered a power loss during an eviction, and rate changes that a node sees late or never. Writing them again for tiers gave these results, with a retention of 100 s and a tripled rate:

- A power loss before each I/O operation of an eviction, including the copying of a held segment, loses only evicted video, and the watermark explains it.
- A raise left the old charges in the account, so video within the new rate stayed in a higher tier until half of the allowance was restored: 3 segments here, and by calculation about 5 hours at 14 days.
  A raise now empties the account, which forgives one allowance, as a restart does.
- A node that knows that it is cut off keeps reserved video reserved, also if the rate is lowered again before it reconnects.
- Left open then, as `tier-by-rate-at-arrival`: a raise that reaches a connected node 9 s late leaves 5 segments in the burst tier (4 s: none), and 12 of 20 segments that arrive after a lowering are not reserved.
  The node knows neither when a rate began nor the earlier rates.

## Restoring two guarantees

The tiers lost video that the rewriting had kept. Camera A, within its budget, lost its busy period beside camera B. And an over-rate camera kept 67 scattered segments of its last 100 instead of its newest 50.

| problem | options | chosen |
| --- | --- | --- |
| A and B look alike on one node | A volume for each suspect camera: a fleet that is declared too low would cost a seek for each segment. Rewriting burst volumes: falls behind on a busy disk again. Control's sum. | Control's full audit already has every epoch's runs, and now also the mean segment size. It sets `Camera.IsOverBudget`. A burst volume is evicted early only when all its cameras are over budget. |
| The newest video | Excess volumes had only the surplus, so the reserved share could not be evicted. | During a shortage all video of a camera that is over budget goes to excess volumes, oldest out first. The test has bb87e2b's assertion again. |
| The rate at arrival | The rate in each header: a new header version, and a writer that is cut off is as wrong as a record node. | Control keeps eight former rates. Video counts at the highest rate since its capture, and a raise that arrives late makes the volumes of that time reserved. |

- I first sent all video of an over-budget camera to excess volumes, whatever the space. With parity that is ruinous: a fleet at 1.1 times its rate would go from 1.4 to 2.2 bytes a byte and so cause the
  shortage. Only the surplus goes there while space lasts.
- Then I sent nothing there without a shortage, and a restart forgot the offender, because the account is in memory. The surplus of an over-budget camera is excess in any case.
- Offenders in shared volumes would all keep the same time, so one at 3 times its rate would take the budget of one at 1.25. Volumes are separated by overrun, and ranked by age times overrun.
- Relabelling a volume changed only the catalog, which is appended without a sync. A test's power loss undid it, so the catalog is now replaced.

**What remains.** For one retention after a camera exceeds its budget, its older reserved video stays while newer excess can go. Excess has two copies, so beside coded video a camera at twice its rate keeps about a third
of the retention. If a live write finds no space and no excess, burst volumes still go before reserved ones.
