# Timing the read commands

Each row is the range of three requests on the 2-day archive of `BenchmarkColdAPI` (150 cameras, 28,800 alerts), with warm
caches, on 4 cores of a busy 32-vCPU AMD EPYC VM. Starting the CLI takes about 50 ms.

| request | small | large |
| --- | --- | --- |
| Timeline, 10 s and a day | 2 to 6 ms | 4 to 6 ms |
| Gaps, the same | 1 to 2 ms | 4 ms |
| Segment list, 10 and 10,000 | 2 ms | 68 to 108 ms |
| Playlist, 10 s and 5.8 h | 2 ms | 93 to 101 ms |
| First byte of an MP4 file, 10 s and 15 min | 2 to 4 ms | 4 ms |
| Alerts, 100 and 10,000 | 4 to 6 ms | 129 to 208 ms |
| `alert list`, 100 and 13,500 | 70 to 87 ms | 0.50 to 0.57 s |
| `alert list --state resolved`, with no match in 13,500 | | 0.26 to 0.27 s |
| `export`, 10 s and 15 min | 69 to 80 ms | 1.6 to 1.8 s; 0.7 to 0.9 s with curl |

**The state filter** was the only cost that did not follow the size of the result: it read every alert of the interval, which
extrapolates to 9 s for a day of 6,000 cameras. An update is stored under its alert's time, so a query for `acknowledged` or
`resolved` now starts each page 5 s before the next update. The command takes 58 to 59 ms. The first version had no such margin,
and an audit showed that it omitted an alert whose copies from two nodes differ in capture time. The join of updates and the
page boundary had always had that defect. A query for `open` alerts among mostly
resolved ones still reads them all; avoiding that needs an index by state, which a grow-only set cannot keep locally.

**`export`** wrote its file in the 4 KiB pieces that `mime/multipart` returns. With 256 KiB buffers it takes 1.78, 1.61, 1.47
and 1.67 s against 1.79, 1.98, 1.83 and 1.93 s, alternating, which is less than expected. A quarter of the rest is SHA-256,
and a fifth is the search for the part's boundary.
