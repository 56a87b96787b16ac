# Repair time against loss on a double failure

**Problem.** With two copies, losing a node leaves 91 TB on single disks. Spreading pairs over more partners shortens
repair, but makes more second failures fatal.

## Model

This is arithmetic, not measurement. A partner that shares `w` bytes per second with the lost node holds `w × 14 days`. It
copies the newest at rate `r` while the oldest expires at `w`, so it finishes after `14 days × w / (r + w)`. I assume that
a node loses all its data at 2% a year, independently of the others, and that partners have equal shares.

| partners | rate | repair time | chance of loss per node lost | mean loss if it happens | two given nodes share video |
| --- | --- | --- | --- | --- | --- |
| 1 (fixed pairs) | 150 MB/s | 4.7 days | 0.026% | 45 TB | 1% |
| 14 | 50 MB/s | 33 h | 0.104% | 3.2 TB | 18% |
| **14** | **150 MB/s** | 12 h | 0.037% | 3.2 TB | 18% |
| 14 | 500 MB/s | 3.6 h | 0.011% | 3.2 TB | 18% |
| 79 (random pairs) | 150 MB/s | 2.1 h | 0.038% | 0.6 TB | 100% |

More partners do not lower the chance of a loss: the exposure is shorter, on proportionally more nodes. They make each loss
smaller, and a simultaneous double failure more likely to lose something. Only the rate lowers the chance.

**Wrong guess.** The first default was 50 MB/s, from assuming 79 partners and 6 hours. Running the real placement for
6,000 equal cameras, 27 capture and 80 record nodes gave 8 to 17 partners (median 14), because each capture node writes to
a bounded subset. Shares are uneven too: a node's largest partner has 24 to 65 of its 150 feeds (median 36). That partner
needs 3.7 days at 50 MB/s and 1.5 days at 150 MB/s; the worst needs 5.5 and 2.5. The default is now 12% of the declared
network, and receivers are limited too, because their link also carries live video. Placement that balanced pairs as well
as nodes would bring 1.5 days down to 12 hours. It was built later: see [repair-destinations.md](repair-destinations.md).

## Measured

`BenchmarkRepairUnderLoad`: 300 uneven cameras, 8 record processes on one disk, one killed, load average about 32, one run per rate. After
repair a second node is killed and the two nodes' segments are verified. Times come from the status, in steps of 1 s, and
the backlog is small, so these runs show the effect on lag and not a sustained rate.

| `--repair-rate` | copied | time | worst lag before | during |
| --- | --- | --- | --- | --- |
| 50 MB | 821 MB | 7 s | 1,285 ms | 1,306 ms |
| 150 MB | 804 MB | 3 s | 1,283 ms | 1,330 ms |
| 1,000 MB | 816 MB | 2 s | 1,253 ms | 1,280 ms |

## Other choices

- **The holder pushes.** A single-copy segment has exactly one holder, so no coordinator is needed and the nodes' backlogs
  add up. Refilling a replacement node instead would take 4.7 days through its one link.
- **A 15 s delay.** A five-minute reboot causes at most 0.6 TB of needless copies, under 0.01% of the cluster.
- **Newest first**, because the oldest video expires by itself before repair reaches it.
- **Separate volumes for repaired video.** In a live volume, 13-day-old video would stay for 27 days.
- **A bug that a test found.** A decommissioning node looked only at the ranges that it had to send. When its partner was
  the sender, it left the nodeset while that partner had the only other copy.

## Hard disks

**Problem.** With 8 ms seeks and 200 MB/s, repair reached 43 MB/s. It read one segment for each seek, ran four jobs, and took the newest video first, which a node has written to one or two disks. A destination
sent all copies of a camera to one disk. Each job and each round's inventory query also opened a TLS connection: 992 handshakes in a round of 32 nodes.

**Wrong guess.** That reading whole volumes would be the cure. At full size a lost machine shares 2% of a partner's feeds, so a sequential read delivers 4 MB/s where seeks deliver 48. The speed has to come from
using every disk. Joining reads helps only small clusters, and parity's encoder.

**Decision.** A round hands all its ranges to one sweep. Each disk reads its volumes in file order, joins segments up to 2 MiB apart and reads ahead. There is one stream for each destination, which gives each block
of 256 segments to an idle disk. Inventory connections stay open; a node then keeps one for each partner.

`BenchmarkRepairOnHardDisks`: four record processes, 80 cameras of 4 Mbit/s, one node killed, 810 MB to copy. The status has steps of 1 s. The first two rows alternated, and the third ran later.

| | one disk a node | six disks | worst lag |
| --- | --- | --- | --- |
| before | 25, 25, 26 s | 5, 5, 5 s | 1,443 ms |
| sweep, joining gaps up to 1 MiB | 25, 25, 25 s | 2, 2, 2 s | 1,434 ms |
| **up to 2 MiB** | 19, 18, 18 s | 3, 2, 2 s | 1,546 ms |

The single disk is 90% busy with live commits, so each read waits for one, and a seek costs more than the 1 MiB that the scheduler charges. An idle disk delivers 187 MB/s if every feed is needed, and 86 for every second
feed. With twelve disks, 150 feeds, 25 playbacks and a tenth of the feeds lost, a store sends and receives 190 to 210 MB/s; the slowest commit takes 246 ms, and the slowest playback read 89 ms.

**Also fixed.** An open volume could extend only one extent of an epoch. Concurrent jobs of one camera interleaved, so every repaired segment became an extent in memory.

**Not changed.** The default limit of 150 MB/s now decides. Parity needs 400.
