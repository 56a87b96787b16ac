package volume

import (
	"context"
	"errors"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
)

// Inventory is what a store reliably holds of one epoch. It leaves out segments that gave read errors
// and segments on a disk that has been failed or hung for Options.DiskFailureTimeout.
type Inventory struct {
	// Runs are the longest ranges of consecutive sequences. Unlike other runs they include gaps in time, so their
	// number does not grow with a camera's packet loss.
	Runs []segment.Run `cbor:"Runs"`
	// UnreliableRuns are the segments of a failed disk that have given no read error. They do not count as a copy, but
	// can be the source of one.
	UnreliableRuns []segment.Run `cbor:"-"`
	// Watermark is the highest Header.Watermark of the stored segments.
	Watermark uint64 `cbor:"Watermark"`
	// MeanSegmentBytes is the mean size of the stored bodies.
	MeanSegmentBytes int64 `cbor:"MeanSegmentBytes"`
}

// GetInventory returns the inventory of one epoch, from memory. Its Runs are read-only.
func (s *Store) GetInventory(camera string, epoch uint32) Inventory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.streams[streamKey{camera, epoch}]
	if t == nil {
		return Inventory{}
	}
	if slices.ContainsFunc(s.disks, (*disk).hasTimedOut) {
		t.inventory = nil
		return t.computeInventory()
	}
	if t.inventory == nil {
		t.inventory = new(t.computeInventory())
	}
	return *t.inventory
}

// GetDataRuns returns those Inventory.Runs that can be shards of a stripe. A journal copy is about to be dropped, and video
// above its budget may be evicted.
func (s *Store) GetDataRuns(camera string, epoch uint32) (runs []segment.Run) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t := s.streams[streamKey{camera, epoch}]; t != nil {
		for _, e := range t.extents {
			if e.isDataCopy() {
				runs = appendSequences(runs, e)
			}
		}
	}
	return runs
}

func (e *extent) isDataCopy() bool { return e.volume.tier == tierReserved && e.isReliable() }

func (t *stream) hasDataCopy(sequence uint64) bool {
	return slices.ContainsFunc(t.extents[t.seekSequence(sequence):t.countStartingBy(sequence)], func(e *extent) bool {
		return e.getLast() >= sequence && e.isDataCopy()
	})
}

func (t *stream) computeInventory() Inventory {
	result := Inventory{Watermark: t.watermark}
	var totalBytes, segmentCount int64
	for _, e := range t.extents {
		totalBytes, segmentCount = totalBytes+int64(e.bytes), segmentCount+int64(e.length)
		if e.isReliable() {
			result.Runs = appendSequences(result.Runs, e)
		} else if !e.isUnreadable() {
			result.UnreliableRuns = appendSequences(result.UnreliableRuns, e)
		}
	}
	result.MeanSegmentBytes = totalBytes / segmentCount
	return result
}

// appendSequences adds the next extent to the runs of an Inventory.
func appendSequences(runs []segment.Run, e *extent) []segment.Run {
	last := len(runs) - 1
	if last < 0 || e.first > runs[last].Last+1 {
		return append(runs, e.getRun())
	}
	if e.getLast() > runs[last].Last {
		runs[last].Last, runs[last].End = e.getLast(), e.end
	}
	return runs
}

// appendRun adds a run that does not start before the last one, merging the two where possible.
func appendRun(runs []segment.Run, next segment.Run) []segment.Run {
	tailStart := max(len(runs)-1, 0)
	runs = append(runs, next)
	return runs[:tailStart+len(segment.MergeRuns(runs[tailStart:]))]
}

// ListRuns returns, in ascending order, the runs of an epoch that overlap interval, and the nearest
// run on each side. Runs are not clipped to interval, but the first and last can be shorter than
// what is stored. It returns only the first limit of them. It answers from memory and never fails.
func (s *Store) ListRuns(_ context.Context, camera string, epoch uint32, interval clock.Interval,
	limit int) ([]segment.Run, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.streams[streamKey{camera, epoch}]
	if t == nil {
		return nil, nil
	}
	const outerRunCount = 3 // two before interval and one after it
	// The first step back reaches every extent that overlaps interval, and the second the nearest before.
	first := t.seekPredecessor(t.seekPredecessor(t.countStartingBefore(interval.Start)))
	runs := make([]segment.Run, 0, max(min(t.countStartingBefore(interval.End)-first, limit), 0)+outerRunCount)
	for _, e := range t.extents[first:] {
		isPastInterval := e.start >= interval.End && (len(runs) == 0 || e.first > runs[len(runs)-1].Last)
		run := e.getRun()
		run.IsUnverified = e.isUnverified
		runs = appendRun(runs, run)
		if len(runs) > 1 && runs[1].End <= interval.Start {
			runs = runs[1:] // Only the nearest run before interval is returned.
		}
		if isPastInterval || len(runs) > limit {
			break
		}
	}
	return runs[:min(len(runs), limit)], nil
}

// ListHeaders returns, in ascending order and without duplicates, the first limit headers of an epoch
// that have a sequence of at least firstSequence and overlap interval.
func (s *Store) ListHeaders(ctx context.Context, camera string, epoch uint32, firstSequence uint64,
	interval clock.Interval, limit int) ([]segment.Header, error) {
	var headers []segment.Header
	for len(headers) < limit && ctx.Err() == nil {
		next := s.findNextExtent(streamKey{camera, epoch}, firstSequence, interval)
		if next == nil {
			break
		}
		loaded, err := s.loadExtent(ctx, next, classPlayback)
		if errors.Is(err, errStaleExtent) {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, stored := range loaded.entries {
			if stored.header.Sequence >= firstSequence && stored.header.Interval().Overlaps(interval) && len(headers) < limit {
				headers = append(headers, stored.header)
			}
		}
		firstSequence = next.first + uint64(len(loaded.entries))
	}
	return headers, ctx.Err()
}

// findNextExtent returns the first extent that overlaps interval and reaches firstSequence, or nil.
func (s *Store) findNextExtent(key streamKey, firstSequence uint64, interval clock.Interval) *extent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.streams[key]
	if t == nil {
		return nil
	}
	start := max(t.seekSequence(firstSequence), t.seekPredecessor(t.countStartingBefore(interval.Start)))
	for _, e := range t.extents[start:] {
		if e.start >= interval.End {
			break
		}
		if e.getLast() >= firstSequence && e.end > interval.Start {
			if e.isReliable() {
				return e
			}
			return s.findExtent(key, max(firstSequence, e.first)) // Repair may have made a better copy.
		}
	}
	return nil
}
