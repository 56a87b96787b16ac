# The search index

**Problem.** Finding who left a bag meant watching 12 hours at 8 times the speed. Analysis already compares every camera's pictures each second, and threw the result away.
A study put an index at 5 MB a camera-day, 62 MB with thumbnails, and its CPU at 0.2 ms a camera-second. The question was where to keep 5 TB of it, so that it follows
retention and holds, survives a machine, and a day is read in 100 ms.

## Where it is stored

These were compared by arithmetic; only the last was built.

| option | for | against |
| --- | --- | --- |
| Inside the video's segments | Retention, holds, parity and repair come with it | A day is 1,440 to 86,400 segments, each encrypted as a whole: 0.7 GB and as many seeks |
| A second video log for each camera | The same | Twice the epochs in control, and still 1,440 seeks a day, or 11 s on a hard disk |
| The event group | Exists, with holds | Five machines for 5 TB, on their system disks |
| A database on each record node | Compaction makes a camera's day contiguous | One instance for each disk; a damaged table stops it |
| **A file for each camera and day, on the video disks** | A day is one read. Damage costs one block. No change to volumes. | Its own deletion and evacuation: 250 lines |

The file is possible because the index is a set. A block says "this second was examined, and these cells changed". Answers are united bit by bit, so order, duplicates and
location do not matter, and whatever is missing is *unindexed*. That one rule replaces fences, epochs, a directory and fsync.

- **A block has all of a second or does not claim it.** My first builder flushed the open second in two parts. Losing the first part would have made a change look quiet. A property
  test now drops random blocks.
- **Placement is per capture node and day,** not per camera. Hashing cameras over 148 record nodes would take about 60 calls for each flush, and connections outside the node's subset.
  A pair for the whole node takes two calls every 10 s.
- **So readers ask everyone,** which also makes evacuation free to choose any node. A gateway remembers who had a camera's day and asks those first, so a timeline's polls and
  a moving pointer cost two calls. A search that stays incomplete costs one call for each record node.
- **Record nodes evaluate.** A station's day is up to 640 MB of blocks, and 1.7 MB of bitmaps.
- **No compression.** A quiet second is one byte, and a busy one only its non-empty rows. Blocks of 10 s are too small for zstd to gain, and the scan needs no buffer.
- **People are a grid too.** The study kept boxes. A search only asks whether one touches the region.

## What "examined" means

A change is dated to the whole time between its two pictures, so at one picture a second a match is two seconds long. Pictures over 2.5 s apart examine nothing between them, but the
later one still reports its change: that is where a bag that was left during an outage shows.

An alert's box also counts as a change in the alert's own second. Without that, the browser test failed in 5 of 13 runs: the simulated intruder appears at once and stands
still, and `motion` alerts two samples later, which can be in the next second.

For `class=person`, a model looks only near zones. Calling everything outside the zones unindexed would make most searches useless at night, and calling it quiet would be wrong. A second
is undecided if the region changed outside the zones, or if no model answered.

## Where the time goes

`BenchmarkSearch` on an idle host, through HTTP, with a cold page cache on a virtual disk. The index is the worst case: four people elsewhere in every second, 8 MB a day. Times are the mean and the worst of five.

| search | matches | ms | target |
| --- | --- | --- | --- |
| A day | 12,220 | 78, 92 | 100 |
| A day, people | 16,444 | 92, 97 | 100 |
| 14 days, joined by 5 s as in the console | 38,847 | 512, 560 | 1,000 |
| 14 days, not joined: 18 pages | 171,580 | 1,127, 1,210 | 1,000 |
| 80 cameras for a day, joined | 2,743 each | 750, 896 | 2,000 |
| A thumbnail | | 3 | |

The unjoined 14 days first took 2.1 s, because each page read all remaining days. A page now reads one day, then two, then four, until it is full. Hard disks were not measured.

**Beside recording.** With 100 simulated cameras on 8 CPUs, 20 clients searched without a pause, over 160,000 times in a run of 20 s and its start. The worst alert of three alternating runs took 197 to 198 ms, and 198 to 220 without them. The worst
recording lag was 1,309 to 1,316 ms, and 1,304 to 1,327 without. That index was seconds long. 6,000 cameras with a full one were not measured.

## Not done

- Repair does not restore a lost copy, as with alert snapshots. After a second loss that time is unindexed.
- A standby does not index, so a capture node's crash leaves up to 10 s unindexed for a critical camera too.
- Thumbnails are on a fixed grid of 5 s, so a short event's thumbnail may not show it.

## A bug that a test found

A thumbnail request for the year 9999 made a record node list hourly files until the time overflowed, which never ended and exhausted the memory. The loop now counts periods.

## Files that grow for a day

The benchmark wrote each file in one piece. A real one gets 3 kB every 30 s of writeback, between other cameras' files. Replaying that on ext4 gave **1,969 extents** a file. On this virtual SSD a cold read took 22 ms. A hard disk would seek for each, which by arithmetic is 16 s
for a camera-day. Reserving space in doubling steps of up to 1 MiB leaves 7 to 13 extents, and 15 ms.

My first version counted every file at its reserved size. On a small disk one step then jumped over the margin in which eviction works, and appends were refused; the eviction test found that. A step is now reserved only while the index is below 80% of its limit.

Rounds of one, two and four days read up to three times what a busy camera's page needs, and took four rounds for a quiet one. The second round is now sized by the first one's matches.

## Beside 6,000 cameras

`test/search` runs 24 converged machines on 24 cores, and two gateways with the clients on 8. All 6,000 cameras are indexed live; the 80 that are searched have full days. Runs alternate, on a shared host. Times are ms, for `faircam search --json`.

| measure | `b0c572d6` | with the sized rounds and the direct encoder |
| --- | --- | --- |
| A day, cold, median | 130, 135, 115 | 114, 112, 331 |
| 14 days | 815, 807, 657 | 549, 564, 1,273 |
| 14 days, not joined | 1,771, 2,133, 1,661 | 1,540, 1,466, 5,125 |
| 80 cameras | 1,604, 2,113, 1,499 | 1,497, 1,520, 6,952 |
| Alert p99: no search; 20 searchers | 44; 71, 43; 144, 38; 1,154 | 47; 182, 36; 64, 413; 1,120 |
| Lag p99, likewise | 1,443; 1,446, 1,442; 1,485, 1,450; 1,648 | 1,446; 1,454, 1,439; 1,445, 1,689; 2,020 |
| vCPU seconds that waited for the host | 1,433, 152, 539 | 134, 6, 3,636 |

Recording lag does not change. The alerts' tail does: the 20 clients, about 65 searches a second, share the gateways' 8 cores and have no pause, and I did not separate that from the record nodes' work. The command's own start took about 40 ms on a busy host, and an unjoined
search spends its time on 171,000 intervals of JSON.

An earlier run on 16 cores of an overloaded host had one or two unindexed seconds in 6 of 100 cameras. I took them for moves without confirming it; the test now accepts them only after a move, and passed in these six runs.
