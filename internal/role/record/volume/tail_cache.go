package volume

import (
	"time"

	"github.com/faircam/faircam/internal/media/segment"
)

const (
	tailCacheBytes = 32 << 20
	// tailEntryOverhead is charged for each entry, so that tiny segments cannot grow the cache's index.
	tailEntryOverhead = 2 << 10
	maxTailEntryAge   = 5 * time.Second
	// A read of a segment predicts reads of the next tailReadDistance segments of its stream.
	tailReadDistance = 4
	// minSeekingCommitTime is the commit duration of a hard disk, or of a disk with a queue. Reading a
	// faster disk costs little, and verifies the stored bytes.
	minSeekingCommitTime = 10 * time.Millisecond
)

type segmentKey struct {
	streamKey
	sequence uint64
}

type tailEntry struct {
	segment.Segment
	checksum uint32
	addedAt  time.Time
}

// newTailCache returns the cache that keeps a segment from its commit until its first read, so that a
// reader that follows a live stream costs no seek. It is empty without such readers.
func newTailCache() *sizedCache[segmentKey, tailEntry] {
	return newSizedCache[segmentKey](tailCacheBytes,
		func(cached tailEntry) int { return len(cached.Body.Bytes) + tailEntryOverhead },
		func(cached tailEntry) { cached.Body.Release() })
}

// cacheAwaitedWrites keeps those committed writes that a reader is about to request. The caller holds
// Store.mutex.
func (s *Store) cacheAwaitedWrites(writes []*write, commitTime time.Duration) {
	if commitTime < minSeekingCommitTime {
		return
	}
	for _, committed := range writes {
		key := segmentKey{streamKey{committed.Camera, committed.Epoch}, committed.Sequence}
		if t := s.streams[key.streamKey]; t != nil && key.sequence <= t.awaitedSequence {
			committed.Body.Retain()
			s.tailCache.Add(key, tailEntry{committed.Segment, committed.checksum, time.Now()})
		}
	}
}

// expireTailCache releases the segments of readers that have stopped.
func (s *Store) expireTailCache() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, oldest, found := s.tailCache.GetOldest(); found && time.Since(oldest.addedAt) >= maxTailEntryAge; _, oldest,
		found = s.tailCache.GetOldest() {
		s.tailCache.RemoveOldest()
	}
}

// takeTailEntry notes a reader's position, and removes its segment from the cache if it is there.
func (s *Store) takeTailEntry(key segmentKey) (tailEntry, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored := s.findExtent(key.streamKey, key.sequence)
	if stored == nil {
		return tailEntry{}, false
	}
	stored.stream.awaitedSequence = max(stored.stream.awaitedSequence, key.sequence+tailReadDistance)
	cached, found := s.tailCache.Peek(key)
	if found {
		stored.volume.disk.counters.CachedReadBytes += int64(len(cached.Body.Retain().Bytes))
		s.tailCache.Remove(key)
	}
	return cached, found
}
