// Package volume is a record node's segment store. It appends all cameras to large volume files with
// one fdatasync per batch, on one or more disks, and deletes whole volumes when control's expiry time
// has passed them, or when a live write has no other space.
//
// The index has two levels. Extents, each of which summarizes up to 256 contiguous segments in one
// volume, are in memory, so queries for runs never wait for a disk. Per-segment entries are in one
// index file per volume. Both levels can be rebuilt from the volumes. Queries return only durable
// segments. docs/design/storage.md states the invariants and formats.
//
// Lock order: disk.reclaimMutex, volume.fileMutex, Store.mutex. No I/O happens under Store.mutex.
package volume
