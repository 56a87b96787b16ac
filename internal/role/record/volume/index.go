package volume

import (
	"cmp"
	"slices"
	"sort"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
)

// maxExtentLength bounds the size of an entry block, and how far back a lookup searches.
const maxExtentLength = 256

type streamKey struct {
	camera string
	epoch  uint32
}

// stream is the index of one epoch of one camera. Store.mutex guards it.
type stream struct {
	streamKey
	// extents is ordered by first sequence, and therefore by start time. Extents overlap where a
	// segment is stored twice.
	extents   []*extent
	watermark uint64
	// awaitedSequence is the last segment that a reader is expected to request soon.
	awaitedSequence uint64
	// inventory caches the result of GetInventory until an extent changes.
	inventory *Inventory
}

// extent is a run of segments in one volume. Store.mutex guards it.
type extent struct {
	stream     *stream
	volume     *volume
	first      uint64
	start, end clock.Time
	bytes      uint32
	length     uint16
	// isUnverified is the IsUnverified of each of its headers.
	isUnverified bool
	// isBodyUnreadable is set in an extent of one segment whose last read gave an I/O error.
	isBodyUnreadable bool
	// isIndexUnreadable is set while its entries can be neither read nor rebuilt.
	isIndexUnreadable bool
	// The entries are in memory until the volume has an index file, and then in a block of that file.
	entries *[]entry
	block   blockHandle
}

// blockHandle is the position of an entry block in an index file.
type blockHandle struct{ offset, size uint32 }

func (e *extent) getLast() uint64 { return e.first + uint64(e.length) - 1 }

func (e *extent) getRun() segment.Run {
	return segment.Run{Epoch: e.stream.epoch, First: e.first, Last: e.getLast(), Start: e.start, End: e.end}
}

// isReliable reports whether the extent counts as a copy.
func (e *extent) isReliable() bool { return !e.isUnreadable() && !e.volume.disk.hasTimedOut() }

func (e *extent) isUnreadable() bool { return e.isBodyUnreadable || e.isIndexUnreadable }

// summarizeEntries returns an unlinked extent for contiguous entries.
func summarizeEntries(entries []entry) *extent {
	first, last := entries[0].header, entries[len(entries)-1].header
	result := &extent{first: first.Sequence, start: first.Start, end: last.End, length: uint16(len(entries))}
	result.isUnverified = first.IsUnverified
	for _, stored := range entries {
		result.bytes += stored.size
	}
	return result
}

// countStartingBy returns the number of extents whose first sequence is at most sequence.
func (t *stream) countStartingBy(sequence uint64) int {
	return sort.Search(len(t.extents), func(index int) bool { return t.extents[index].first > sequence })
}

// seekSequence returns an index before which every extent ends before sequence.
func (t *stream) seekSequence(sequence uint64) int {
	if sequence < maxExtentLength {
		return 0
	}
	return t.countStartingBy(sequence - maxExtentLength)
}

// countStartingBefore returns the number of extents that start before instant.
func (t *stream) countStartingBefore(instant clock.Time) int {
	return sort.Search(len(t.extents), func(index int) bool { return t.extents[index].start >= instant })
}

// seekPredecessor returns an index at or before the latest-ending extent of those before index.
func (t *stream) seekPredecessor(index int) int {
	if index == 0 {
		return 0
	}
	return t.seekSequence(t.extents[index-1].first)
}

// findExtent returns an extent that holds a segment, on the healthiest disk, or nil.
func (s *Store) findExtent(key streamKey, sequence uint64) (found *extent) {
	t := s.streams[key]
	if t == nil {
		return nil
	}
	for _, candidate := range t.extents[t.seekSequence(sequence):t.countStartingBy(sequence)] {
		if candidate.getLast() >= sequence && (found == nil || !found.isReliable()) {
			found = candidate
		}
	}
	return found
}

// linkExtent adds an extent to a volume and to its stream.
func (s *Store) linkExtent(v *volume, key streamKey, added *extent, watermark uint64) {
	t := s.streams[key]
	if t == nil {
		t = &stream{streamKey: key}
		s.streams[key] = t
	}
	added.stream, added.volume = t, v
	if isRowName(key.camera) && v.tier != tierRows {
		v.tier = tierRows // A volume without an index or a checkpoint has no stored tier.
	}
	position := len(t.extents)
	if position > 0 && t.extents[position-1].first > added.first {
		position = t.countStartingBy(added.first)
	}
	t.extents = slices.Insert(t.extents, position, added)
	v.extents = append(v.extents, added)
	s.extendBounds(added, watermark)
}

