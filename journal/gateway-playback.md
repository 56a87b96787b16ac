# Playback memory and pacing in the gateway

## Problem

Hundreds of players watch a few cameras, the checker reads every segment once, and some clients stall or read without
pacing. The first version had a 64 MiB LRU of segments, and each player held three: the one it sent and two read
ahead. A benchmark with 40 cameras and 50 players showed a gateway RSS of 367 MiB. The target for the growth of any
process is 128 MiB.

The first guess was that the checker's single-segment reads filled the cache. They never did: that route bypasses it.
The memory was the cache, plus segments that were evicted but still held by players, doubled by the garbage collector.

## Options

One gateway, 40 cameras, 50 Zipf players, 20 consumers, 20 s; seeds 1 to 3, versions alternated, on a shared 32-core
AMD EPYC with a load average of 25 or more. Each row adds to the one above.

| version | peak RSS, MiB | RSS growth, MiB | cores |
| --- | --- | --- | --- |
| 64 MiB LRU, fixed read-ahead | 326, 331, 316 | 242, 245, 230 | 0.27, 0.23, 0.28 |
| segments in use stay shared, 32 MiB idle, no read-ahead above 16 MiB in use | 256, 270, 264 | 170, 184, 178 | 0.24, 0.27, 0.26 |
| MP4 fragments of 64 KiB instead of 1 MiB | 253, 272, 264 | 171, 191, 172 | 0.24, 0.27, 0.27 |
| `GOGC=30` | 135, 149, 156 | 78, 91, 98 | 0.29, 0.29, 0.26 |

The smaller fragment was expected to save 0.5 MB a player. It gained nothing measurable and was not kept. The other two
changes are kept; one further run of that combination peaked at 129 MiB. The fixed 30 was later
removed, because the collector pacing that all roles share overrode it once the heap passed 16 MiB.

Read-ahead without holding the segment was rejected without a measurement: a paced player's prefetched segments would be
evicted before use and read twice.

## Pacing

All downloads share a token bucket of 60% of the gateway's network and reserve one chunk at a time, which is round robin
between streams. With 500 players and 200 consumers on one gateway, one run had a playback start p99 of 1,178 ms. A new
stream makes three writes before its first bytes leave, and each could wait behind 500 chunks: about 1 s at 6 Gbit/s.
So a stream's first 256 KiB are now charged but do not wait.

That explanation was not confirmed. The slow run was at low priority under a load average of 78. Alternating 10 s runs at
normal priority gave 119, 108 and 64 ms before the change and 60, 140 and 38 ms after it, which is no difference. The
exemption stays because the wait is real whenever the bucket is exhausted, which a test shows directly. In those six
runs the gateway used 1.5 to 2.0 cores and 203 to 423 MiB, and the worst onset-to-alert was 190 ms.

## HLS without state

gohlslib's muxer keeps state for each stream and serves live video only, and a viewer must be able to change gateway.
Here a media segment's URL is a time interval, so any gateway can serve it.

- Recordings are cut at keyframes, which segment headers carry, so building a playlist reads no video.
- Live view uses one stored segment for each media segment. Cutting at keyframes would delay a camera with a 60 s GOP by
  three minutes.
- Live sequence numbers follow from the epoch's sequence and the seals since an anchor in the playlist's URL.

ffmpeg decodes recordings frame for frame. On a live playlist it warns "Found duplicated MOOV Atom" at reloads, and loses no
frame (200 of 200 in 8 s). VLC 3.0.24, tried later with its YUV file output, played live HLS and showed the same 9 distinct
pictures as ffmpeg for 8 s of a still scene, as HLS and as MP4.

## At 6,000 cameras

A gateway with 55 of the 500 playbacks, on a VM with half of its CPU stolen, took 0.85 cores. Playback was a quarter: 0.10 cores to write, 0.05 to poll the sockets and 0.06 to read and decrypt. Its 22 consoles' alerts took more, 0.24 cores.
The nine such gateways grew by 55 to 105 MiB. That meets the target, and 500 playbacks on one gateway still would not: each holds the segment that it is sending ([the options](alert-delivery.md#memory)).
The largest part of the heap after the segments was 27 MB of read buffers for connections to other nodes, and 122 MB at 600 machines.
