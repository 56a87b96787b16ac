package volume

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/media/segment"
)

const (
	// A sweep joins segments into reads of sweepBufferBytes for all disks together, within these bounds for each. A disk
	// has two such buffers, because it reads ahead.
	sweepBufferBytes  = 32 << 20
	minSweepReadBytes = 2 << 20
	maxSweepReadBytes = 8 << 20
	// maxSweepGapBytes is what a hard disk transfers during a seek and the wait for a live commit.
	maxSweepGapBytes = 2 << 20
	// sweepReadTimeout ends the sweep of a hung disk.
	sweepReadTimeout = 10 * time.Second
)

// SequenceRange selects the segments [First, End) of an epoch.
type SequenceRange struct {
	Camera     string
	Epoch      uint32
	First, End uint64
}

// Sweep reads many segments with the repair share of every disk at once.
type Sweep struct {
	// IsEncoding selects the encoder's share instead.
	IsEncoding bool
	// Ranges are in the order of their importance. Each disk takes its volumes in the order in which they first have a
	// range, and reads all ranges of a volume in file order.
	Ranges []SequenceRange
	// Deadline is the time after which no further read starts.
	Deadline time.Time
	// IsNeeded is asked before a segment of the range with that index is read.
	IsNeeded func(rangeIndex int) bool
	// Deliver gets each verified segment, or the error of its read. The body is valid only during the call. Calls for
	// different disks are concurrent.
	Deliver func(rangeIndex int, item segment.Segment, err error)
}

func (s *Sweep) getClass() ioClass {
	if s.IsEncoding {
		return classEncoding
	}
	return classRepair
}

// sweptExtent is the part of an extent that a range selects.
type sweptExtent struct {
	*extent
	rangeIndex int
	first, end uint64
}

type sweptSegment struct {
	locatedSegment
	rangeIndex int
}

// sweepRead is adjacent segments of a volume. data starts with the first one, and is nil if they must be read singly.
type sweepRead struct {
	segments []sweptSegment
	data     *bufferpool.Buffer
}

// RunSweep returns once every disk has finished its part, has hung or has passed the deadline. It skips the segments
// that are not stored.
func (s *Store) RunSweep(ctx context.Context, sweep Sweep) {
	volumesByDisk, extentsByVolume := s.planSweep(sweep.Ranges)
	maxReadBytes := int64(min(max(sweepBufferBytes/max(len(volumesByDisk), 1), minSweepReadBytes), maxSweepReadBytes))
	if sweep.IsEncoding { // It runs on every encoder after every window, and its segments are rarely adjacent.
		maxReadBytes = minSweepReadBytes
	}
	var tasks sync.WaitGroup
	for d, volumes := range volumesByDisk {
		reads := make(chan sweepRead)
		tasks.Go(func() {
			defer close(reads)
			for _, v := range volumes {
				if !d.sweepVolume(ctx, &sweep, extentsByVolume[v], maxReadBytes, reads) {
					return
				}
			}
		})
		tasks.Go(func() {
			for read := range reads {
				s.deliverRead(ctx, &sweep, read)
			}
		})
	}
	tasks.Wait()
}

// planSweep takes Store.mutex for one range at a time, because writes wait for it.
func (s *Store) planSweep(ranges []SequenceRange) (map[*disk][]*volume, map[*volume][]sweptExtent) {
	volumesByDisk, extentsByVolume := map[*disk][]*volume{}, map[*volume][]sweptExtent{}
	for index, selected := range ranges {
		s.mutex.Lock()
		for sequence := selected.First; sequence < selected.End; sequence++ {
			e := s.findExtent(streamKey{selected.Camera, selected.Epoch}, sequence)
			if e == nil {
				continue
			}
			if extentsByVolume[e.volume] == nil {
				volumesByDisk[e.volume.disk] = append(volumesByDisk[e.volume.disk], e.volume)
			}
			end := min(selected.End, e.getLast()+1)
			extentsByVolume[e.volume] = append(extentsByVolume[e.volume], sweptExtent{e, index, sequence, end})
			sequence = end - 1
		}
		s.mutex.Unlock()
	}
	return volumesByDisk, extentsByVolume
}

