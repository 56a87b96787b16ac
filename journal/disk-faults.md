# Sharing a disk, and surviving its faults

## Shares

**Problem.** Live writes, playback and repair need reserved shares of a disk that does about 150 operations a second.

The first plan gave the disk to one class at a time, charged by elapsed time. It was dropped before it was built: reads
would wait behind a 2 s fsync, and an SSD would serve one read at a time. Instead the live writer never waits, and the
depth of the queue ahead of it is bounded. Its batches grow when it is delayed, so a bounded delay is a bandwidth share.

`TestLiveWritesPlaybackAndRepairKeepTheirSharesOfAHardDisk` runs 200 readers of one camera, 8 of another and 8 repair
readers at 150 IOPS for 20 s on a fake clock:

| class quantum | worst live commit | popular camera | rare camera | repair |
| --- | --- | --- | --- | --- |
| two operations | 113 ms | 1,030 reads | 1,030 | 342 (14%) |
| **one operation** | 113 ms | 902 | 901 | 599 (25%) |

Repair may have only one operation in flight, so it could not spend a quantum of two before the round moved on.

## What the tests and reviews found

The crash tests take about 1,400 disk images, and fail each of about 530 operations in turn. They found no lost segment.
The other fault tests found these:

| finding | fix |
| --- | --- |
| A file system that filled far below the quota had all its video in the one open volume. Nothing was deletable, and a write was refused. | Volume size follows the space really available, and grows with the space used on a new disk. |
| Expired video came back after a power loss, because unlinks were not synced. | One directory sync per retention pass. |
| A corrupt copy returned to the index after a restart and hid its replacement. | The removal goes to the catalog at once, and a read tries a second local copy. |
| A disk that had been avoided got three of the next four cameras. | An avoided disk earns no credit. |
| By reading: a read of a hung disk ignored its context, which stalled the node's repair and shutdown. | The operation keeps its slot and the caller returns. |
| By reading: one bad sector in an unindexed volume, or one failed directory lock, kept the node from starting. | The volume or disk is skipped with an alarm. |

"Delete the oldest video when the disk is full" destroys everything on a file system where deleting frees nothing, such as
one with snapshots. The store deletes once per successful write, and otherwise refuses writes.
