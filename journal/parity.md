# Parity in place of the second copy

**State.** `internal/role/record/parity` has the decisions and their simulation. [Parity in the product](parity-integration.md) says how the roles use it, and what changed on the way.

**Problem.** Disks are the largest cost. Two copies take 2.03 raw bytes for each byte of video (measured on 12 record processes), and 6,000 cameras for 14 days take 96 record machines without named racks,
104 in twelve and 144 in three. Two machines that fail together share video in 48% of the pairs (computed), and then lose a camera's whole history.

## Options

Computed for 10+2 on 65 machines in twelve racks, per byte of video. In each, the acknowledgement stays two whole fsynced copies: coding at the write would make it wait for twelve machines.

| | two copies | transcode closed volumes | parity across volumes | **journal, then parity** |
| --- | --- | --- | --- | --- |
| raw bytes | 2.03 | 1.24 | 1.24 | 1.24 |
| disk writes | 2.03 | 3.24 | 2.24 | 2.24; 1.24 on the hard disks with an SSD journal |
| network | 2 | 3.1 | 3.1 | 2.12 |
| metadata | nodesets | a directory of 15,000 volumes a day | a directory of 1,500 stripes a day | manifests beside the rows; no write to control |
| coordinator | none | jobs | groups volumes | none |
| rebuild of a machine | 5.5 to 18 h | at least 20 h | at least 20 h | 45 h at 150 MB/s, 18 h at 400 |

The last wins because the node with the second copy already has the bytes, and because the holders of rows are nodeset members, whom readers, audits and decommissions already ask. It has the slowest rebuild.
Today's nodesets would give only 1.71 to 2.0 (simulated), since cameras rarely share their second and third members. Placement has to form groups.

## The core

`Pack` forms a stripe, `Assess` compares one with a round's inventories, and `Manifest` encodes and decodes any byte range. The package comment has the invariants. It works on runs of segments, so
`Assess` takes 44 µs for a stripe of 46 cameras and 13,800 segments: 0.7 s for the 16,000 rows of a full node. Rows are computed at 1.9 GB/s on one loaded core, including the checksums of 5 kB bodies.
A manifest takes 71 bytes a segment. It reuses the segment header's encoding; the index's would take 39, which saves 0.01% of the video.

**A rack that stays down.** Three racks hold 4+2 only while all three exist. Control declares `Survey.Required`: a failure domain, or machines only. The encoder does not guess it from who answers, since a partition
would then silently lower the tolerance. Repair aims at the required tolerance, falls back to machines when nodes or space are lacking, and reports which it has. A journal copy is dropped only at the
required one. When too few machines are left for every shard, the stripe stops excusing the second copy, and its video returns to two copies.

## The simulation

Nodes, writers, successors and control are coroutines that interleave at every message, on 6 machines, 9 in three racks and 12 in six. The faults are crashes, pauses, stalls inside a task, partitions,
lost messages, control outages, erased and permanently lost machines and racks, lost disks, latent corruption and full disks. Holds, decommissions and takeovers beside a writer that is still alive run concurrently.

The oracle calls no function of the package. Each segment has a claim: two copies from its acknowledgement, the declared tolerance from the drop, and what the reports state from each healthy status.
After every fault, and each second in which something was deleted, it tries every further failure that the claim covers. A run must also end healthy, with empty journals and everything unheld reclaimed.

**3,000 seeds pass,** with 869,000 acknowledged segments, 447,000 dropped copies (54,000 for machines only), 15,000 data losses, 28,000 takeovers and 3,200 writes that a full disk refused.
All 22 mutations are caught, 13 of them within 10 seeds and the slowest after about 1,500. They change the I/O around the package or falsify its inputs, so the package has no switch for them.

**Faults of the protocol that it found,** each now a mutation:

1. The reclaim audit took a withdrawn stripe for a lost one, and deleted the rows of held video. A node withdraws a stripe while members are merely silent.
2. My fix counted every stripe as possibly recoverable. Held video in one that was lost for good then stopped the reclaim time forever, which would fill every disk. Hence `IsUnrecoverable`, which needs
   each member's answer or an admin's word that it is dead.
3. A round stalled between its verdict and its drop. A decommission meanwhile made the stripe unplaceable, and a later round on the same node counted the journal copy as the second one. Rounds must not overlap.
4. A rebuilt held segment arrived at a node that had already reported nothing pending. The status was healthy with two of three copies. Receiving a copy now voids that report.

**Faults of the oracle.** It took the lowest of two row holders' claims, although each is true by itself. It renewed the claim of a segment that was acknowledged after the reports. And three mutations
first counted as caught by a check that also failed without them, so each catching seed now runs again unmutated.

**Not modelled:** volumes, the keyframe distance, several groups at a time, changes of retention, restores of control, mixed versions, provisional seals (the successor just waits) and the gateway's reads.
The fence is the simulation's own, not `videolog/protocol`'s. An eviction counts as a data loss on its machine.

## Forming groups

An experiment ran the real `Pack` on one window, with one seed. Cameras vary by 25%, a tenth of them send four times as much, and each has a given data node, as with a local first copy. A camera takes the next group
in turn, or the one with the least `total + k × bytes from its machine + k/2 × bytes from its rack`. Entries are raw bytes for each byte of video, and the fullest node's excess over the mean.

| machines, racks, cameras, code | groups | in turn | by least bytes |
| --- | --- | --- | --- |
| 65, 12, 6,000, 10+2 | 130 | 1.242, 11% | 1.236, 6% |
| the same | **65** | 1.224, 5% | **1.217, 2%** |
| 75, 6, 6,000, 10+2 | 75 | 1.344, 7% | 1.221, 3% |
| 111, 3, 6,000, 4+2 | 111 | 1.664, 12% | 1.511, 3% |
| 14, none, 560, 10+2 | 14 | 1.394, 9% | 1.274, 3% |
| 14, none, 60, 10+2 | 2 | 1.310, 90% | 1.331, 88% |
| the same | 7 | 1.580, 44% | 1.407, 42% |
| 6, none, 240, 3+2 | 3 | 1.687, 8% | 1.749, 15% |

One group for each machine beats two. Small clusters are the hard case: a machine serves one column, so twelve equal machines fill ten columns badly, and few cameras cannot fill several groups. Reaching 1.3 on
14 machines with few cameras probably needs groups of exactly ten data machines that rotate over time, without the local first copy. That was not tried.
