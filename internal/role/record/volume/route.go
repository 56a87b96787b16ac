package volume

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
)

// activeDiskBytesPerSecond is the rate that a disk takes before the next one is used: a fifth of a hard disk's
// sequential rate. Few disks are written at a time, so that batches are large and the other disks serve reads.
// See journal/hard-disks.md.
const activeDiskBytesPerSecond = 40e6

const journalStep = 4 * time.Second

// routeKey selects an entry of Store.routes. A camera stays with one writer until that writer closes its volume, so
// that its extents are long.
type routeKey struct {
	camera   string
	isRepair bool
	// block is set for repaired copies, of which each extent can go to another disk.
	block uint64
}

// routeWrite returns the writer for a segment. Like every function in this file, it is called under Store.mutex.
func (s *Store) routeWrite(pending *write, now time.Time) (*writer, error) {
	key, size := routeKey{camera: pending.Camera}, int64(len(pending.Body.Bytes))
	ownRetention := s.getOwnRetention(pending.Camera)
	hasSpace := func(w *writer) bool { return w.disk.getAvailableBytes() >= size }
	if s.findJournalWindow(pending) != 0 {
		if selected := s.findJournalWriter(pending.End, func(w *writer) bool { return w.disk.isPreferred(now) && w.disk.acceptsWrites(now) && hasSpace(w) }); selected != nil {
			return selected, nil
		}
	}
	compareLoad := func(a, b *writer) int { return compareLiveLoad(a, b, ownRetention) }
	if pending.isRepair {
		key.isRepair, key.block, compareLoad = true, pending.Sequence/maxExtentLength, compareRepairLoad
	}
	current := s.routes[key]
	if current != nil && current.disk.isPreferred(now) && hasSpace(current) {
		return current, nil
	}
	writers := s.listWorkingWriters(pending.isRepair, now)
	if len(writers) == 0 {
		return nil, ErrUnavailable
	}
	if !slices.ContainsFunc(writers, hasSpace) {
		if pending.isNewRow && !s.isSpaceShort.Load() { // The headroom lasts until control has replaced the group.
			return slices.MaxFunc(writers, func(a, b *writer) int { return cmp.Compare(a.disk.getAvailableBytes(), b.disk.getAvailableBytes()) }), nil
		} else if pending.isRepair && !pending.isNewRow {
			return nil, ErrDiskFull
		}
		return s.requestEviction(writers, pending, now)
	}
	writers = slices.DeleteFunc(writers, func(w *writer) bool { return !hasSpace(w) })
	selected := slices.MinFunc(writers, func(a, b *writer) int {
		return cmp.Or(
			compareTrueFirst(a.disk.isPreferred(now), b.disk.isPreferred(now)),
			compareTrueFirst(a == current, b == current),
			compareLoad(a, b),
			cmp.Compare(b.disk.getAvailableShare(), a.disk.getAvailableShare()),
		)
	})
	if selected != current {
		if s.routes[key] = selected; !slices.Contains(selected.routedRetentions, ownRetention) {
			selected.routedRetentions = append(selected.routedRetentions, ownRetention)
		}
		selected.routedBytesPerSecond += float64(size) / max(pending.End.Sub(pending.Start), time.Millisecond).Seconds()
	}
	return selected, nil
}

// findJournalWriter gives each journalStep of video to the next usable disk, or returns nil. One disk at a time is written, and
// the encoder reads several at once. Its columns drift apart in time, so it seeks for most segments.
func (s *Store) findJournalWriter(end clock.Time, isUsable func(*writer) bool) *writer {
	for offset := range s.disks {
		if w := s.disks[(int(end/clock.Time(journalStep))+offset)%len(s.disks)].liveWriter; isUsable(w) {
			return w
		}
	}
	return nil
}

func (s *Store) listWorkingWriters(isRepair bool, now time.Time) (writers []*writer) {
	for _, d := range s.disks {
		switch {
		case !d.acceptsWrites(now):
		case isRepair:
			writers = append(writers, d.repairWriter)
		default:
			writers = append(writers, d.liveWriter)
		}
	}
	return writers
}

// requestEviction selects the disk whose volume is evicted first, and starts a deletion there if admitLiveWrite agrees.
func (s *Store) requestEviction(writers []*writer, pending *write, now time.Time) (*writer, error) {
	selected := slices.MinFunc(writers, func(a, b *writer) int {
		return cmp.Compare(a.disk.getLowestEvictionRank(), b.disk.getLowestEvictionRank())
	})
	if !s.admitLiveWrite(pending, now) {
		return nil, segment.EvictionRequiredError{OldestEvictable: selected.disk.getLowestEvictionRank()}
	}
	selected.disk.evictionBytes = max(selected.disk.evictionBytes, int64(len(pending.Body.Bytes)), 1)
	selected.disk.reclaimSignal.notify()
	return selected, nil
}

// compareRepairLoad orders idle writers first, and then those whose disk has less live video.
func compareRepairLoad(a, b *writer) int {
	return cmp.Or(cmp.Compare(a.queuedBytes, b.queuedBytes), compareTrueFirst(a.inFlight == nil, b.inFlight == nil),
		cmp.Compare(a.disk.liveWriter.routedBytesPerSecond, b.disk.liveWriter.routedBytesPerSecond))
}

// compareLiveLoad orders writers that are in use for ownRetention and below activeDiskBytesPerSecond first, then those of
// idle disks, and then the others by their disk's rate. Each further retention on a disk costs each commit an fsync.
func compareLiveLoad(a, b *writer, ownRetention time.Duration) int {
	hasSpareRate := func(w *writer) bool {
		return slices.Contains(w.routedRetentions, ownRetention) && w.routedBytesPerSecond < activeDiskBytesPerSecond
	}
	getDiskRate := func(w *writer) float64 {
		return w.disk.liveWriter.routedBytesPerSecond + w.disk.repairWriter.routedBytesPerSecond
	}
	return cmp.Or(compareTrueFirst(hasSpareRate(a), hasSpareRate(b)), cmp.Compare(getDiskRate(a), getDiskRate(b)))
}

func compareTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}

func (d *disk) getAvailableShare() float64 {
	return float64(d.getAvailableBytes()) / float64(max(d.spaceLimit, 1))
}

// clearRoutes lets the writer's cameras choose a disk again, which rotates the writes over all disks.
func (w *writer) clearRoutes() {
	maps.DeleteFunc(w.disk.store.routes, func(_ routeKey, current *writer) bool { return current == w })
	w.routedBytesPerSecond, w.routedRetentions = 0, nil
}
