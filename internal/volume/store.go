package volume

import (
	"context"
	"errors"
	"log/slog"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/segment"
	"github.com/faircam/faircam/internal/vfs"
)

// Options configure a Store. Only Directories is required.
type Options struct {
	// Directories has one directory per disk.
	Directories []string
	// QuotaBytes bounds all directories together.
	QuotaBytes int64
	FS         vfs.FS
	Now        func() clock.Time
	Logger     *slog.Logger
}

// Store is safe for concurrent use.
type Store struct{}

// Open recovers the store in options.Directories.
func Open(options Options) (*Store, error) { return nil, errors.ErrUnsupported }

// Close commits the queued writes and stops the store.
func (s *Store) Close() error { return nil }

// Append queues a segment and takes over the caller's reference to its body, which must not change
// afterwards. It never blocks. It calls done exactly once, possibly before it returns, and with nil
// only when the segment is fsynced and visible to queries. A segment that is already stored succeeds
// without a write, unless it is fenced. done must not block; it may call the store.
func (s *Store) Append(item segment.Segment, class Class, done func(error)) {}

// Fence refuses, from now on, ClassLive appends of the camera with an epoch of at most throughEpoch.
// It calls done as Append does, with nil once the fence is fsynced and every ClassLive append that
// was accepted before it has completed. GetInventory then includes all that this node acknowledged.
func (s *Store) Fence(camera string, throughEpoch uint32, done func(error)) {}

// GetFence returns the camera's highest fenced epoch, or zero.
func (s *Store) GetFence(camera string) uint32 { return 0 }

// ListCameras returns the sorted IDs of the cameras that have stored segments.
func (s *Store) ListCameras() []string { return nil }

// ListEpochs returns the camera's epochs that have stored segments, in ascending order.
func (s *Store) ListEpochs(camera string) []uint32 { return nil }

// GetInventory returns what the store holds of one epoch.
func (s *Store) GetInventory(camera string, epoch uint32) Inventory { return Inventory{} }

// ListRuns returns runs that cover the selected segments. They are not clipped to the query: the
// first and last run of an epoch can extend past it, though not necessarily to their full length.
func (s *Store) ListRuns(query Query) []Run { return nil }

// ListDeletions returns what retention has deleted of a camera, ordered by epoch and sequence.
func (s *Store) ListDeletions(camera string) []Deletion { return nil }

// ListSegments returns the headers of the selected segments, without duplicates.
func (s *Store) ListSegments(ctx context.Context, query Query) ([]segment.Header, error) {
	return nil, errors.ErrUnsupported
}

// FindKeyframe returns the selected segment with the latest FirstKeyframe that is at or before
// target, or ErrNotFound. Bound the search with query.Interval.Start.
func (s *Store) FindKeyframe(ctx context.Context, query Query, target clock.Time) (segment.Header, error) {
	return segment.Header{}, errors.ErrUnsupported
}

// Read returns a segment as it was appended, after checking its CRC32C. The caller holds the only
// reference to the body. A corrupt segment is removed from the index, so that repair replaces it.
func (s *Store) Read(ctx context.Context, camera string, epoch uint32, sequence uint64, class Class) (segment.Segment, error) {
	return segment.Segment{}, errors.ErrUnsupported
}

// SetPolicy replaces the retention policy. Nothing is deleted before the first call.
func (s *Store) SetPolicy(policy Policy) {}
