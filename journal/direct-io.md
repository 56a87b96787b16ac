# Direct I/O against the page cache

**Problem.** A record node writes 75 MB/s and rarely reads it back. CPU per byte decides cameras per core.

`BenchmarkReferenceLoad -cpu 2` writes 150 uneven feeds in real time with retention running, 5 s a run, variants
alternating. The virtual machine's load average was 11 to 15. The last two variants were one-line patches: a
`zeroCopyThreshold` above every segment, and no call of `Preallocate`.

| variant | CPU ms per GB, each run | commit latency p99, ms |
| --- | --- | --- |
| Buffered, evicted after each sync (`--buffered-io`) | 2,294, 2,031, 2,112 | 68, 66, 66 |
| **`O_DIRECT`, preallocated, no copy** | **1,377, 1,447, 1,476** | 62, 58, 58 |
| The same with a copy into an aligned buffer | 1,745, 1,670, 1,904 | 61, 61, 64 |
| The same without preallocation | 1,457, 1,392, 1,371 | 59, 59, 59 |

By itself, direct I/O saves 17% against buffered writes, and removing the copy saves another 17%. Preallocation gains
nothing here. It stays for what this disk cannot show: contiguous volumes on a hard disk that two writers share. It also
reports a full disk before a batch is half written.

**No copy.** `O_DIRECT` needs aligned memory, and a body starts wherever its network frame put it. Rather than align the
memory, the batch pads the file so that the body's offset and address agree modulo 4,096. The aligned middle is then
written in place, and only the two ends are copied. The padding averages 2 KiB, or 0.4% of a segment.

## Distance from the roofline

The absolute figures are far above the 50 ms per GB of one CRC pass at 21 GB/s. A profile explains why:

| part | share of samples |
| --- | --- |
| Go's scheduler and its monitor thread, nearly all in context switches | 45% |
| CRC32C, reading bodies that the benchmark leaves cold; a real node has just received them | 18% |
| `pwritev` and `fdatasync`, of which a third is pinning pages | 15% |
| Retention and indexing, with a new volume every second | 5% |

The benchmark's own pacing, 150 wakeups a second with no store behind them, costs 381, 455 and 431 ms per GB. A wakeup
takes about 200 µs of CPU on this oversubscribed machine, so the ratios above understate the differences.

**Failed.** I guessed that the monitor thread polls because the writer keeps its scheduler slot during the system calls,
and released the slot at once with `runtime.entersyscallblock`. That gave 1,528, 1,646 and 1,607 against 1,358, 1,549 and
1,487, with as many context switches. It was not committed.
