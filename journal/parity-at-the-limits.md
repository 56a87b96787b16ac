# Parity at the limits of space, disks and memory

**Problem.** Admission counts on parity, so whatever leaves video with two copies for long fills the disks, and full disks evict. [The first version](parity-integration.md) had run only on equal machines, with
short windows, ample space and at most 18 nodes. I looked for each way in which that could hide a fallback.

## Four ways to two copies

| cause | how I knew | change | result |
| --- | --- | --- | --- |
| Uneven machines or racks | The real placement and `Pack` on 15 shapes. Racks of 20, 20, 2, 2, 2 and 2 stored up to 1.92 bytes a byte, and admission reserved 1.28. Four large machines among 14: 1.48 against 1.27. | The video must fit in what remains without the two largest machines, or the largest domain. | No shape exceeds its reservation by 1% of the disks. Six racks need 75 machines instead of 74, and four 99 instead of 98. |
| An encoder on hard disks | The real manifests of a 256 s window, with 8 ms seeks: 70 to 82% of one disk, three times a sequential read. Beside a rebuild, 64 s of video took 94 s. | The journal moves to the next disk every 4 s, and encoding has its own share of each. | 128 s of video take 36 to 44 s beside a rebuild, 25 playbacks and 150 feeds. |
| A slow encoder or partner | Read in the code: writers avoid it, and control renewed epochs only for a node that was down. | A camera leaves a group that its writer has avoided for a minute, and stays away for 32. | On real processes every camera was coded again 81 s after its encoder's fsync rose to 2 s. |
| A failing rack | The controller on a virtual clock, 148 machines: the takeovers formed 93 groups of about one camera, which cannot be coded. | Failing groups do not count toward the number of groups. | 14 new groups of at least 31 cameras |

- For uneven machines I first optimized the length of a shard, and gave the large machines' surplus two copies. It matched 14 shapes and was 4% too optimistic for the next, because rows use up the small machines.
- I had believed that slices of 16 s made the encoder read sequentially. Columns of equal bytes drift apart in time, so most segments cost a seek. Slices of 2 s gave 62% of a disk, and passes of 64 MiB 55%.
  The old test hid it twice: its window was 16 s, and its new disks had such small volumes that the journal was spread by accident. With that accident, the share alone cut 37 s to 11 for 48 s of video.

Still uncoded: up to a minute of a group's video after its encoder or partner fails, and its video while only those two cannot reach each other.

## Repair at 98% of the admission limit

On 14 machines an erased one of 110 MB cost 349 MB of transfers, and itself stayed half empty.

1. Control offers an empty node only the space that recording will never need, a tenth. More follows as it receives old video, which expires in time. But `Assess` deducted each stripe's transfers, so the later stripes
   saw a full node and chose other plans. Each stripe is now planned as if it were the first, and the round defers what does not fit.
2. A stripe on 14 machines uses all of them, because twelve share ten columns. Without a free one, the planner consolidated every shard in order, and the lost one took a machine that a later one needed: 2.74 times
   the lost bytes (modelled). It now frees the machine with the smallest share of a column: 1.41. The bound is 1.5.

`BenchmarkFailureAtAdmissionLimit`, 150 cameras, a retention of 128 s, one run each on a busy host. Nothing was evicted. The time ends when under 1 MB is pending, and includes the repair delay of 15 s for nodes that stay down.

| erased | returns empty | stays down |
| --- | --- | --- |
| An encoder among 14 machines | 16 s | 49 s |
| A rack of four among 24, with both rows of a group | 17 s | 72 s |

With disks this small, several senders plan against the same spare megabytes, and the destination refuses most of what they decode: up to ten times the lost bytes were sent. That is bounded by a round's traffic, so I left it.

## Memory of a rebuild

A batch of 4 MiB held every shard twice, as fetched and as an assembled column: 90 MB, three times. Reads served to other nodes, received shards and requested rows had a limit only for each peer.

The code is linear, so a decode now adds each segment to two sums as it arrives, and solves for what is missing at the end. It need not know beforehand which shards will answer, so repair reads ten instead of eleven, and the
eleventh after 1 s. A decode reserves all its memory at once. One window shared by all decodes was my first design; reads from a silent node could have filled it.

| record nodes' largest growth in `parity.yaml` without analysis, MiB | |
| --- | --- |
| Before | 357 (424 with analysis) |
| Two batches at a time | 102 |
| Three, which 600 MB/s from hard disks needs | 110 |
| Encoder passes of 8 MiB instead of 16, and journal reads of 2 MiB instead of 8; other changes to the buffer pool came in between | 80 |

Sending shards outside TLS [crashed a node](bugs/shard-sent-to-itself.md) that was its own destination. Only the run with a rack down showed it.

## CPU

Parity had cost record nodes 14 to 22%. In a profile of 1.2 GB, the checksum of the journal's cold bytes took 0.29 s, the arithmetic 0.29, rows under TLS 0.28, and page faults in a row buffer that the pool dropped between windows 0.22.
The encoder now keeps that buffer, rows of ciphertext bypass TLS, and checksums preload their bytes. I measured them only together: 14.3, 12.4 and 12.7% on eight CPUs of their own, and 8 to 10% on busy ones. That is about 1 s a GB.

The benchmark's nodes are nearly idle, so a busy node's share is larger. The rest is one more read of each byte from memory and two updates of the rows, which only computing them at the segment's arrival would save.

## 148 and 592 machines

148 converged processes with 3,000 small cameras saturated 16 CPUs, so that run says nothing about the promises. They stored 1.223 bytes a coded byte, and rebuilt the 72 MB of a rack without waste. Control used 0.3 cores meanwhile.
An encoder asks most nodes in each round, and gRPC kept dialing the dead ones, so inventories are now calls at ticks. With 1,200 cameras a second run was valid and kept P1 to P5: the rack was rebuilt 34 s after its erasure, and no process grew by more than 81 MiB.
On a virtual clock the groups of 6,000 cameras settle within 20 s, and those of 24,000 on 592 machines within
two minutes, at 20 epochs a second.

## Power losses

The `power_loss` fault tears writes to open files, at a random time. `vfs.Volatile` also undoes unsynced names and closed files, before a chosen operation. `BenchmarkPowerLossAtEachStep` uses it on an encoder, its partner and
the destination of a rebuild, and kills another machine after each loss. It found nothing that the in-memory test had missed.
