# Slow fsyncs on every disk

## Problem

With 400 ms per fsync on all record nodes, 250 cameras lagged by 27.5 s. Hedging cannot help when every node is slow. A commit had at most
16 MiB, which caps a disk at 42 MB/s, and the first commit of each volume synced the directory and then the file.

## Limit

With an fsync of s seconds and a disk that is busy transferring for a share u of the time, a commit cycle takes T = s / (1 - u). A segment
of 1 s waits for up to two cycles, so the lag is 1 + 2T. For s = 0.4 that reaches 5 s at u = 0.8, and a commit then has 150 MB.

## Changes

- The batch limit is what arrives at 400 MB/s during the last fsync, from 16 to 160 MiB. A fixed 160 MiB would let a bursting camera into
  every commit of a fast disk, and 64 MiB is too little above u = 0.55.
- The directory is synced concurrently with the first commit. Creating volumes ahead would also work, but empty volumes would disturb the
  order of volume IDs, on which the expiry time and the copying of held video rely. By itself this halves a volume's first commit, from two
  fsyncs to one. On a device that serializes the two it gains nothing.
- `--disk-bandwidth` is admitted in full; it was two thirds. The default is half of the measured rate, so cameras at 1.5 times their
  declared bitrate give u = 0.75.
- A backlogged disk is shared by declared bitrate instead of equally.

150 feeds on one modelled disk (`go test ./internal/role/record/volume -run SlowFsync -v`), slowest wait for a commit:

| u | before | after | limit, 2T |
| --- | --- | --- | --- |
| 0.1 | 7.3 s, and 3,414 of 6,000 segments refused | 0.89 s | 0.89 s |
| 0.5 | 9.4 s, and 3,840 refused | 1.61 s | 1.6 s |
| 0.75 | not run | 3.27 s | 3.2 s |

`scenarios/slow-fsync.yaml` (300 cameras on 4 record nodes), one run each on a machine with a load average above 100 on 32 cores:

| video stored on | worst lag | RSS growth |
| --- | --- | --- |
| a virtual disk, with direct I/O | 2.4 s | 105 MiB |
| tmpfs | 17.6 s, a failure | 277 MiB |

The first guess for the failure was a window in the transport. In a half-size run on tmpfs, a commit of 50 MB took up to 1.15 s: the copy
into memory got so little CPU that u was above the limit. The same run on the disk had commits of 0.44 s and lagged by 2.1 s.

## The first guess was right after all

Two windows capped the throughput at a latency that the promise permits. A connection had 32 MiB in flight, which at this scenario's
25 MB/s is 1.3 s. A capture node's budget was 2 s of video. Short CPU pushed the latency past the first, and the lag then grew without bound.

A connection now has the larger of 16 MiB and twice its cameras' declared rate times the graylist's limit. That limit follows the
median of the other record nodes, so one slow disk gets no larger window. The smaller base also took a record node's growth
while spools drain from 105 to 56 MiB. One run each, on tmpfs:

| case | before | after |
| --- | --- | --- |
| `slow-fsync.yaml` on 10 cores | | 2.1 s, RSS up 116 MiB |
| the same with every process on 3 cores (both windows changed) | 16.5 s, 871 violations, 280 MiB | **6.2 s**, 1 violation, 177 MiB |
| fsyncs of 1.3 s, 240 cameras on two capture nodes (only the connection's window changed, and a larger spool) | 26 s, a full spool, 6,382 frames lost | 17.7 s, no loss, a record node up 417 MiB |

The last case is beyond the target. In its first run the full spools made one capture node receive late, and the planner moved all its
cameras to the other. That is not fixed.
