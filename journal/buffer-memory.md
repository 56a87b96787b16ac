# Memory of the recording path

**Problem.** A capture node with 200 cameras grew from 600 to 1,000 MiB in its first minute, without any fault. Pooled
video is live heap, and `GOGC=100` lets small garbage grow to the same size before a collection.

| option | outcome |
| --- | --- |
| Buffers outside the Go heap | Rejected: many paths leave a buffer to the collector, and freeing one early would corrupt video |
| A fixed low `GOGC` | Rejected: it would rescan a record node's large index far more often |
| **Allow as much garbage as there is memory to scan** | Chosen. Large buffers move to free lists, since frequent collections empty a `sync.Pool`. |
| Transparent huge pages (`c0ebbaa`, removed by `f9da9e3`) | 408, 386, 317 cameras per core against 387, 342, 363, and 3% more RSS |

RSS in MB with 300 cameras, summed over each role's processes:

| version | capture at 9 s, three runs | capture at 45 s, one run | record at 9 s | record at 45 s |
| --- | --- | --- | --- | --- |
| baseline | 554, 574, 569 | 652 | 395, 399, 395 | 510 |
| paced | 538, 543, 548 | 450 | 414, 406, 420 | 457 |

Capture now shrinks after its start, but the target of 1.8 MB a camera is missed. Twelve idle processes have 660 MB of RSS,
of which 500 MB is the executable counted repeatedly. Unmapping those pages would lower the figure and free nothing, so it
was not done. Steady RSS at 1,000 cameras was then unmeasured, because the one long run there failed.

The builder also sizes its buffer by a decaying peak instead of the previous segment, and checksums each frame while it is
in the cache. Neither change was measured by itself.

The limit was first enforced through the GC percent. That stalled capture nodes in a [reconnect storm](reconnect-storm.md), so a
node now starts the collections itself.

## Chunks and shared size classes

RSS in MB with 400 cameras, 13 s after the start, one run each. Each row adds to the one above.

| change | capture | record | cost |
| --- | --- | --- | --- |
| None | 665 | 385 | |
| An open segment is a list of 32 KiB chunks, joined when it ends | 375 | 377 | One more copy, 3% of the CPU |
| [Huge pages and a pool for ciphertext](recording-cpu.md) | 486 | 401 | |
| A request takes an idle buffer of up to twice its size | 435 | 357 | |

A buffer for the largest recent segment was more than half empty on average. Of the 241 MB that one capture node with 400
cameras now keeps live, 89 MB is chunks, 77 MB ciphertext, 30 MB joined segments and 29 MB frame assembly. Its anonymous RSS
stayed between 316 and 363 MB for 45 s.

## Slabs instead of size classes

**Problem.** At 6,000 cameras a converged process grew by 185 to 245 MiB, against a target of 128, and in the reconnect storm a capture node by about 550. A heap profile names only a buffer's first user, so a
temporary build counted the pool's bytes by their current holder. MiB in one process with 40 cameras, one run each; the first ran on overloaded CPUs, which lengthens its queues:

| | before: steady | before: every camera reconnects | after: steady | after: every camera reconnects |
| --- | --- | --- | --- | --- |
| Anonymous RSS | 136 | 347 | 112 to 128 | 179 |
| The pool | 70 | 262 | 48 to 57 | 113 |
| of which idle, in the fullest second | 40 | 120 to 160 | 28 to 37 | 37 to 55 |
| Keyframes and open segments | 28 | 103 | 18 | 49 |
| Garbage before a collection | up to 35 | | 16 | |

There were three causes.

1. **Idle buffers of the wrong size.** A storm needs frame buffers first, then larger segments, then spooled ones, and each class kept its own peak. Serving a request from a buffer of twice its size also wasted what was in use.
2. **The limit on garbage grew with the garbage.** `/gc/scan/total:bytes` includes what was allocated since the last collection, so a limit of 16 MiB moved towards 64. The pacer now reads it once after each collection.
3. **Each keyframe was held twice,** by live view and by the open segment. Both now retain the assembler's buffer, which is truncated to the frame. That also saves two copies of a third of the bytes.

| option for the first | why not, or result |
| --- | --- |
| Trim the classes more often | [Tried](reconnect-storm.md#the-storms-own-seconds): the memory returns only after a collection, and is cleared again. |
| `MADV_DONTNEED` on idle buffers when another class misses | Not built. Every change of size would fault its pages in again, and split huge pages. |
| An allocator outside the Go heap | A buffer that is never released could not be reclaimed while a slice of it may exist. |
| **First fit with merging, in slabs of 8 MiB on the Go heap** | The table above. A cleanup on each `Buffer` counts leaks; a slab with a quarter leaked is left to the collector. No run has shown a leak. |

The full `reconnect-storm.yaml`, alternating on an idle host, shows the three together: growth of 473, 561 and 554 MiB before, and 309, 292 and 369 after. They were not measured apart.

**What remains** on a dedicated node with 200 cameras is video. The 160 returning cameras' keyframes are 0.9 MB each, or 140 MiB in open segments alone, and finished segments wait for their session's setup.
Spooling them would take the CPU that [drains them](capture-memory.md). The gateway that serves the checker's 384 concurrent reads peaked at 300 to 380 MiB in both builds, presumably because each read holds its segment until it is sent.

## A quarter of the scannable memory

The next run at 6,000 cameras still grew by 136 MiB at the median and 202 at worst, 95 of them when every camera reconnects. Aligned keyframes then give each camera a finished segment and the next keyframe at once, or 86 MB for 40.
The rest was garbage and connections, so the limit on garbage became a quarter of the scannable memory and at least 12 MiB, and read buffers 4 KiB. They were measured together, with 480 cameras on 12 converged machines, alternating:

| growth, MiB | `497ab643` | `02b0043e` |
| --- | --- | --- |
| Converged, under F1 to F3 | 23, 19 | 30, 21, 28 |
| Converged, with every camera reconnecting too | 136, 152 | 101, 124, 129 |
| The gateway that serves the checker | 312, 387 | 224, 253, 293 |

A third run of the older build was invalid, on a starved host. The change doubles the number of collections at 6,000 cameras, by arithmetic; its CPU was not measured.