// sweepVolume sends the reads of one volume, and reports whether the disk may continue with the next.
func (d *disk) sweepVolume(ctx context.Context, sweep *Sweep, extents []sweptExtent, maxReadBytes int64,
	reads chan<- sweepRead) bool {
	// runTimed reports a timeout or a cancellation as the failure of a range.
	runTimed := func(rangeIndex int, read func(context.Context)) (isCompleted bool) {
		readContext, cancel := context.WithTimeout(ctx, sweepReadTimeout)
		defer cancel()
		if read(readContext); readContext.Err() != nil {
			sweep.Deliver(rangeIndex, segment.Segment{}, readContext.Err())
		}
		return readContext.Err() == nil
	}
	var segments []sweptSegment
	for _, part := range extents {
		if !sweep.IsNeeded(part.rangeIndex) {
			continue
		}
		var loaded loadedExtent
		var err error
		if time.Now().After(sweep.Deadline) ||
			!runTimed(part.rangeIndex, func(ctx context.Context) { loaded, err = d.store.loadExtent(ctx, part.extent, sweep.getClass()) }) {
			return false
		} else if err != nil {
			sweep.Deliver(part.rangeIndex, segment.Segment{}, err)
		}
		for _, stored := range loaded.entries {
			if part.first <= stored.header.Sequence && stored.header.Sequence < part.end {
				segments = append(segments, sweptSegment{locatedSegment{loaded, stored}, part.rangeIndex})
			}
		}
	}
	slices.SortFunc(segments, func(a, b sweptSegment) int { return cmp.Compare(a.entry.offset, b.entry.offset) })
	for len(segments) > 0 {
		var read sweepRead
		if read.segments, segments = takeAdjacentSegments(segments, maxReadBytes, sweep.IsNeeded); len(read.segments) == 0 {
			break
		}
		first, last := read.segments[0], read.segments[len(read.segments)-1]
		if time.Now().After(sweep.Deadline) || !runTimed(first.rangeIndex, func(ctx context.Context) {
			size := last.entry.offset + int64(last.entry.size) - first.entry.offset
			// deliverRead finds the cause of a failure.
			read.data, _ = d.readVolumeRange(ctx, sweep.getClass(), first.loaded.extent.volume, first.entry.offset, size)
		}) {
			read.data.Release()
			return false
		}
		reads <- read
	}
	return true
}

// takeAdjacentSegments takes needed segments for as long as reading across a gap is faster than a seek.
func takeAdjacentSegments(segments []sweptSegment, maxReadBytes int64, isNeeded func(int) bool) (taken, rest []sweptSegment) {
	var end int64
	for index, next := range segments {
		if !isNeeded(next.rangeIndex) {
			continue
		}
		nextEnd := next.entry.offset + int64(next.entry.size)
		if len(taken) > 0 && (next.entry.offset-end > maxSweepGapBytes || nextEnd-taken[0].entry.offset > maxReadBytes) {
			return taken, segments[index:]
		}
		taken, end = append(taken, next), nextEnd
	}
	return taken, nil
}

// deliverRead reads a segment again by itself unless it is intact, which records the damage and tries other local copies.
func (s *Store) deliverRead(ctx context.Context, sweep *Sweep, read sweepRead) {
	defer read.data.Release()
	for _, swept := range read.segments {
		stored, header := swept.entry, swept.entry.header
		if read.data != nil {
			body := read.data.Bytes[stored.offset-read.segments[0].entry.offset:][:stored.size]
			if segment.ComputeChecksum(body) == stored.checksum {
				s.recordRead(swept.locatedSegment, nil)
				sweep.Deliver(swept.rangeIndex, segment.Segment{
					Header: header, Body: &bufferpool.Buffer{Bytes: body}, StoredChecksum: stored.checksum,
				}, nil)
				continue
			}
		}
		if time.Now().After(sweep.Deadline) {
			continue
		}
		readContext, cancel := context.WithTimeout(ctx, sweepReadTimeout)
		item, err := s.findAndRead(readContext, streamKey{header.Camera, header.Epoch}, header.Sequence, sweep.getClass())
		cancel()
		sweep.Deliver(swept.rangeIndex, item, err)
		item.Body.Release()
	}
}
