# The record node's index

**Problem.** A full node has 181 million segments. It must accept writes 5 s after a restart in under 1 GiB, answer a
camera-day in 200 ms from a cold hard disk, and expire without a scan. Takeover also asks a node for its tail, and that
must not wait for a slow disk.

## Options

Only the last was built. The figures of the others are arithmetic, with 8 ms a seek.

| option | camera-day | restart | why not |
| --- | --- | --- | --- |
| Volume footers with run summaries, read on demand (the initial design) | 378 footers of 16 GiB volumes: 3 s | 5,283 footers for their time ranges: 42 s | Clustered by time, while queries are by camera. |
| Pebble, one key per segment | 86,400 keys | fast | A range deletion per camera for each volume. A second log to sync. A hung disk blocks queries, and a sync error is fatal by default. |
| Pebble, one key per run | 400 keys | fast | The same failure behavior, for only 840,000 keys. |
| Runs in memory, 1 GiB volumes | no I/O | 12.7 million runs | Over 1 GiB. |
| **Runs in memory, 16 GiB volumes, entries in a file per volume** | no I/O | one sequential read | |

The size of the in-memory level is set by volumes times cameras, not by segments, so large volumes make it small. They
cost a longer scan of the open volume after a crash: 4,600 batch headers, or 37 s. A checkpoint every 200 batches bounds
that. It is the index file's format under another name, so it needed no new parser.

The entries are in a separate file rather than a footer because a volume must not be written after a failed sync, and
still needs an index.

## Measured

`BenchmarkColdIndex`, 14 days, a new epoch each day and one hedged segment an hour per feed. The machine's load average
was 26 to 89. Each run expires an hour, so later runs have 0.3% fewer segments.

| run | first write | peak RSS | day p50 / p99 | playback p50 / p99 | 1,000 headers p50 / p99 | expiry per volume |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.60 s | 250 MiB | 0.20 / 0.39 ms | 0.43 / 3.2 ms | 1.7 / 10.5 ms | 1.2 ms |
| 2 | 0.43 s | 247 MiB | 0.18 / 0.34 ms | 0.43 / 5.0 ms | 1.0 / 3.7 ms | 2.4 ms |
| 3 | 0.51 s | 247 MiB | 0.20 / 0.61 ms | 0.42 / 6.0 ms | 1.6 / 29.3 ms | 3.9 ms |
| 120 IOPS | 0.57 s | 247 MiB | 0.16 / 0.37 ms | 19.9 / 36.8 ms | 59 / 82 ms | 4.5 ms |

Limits of the measurement: payloads are holes, so reading one costs no transfer and unlinking a volume frees no blocks.
Inodes stay cached, and the IOPS cap charges the 47 MB catalog as one operation; a hard disk adds about 0.25 s. No real
hard disk was available.

A real `faircam node` on this index, in a running cluster, was ready in 0.84, 0.81, 0.59 and 0.71 s, the last three after
SIGKILL, at 276 to 302 MiB.

What each part gains by itself:

- The catalog: 50 s to open from the index files, 0.5 s with it.
- Caching each epoch's merged runs: repair's inventory of the whole node took 118 to 254 ms, and every peer asks for it.
  Repeats now take 1 to 2 ms.

## Through the API

`BenchmarkColdAPI` ran once at full size, at a load average of 64. Timeline p99 was 33 ms, and playback start 49 ms, or
153 ms at 120 IOPS (maximum 173 ms). The store alone had suggested 37 ms: a player also needs a 15-minute playlist and two
segments. Export missed 500 MB/s per core: the gateway took 2.4 to 2.5 ms of CPU per MB, and the two record nodes 7.4 to
9.3. With 3 feeds for 2 days on tmpfs and 2 cores they took 1.9 to 2.4 and 1.4 to 1.8.

A profile of a 2-day run showed that most of the record nodes' time was the benchmark's own doing. It restarted them right
after storing the events, and a restart reconciles the events written in the last minute, which were all of them. That run
also failed, with status 503 for a timeline while both nodes were restoring. Without the restart, at 2 days, they take 2.0
to 2.2 ms per MB: 197 to 226 MB/s per core in all, still a miss. The 14-day run was not repeated.

## Wrong guesses

- The first API put fences in the commit log, as designed. A restarted node may have a rolled-back disk, so it has to
  relearn fences anyway, and a stored fence proves nothing. They were removed before they were implemented.
- A horizon was first only a time. A reader then cannot tell "expired, and then the camera was off" from "expired, and
  then lost". It is now the deleted run, with its sequences.
