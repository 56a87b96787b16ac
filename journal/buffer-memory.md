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
