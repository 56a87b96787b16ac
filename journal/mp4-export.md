# MP4 export

A progressive MP4 needs its sample table or its total size first, so it takes two passes or memory that grows. Exports
are fragmented instead, with a seek index capped at 8,192 entries. One copy per frame gives 5.8 to 6.0 GB/s per core,
twelve times the goal, so nothing more was tried.

The boxes are written directly so that an SPS that a parser rejects cannot make recorded video impossible to export.

After a gap, an H.265 CRA picture takes its picture order count from the frames before the gap. The first fix was an
end-of-sequence NAL unit, and ffmpeg then dropped the two pictures still waiting for output (44 of 46 decoded).
Relabelling the picture as BLA decodes all 46.

## The whole path

Packaging was only a twentieth of the cost. With the record nodes, an export ran at 197 to 226 MB/s per core against a
target of 500, which is 2 ms of CPU per MB.

| step | ms per MB | source |
| --- | --- | --- |
| AES-256-GCM | 0.26 | 3.9 GB/s on a 500 kB buffer in the CPU's cache |
| CRC32C | 0.05 | 20 GB/s, likewise |
| Packaging, with one copy | 0.17 | above |
| Two sends and one receive on loopback TCP, and the direct read | about 0.9 | half of the final profile, all in the kernel |
| Roofline | about 1.4, or 700 MB/s | |

In the first profile, decryption, checksums and copies were a third. The rest was per segment: each passed through five
goroutines in the gateway and six in the record node. A wakeup is expensive in a virtual machine, and moves 500 kB to
another core's cache. The 32 MiB LRU also made every buffer cold.

The trials below used a 450 MB export on 4 cores of a machine at a load average of 50 to 100, six or more exports each.
Differences under 15% are not resolved.

| change | MB/s per core | decision |
| --- | --- | --- |
| None | 225 to 313 | |
| Read-ahead of 24 segments, refilled in batches | 333 to 405 | Rejected: short of the target, and one export fills a connection's 32 read slots. |
| A connection per export, served by one goroutine at each end, without the cache | 459 to 597 | Chosen. It also has only one read in the disk's queue. |
| That, sending by reference with `vmsplice` | 401 to 585, against 413 to 602 | No gain |
| That, sending four responses together to save wakeups | 352 to 554, against 326 to 660 | No gain, and the record node was slower in all three rounds |
| That, with Reno instead of BBR on both listeners | 350 to 540, against 331 to 525 | No resolved gain |

The connection is not used for the first 16 segments, nor for a camera's second viewer. Otherwise 200 viewers of one incident
would read it 200 times. Opening and closing the volume for each read is 3% and stays, because it detects a missing file.

On an idle 32-vCPU AMD EPYC VM, `BenchmarkColdAPI` with `-index.days 2` on 6 cores, alternating, three exports a run:

| commit | MB/s per core | median |
| --- | --- | --- |
| `717eac7` | 423, 433, 475; 387, 437, 440; 346, 348, 349 | 423 |
| `d7d0147` | 563, 548, 595; 567, 668, 607; 515, 562, 593 | 567 |

So the gain is 1.34 times, which includes the recording path's raw socket calls and key cache. The rest of the distance from
the first figure was the load on the machine that measured it. One export is no faster: 640 to 918 MB/s against 581 to 895.
