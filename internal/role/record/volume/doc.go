// Package volume is a record node's segment store. It appends all cameras to large volume files with
// one fdatasync per batch, on one or more disks, and deletes whole volumes when control's expiry time
// has passed them, or when a live write has no other space.
//
// The index has two levels. Extents, each of which summarizes up to 256 contiguous segments in one
// volume, are in memory, so queries for runs never wait for a disk. Per-segment entries are in one
// index file per volume. Both levels can be rebuilt from the volumes. Queries return only durable
// segments. docs/design/storage.md states the invariants and formats.
//
// The order of writes:
//
//   - Commit. Create a volume if needed and fsync the directory. Write the batch, fdatasync, index, confirm.
//   - Close. Truncate. Write the index to a temporary file, fdatasync, rename, fsync the directory. Append to the catalog,
//     unsynced.
//   - Delete. Commit the held segments elsewhere. Replace the watermarks like an index. Start again if a new hold covers the
//     volume; otherwise unlink and fsync the directory.
//   - Recover. Read the catalog, then the indexes that it lacks. Fdatasync and scan each volume without an index. A bad last
//     batch is a torn tail and is dropped; a bad batch before a valid one is corruption.
//
// A volume expires only if its newest segment is before the expiry time by a minute (at most 0.2% of the retention), and it was
// closed before the node received that time. Expired segments leave the index at once, except those from the keyframe of the
// first unexpired frame, which keeps its volume unless a write needs the space. A hold keeps video from the last keyframe that
// precedes it by four segments and by at least 1 s, because B-frames delay a keyframe's display. After a change of retention
// volumes mix retentions, so once half of one has expired, the rest is copied and the volume deleted. Repaired copies go to a
// volume for each sixteenth of the retention, so they free their space as they expire.
//
// Lock order: disk.reclaimMutex, volume.fileMutex, Store.mutex. No I/O happens under Store.mutex.
package volume