func (s *Store) extendBounds(changed *extent, watermark uint64) {
	v := changed.volume
	v.parts = nil
	changed.stream.watermark, changed.stream.inventory = max(changed.stream.watermark, watermark), nil
	v.interval = clock.Interval{
		Start: min(cmp.Or(v.interval.Start, changed.start), changed.start), End: max(v.interval.End, changed.end),
	}
	s.newestVideo = max(s.newestVideo, changed.end)
}

// unlinkExtent removes an extent from its stream, and reports whether it was there.
func (s *Store) unlinkExtent(removed *extent) bool {
	s.blockCache.Remove(removed)
	removed.volume.parts = nil
	t := removed.stream
	start := t.seekSequence(removed.first)
	offset := slices.Index(t.extents[start:t.countStartingBy(removed.first)], removed)
	if offset < 0 {
		return false
	}
	// Expiry removes extents near the front, so shifting the prefix takes constant time.
	copy(t.extents[1:], t.extents[:start+offset])
	t.extents[0], t.inventory = nil, nil
	t.extents = t.extents[1:]
	if len(t.extents) == 0 {
		delete(s.streams, t.streamKey)
	}
	return true
}

// unlinkVolume removes all extents of a volume from the index.
func (s *Store) unlinkVolume(v *volume) {
	for _, removed := range v.extents {
		s.unlinkExtent(removed)
	}
	v.extents, v.lastExtents = nil, nil
}

// addEntries indexes durable segments of a volume that has no index file yet.
func (s *Store) addEntries(v *volume, entries []entry) {
	if v.lastExtents == nil {
		v.lastExtents = map[segmentKey]*extent{}
	}
	for _, added := range entries {
		header := added.header
		key := streamKey{header.Camera, header.Epoch}
		last, next := v.lastExtents[segmentKey{key, header.Sequence}], segmentKey{key, header.Sequence + 1}
		delete(v.lastExtents, segmentKey{key, header.Sequence})
		if last != nil && last.length < maxExtentLength && last.end == header.Start &&
			last.isUnverified == header.IsUnverified {
			*last.entries = append(*last.entries, added)
			last.length, last.end, last.bytes = last.length+1, header.End, last.bytes+added.size
			v.lastExtents[next] = last
			s.extendBounds(last, header.Watermark)
			continue
		}
		created := []entry{added}
		last = summarizeEntries(created)
		last.entries, v.lastExtents[next] = &created, last
		s.linkExtent(v, key, last, header.Watermark)
	}
	v.segmentCount += len(entries)
}

// findCurrentExtent returns the extent that now holds a segment, with its entries, or nil.
func (s *Store) findCurrentExtent(located locatedSegment) (*extent, []entry) {
	t, sequence := s.streams[located.loaded.extent.stream.streamKey], located.entry.header.Sequence
	if t == nil {
		return nil, nil
	}
	for _, e := range t.extents[t.seekSequence(sequence):t.countStartingBy(sequence)] {
		if e.volume != located.loaded.extent.volume || e.getLast() < sequence {
			continue
		}
		entries := e.selectEntries(located.loaded.entries)
		if e.entries != nil {
			entries = *e.entries
		}
		if entries != nil && entries[sequence-e.first].offset == located.entry.offset {
			return e, entries
		}
	}
	return nil, nil
}

// selectEntries returns the extent's part of contiguous entries, or nil if they do not cover it.
func (e *extent) selectEntries(entries []entry) []entry {
	first, last := entries[0].header, entries[len(entries)-1].header
	if (streamKey{first.Camera, first.Epoch}) != e.stream.streamKey || first.Sequence > e.first ||
		last.Sequence < e.getLast() {
		return nil
	}
	return entries[e.first-first.Sequence:][:e.length]
}

// splitExtent splits an extent around a segment, which it drops if isCorrupt and otherwise marks as unreadable.
func (s *Store) splitExtent(original *extent, entries []entry, sequence uint64, isCorrupt bool) {
	v, t := original.volume, original.stream
	s.unlinkExtent(original)
	v.extents = slices.DeleteFunc(v.extents, func(other *extent) bool { return other == original })
	delete(v.lastExtents, segmentKey{t.streamKey, original.getLast() + 1})
	position := sequence - original.first
	for index, part := range [][]entry{entries[:position], entries[position : position+1], entries[position+1:]} {
		if isDamaged := index == 1; len(part) > 0 && (!isDamaged || !isCorrupt) {
			remainder := summarizeEntries(part)
			remainder.block, remainder.isBodyUnreadable = original.block, isDamaged
			if original.entries != nil {
				remainder.entries = &part
			}
			s.linkExtent(v, t.streamKey, remainder, t.watermark)
		}
	}
	v.state = min(v.state, volumeIndexed)
	v.disk.indexerSignal.notify()
}
