# Writing to few hard disks at a time

## Problem

A 91 TB node has 5 to 12 hard disks. Cameras were spread over all of them, and the commit interval is per disk, so each disk synced
about every segment by itself. The scrubber read one segment per seek.

## Model

`vfs.Faults{SeekTime, BytesPerSecond}` makes each directory a disk with one queue. An access seeks unless it continues the previous one,
and an fsync costs three seeks. The figures use 8 ms and 200 MB/s. No real hard disk was measured.

## Options

| option | expected result |
| --- | --- |
| A longer commit interval | Twelve disks need about 250 ms, which is past the writers' hedging delay. Not built. |
| One disk at a time | 75 MB/s and 20 fsyncs a second take 85% of it, and recent video is read from the same disk. Not built. |
| As many disks as take 40 MB/s each, rotating when a volume closes | Chosen. Two disks at the reference load, and more for faster nodes. |

A camera keeps its disk until that disk's volume closes, so extents stay long. It then takes the disk with the largest free share, which
fills the disks evenly. Repair prefers a disk without live writes. The scrubber reads 8 MiB at a time.

## Result

150 feeds of 4 Mbit/s, 25 playbacks, 50 MB/s of repair and scrubbing on 12 disks
(`go test ./internal/role/record/volume -run TwelveHardDisks -v`):

| | before | after |
| --- | --- | --- |
| recording, share of the disks' time (changed by the routing alone) | 48.1% | 13.7% |
| reads, share of the disks' time | 17.3% | 9.5% |
| scrubbing rate during those reads | 68 MB/s | 99 MB/s |
| slowest commit | 310 ms | 276 ms |

The cost: a disk that hangs delays half of the node's cameras instead of a twelfth, for the 500 ms until they are rerouted.

## Quota

Dividing `--disk-quota` equally trimmed the old disk when one was added. A disk with more unexpired video than its share now keeps that
room at the expense of the others, and the shares converge as it expires. The first version also gave a share to a disk that had failed to
open, which made the old disk evict.
