package volume

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/media/segment"
)

const (
	maxCameraIDLength = 255
	maxSequence       = 1 << 62
)

// write is a segment on its way to a disk.
type write struct {
	segment.Segment
	checksum uint32 // of the stored bytes
	isRepair bool
	isShard  bool // see AppendShard
	isNewRow bool // see AppendNewRow
	mayEvict bool // set by admitLiveWrite
	done     func(error)
	reported atomic.Bool
}

// report calls done, unless a timeout already has.
func (w *write) report(err error) {
	if !w.reported.Swap(true) {
		w.done(err)
	}
}

func (w *write) finish(err error) {
	w.Body.Release()
	w.report(err)
}

// Append queues a live segment and takes over one reference to its body, which must not change
// afterwards. It never blocks. It calls done exactly once, possibly before it returns, and with nil
// only when the segment is fsynced and visible to queries. A segment that is already stored succeeds
// without a write. done must not block; it may call the store.
//
// A store without free or expired space fails with ErrDiskFull, and evicts unexpired video only when the same
// segment is appended again (see admitLiveWrite).
func (s *Store) Append(item segment.Segment, done func(error)) {
	s.submit(&write{Segment: item, done: done})
}

// AppendRepaired is Append for a repaired copy. It uses the repair share of the disk and separate
// volumes, so that old video does not expire with new video. It never evicts unexpired video, and fails
// with ErrDiskFull instead.
func (s *Store) AppendRepaired(item segment.Segment, done func(error)) {
	s.submit(&write{Segment: item, isRepair: true, done: done})
}

// AppendShard is AppendRepaired for a part of a stripe. Only a copy that GetDataRuns lists makes it a duplicate, and it is
// not charged to the camera's budget, within which it was coded.
func (s *Store) AppendShard(item segment.Segment, done func(error)) {
	s.submit(&write{Segment: item, isRepair: true, isShard: true, done: done})
}

// AppendNewRow is AppendShard for a chunk that will free a journal five times its size. While the cluster is short of space, it
// evicts like a live write that was offered again.
func (s *Store) AppendNewRow(item segment.Segment, done func(error)) {
	s.submit(&write{Segment: item, isRepair: true, isShard: true, isNewRow: true, done: done})
}

func (s *Store) submit(pending *write) {
	// The checksum is computed here because the caller's CPU cache still holds the body.
	if pending.checksum, pending.StoredChecksum = pending.StoredChecksum, 0; pending.checksum == 0 {
		pending.checksum = segment.ComputeChecksum(pending.Body.Bytes)
	}
	if err := pending.validate(); err != nil {
		pending.finish(err)
		return
	}
	s.enqueue(pending)
}

func (w *write) validate() error {
	var problem string
	switch size := len(w.Body.Bytes); {
	case w.Camera == "" || len(w.Camera) > maxCameraIDLength:
		problem = fmt.Sprintf("its camera ID has %d bytes, expected 1 to %d", len(w.Camera), maxCameraIDLength)
	case w.Sequence == 0 || w.Sequence > maxSequence:
		problem = fmt.Sprintf("its sequence is outside 1 to %d", maxSequence)
	case w.End < w.Start:
		problem = fmt.Sprintf("its end %s is before its start %s", w.End, w.Start)
	case size > maxStoredBodySize:
		problem = fmt.Sprintf("its body has %d bytes, expected at most %d", size, maxStoredBodySize)
	case !w.Encrypted && (size != int(w.Size) || w.checksum != w.CRC32C):
		problem = "its body does not match the size and checksum in its header"
	default:
		return nil
	}
	return fmt.Errorf("%w %s of camera %q: %s", segment.ErrCorrupt, segment.FormatID(w.Epoch, w.Sequence), w.Camera,
		problem)
}

func (s *Store) enqueue(pending *write) {
	if isQueued, err := s.tryEnqueue(pending); !isQueued {
		pending.finish(err)
	}
}

func (s *Store) tryEnqueue(pending *write) (isQueued bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return false, ErrClosed
	}
	if stored := s.findExtent(streamKey{pending.Camera, pending.Epoch}, pending.Sequence); stored != nil &&
		stored.isReliable() && (!pending.isShard || isRowName(pending.Camera) || stored.stream.hasDataCopy(pending.Sequence)) {
		if pending.Start < stored.start || pending.End > stored.end {
			return false, fmt.Errorf("%w %s of camera %q: it starts at %s, and this ID is stored between %s and %s",
				segment.ErrCorrupt, segment.FormatID(pending.Epoch, pending.Sequence), pending.Camera, pending.Start,
				stored.start, stored.end)
		}
		return false, nil
	}
	destination, err := s.routeWrite(pending, time.Now())
	if err != nil {
		return false, err
	}
	if !destination.tryPush(pending) {
		return false, ErrQueueFull
	}
	return true, nil
}
