// Package volume is a record node's segment store. It appends all cameras to large volume files with
// one fdatasync per batch, on one or more disks, and deletes whole volumes by age and quota.
//
// The index has two levels. Runs of consecutive segments are in memory, so the methods without a
// context never wait for a disk. Per-segment entries are in one index file per volume. Both levels
// can be rebuilt from the volumes. Queries return only durable segments. docs/storage.md states the
// invariants and formats.
package volume

import (
	"errors"
	"time"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// Errors that callers can distinguish with errors.Is. Invalid stored bytes give segment.ErrCorrupt.
var (
	ErrFenced      = errors.New("epoch is fenced")
	ErrNotFound    = errors.New("segment is not stored on this node")
	ErrQueueFull   = errors.New("disk queue is full")
	ErrDiskFull    = errors.New("disk is full and has no deletable video")
	ErrUnavailable = errors.New("disk is failed or hung")
	ErrClosed      = errors.New("store is closed")
)

// Class selects an operation's share of the disk, and whether fences apply to it.
type Class uint8

const (
	// ClassLive is a write by the camera's owner. It is the only class that fences refuse.
	ClassLive Class = iota
	// ClassRecovery has the priority of ClassLive and ignores fences. It is for copying a tail during
	// a takeover and for import epochs. As a read class it equals ClassPlayback.
	ClassRecovery
	// ClassPlayback is a read for an API client.
	ClassPlayback
	// ClassRepair is a background read or write. It ignores fences, and its writes go to separate
	// volumes so that old video does not share a volume with new video.
	ClassRepair
)

// Query selects segments of one camera. A zero field does not restrict the result. Results are
// ordered by epoch, then by sequence.
type Query struct {
	Camera string
	Epoch  uint32
	// FirstSequence and LastSequence are inclusive.
	FirstSequence, LastSequence uint64
	// Interval selects the segments that overlap it. A zero End means no upper bound.
	Interval clock.Interval
	// Limit is the largest number of results; the first ones are returned.
	Limit int
}

// Run is a range of segments of one epoch with consecutive sequences and no time between them.
type Run struct {
	Epoch                       uint32
	FirstSequence, LastSequence uint64 // inclusive
	Start, End                  clock.Time
	Bytes                       int64 // stored body bytes
}

// Inventory is everything that a store holds of one epoch.
type Inventory struct {
	Runs []Run
	// Watermark is the highest Header.Watermark of the stored segments.
	Watermark uint64
}

// Deletion states that retention deleted this node's segments in a range of one epoch. The range is
// the hull of what was deleted: it can span segments that were never on this node, and segments that
// remain because they are held. Its Bytes is zero.
type Deletion struct {
	Run
	// Cause is cluster.CauseExpired or cluster.CauseDiskFull.
	Cause cluster.GapCause
}

// Policy decides what retention deletes.
type Policy struct {
	// Retention is how long video is kept. With zero, video is kept until the quota is reached, and
	// its deletion then counts as expiry.
	Retention time.Duration
	// Holds lists, by camera, the intervals that are never deleted.
	Holds map[string][]clock.Interval
}
