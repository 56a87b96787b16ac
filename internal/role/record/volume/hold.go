package volume

import (
	"errors"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

// copyHeldSegments copies the segments of a volume that holdSet covers to a new volume. A volume that
// has no other segments is pinned instead.
func (d *disk) copyHeldSegments(v *volume, holdSet *holdSet) (copiedBytes int64, isDeletable bool, err error) {
	held, segmentCount, err := d.listHeldSegments(v, holdSet)
	if err != nil || len(held) == 0 {
		return 0, err == nil, err
	}
	var maxPinnedSize int64 // A larger volume has the bytes of segments that have left the index.
	for _, located := range held {
		maxPinnedSize += int64(located.entry.size) + 2*vfs.BlockSize
	}
	d.store.mutex.Lock()
	isPinned := len(held) == segmentCount && v.size <= maxPinnedSize
	d.store.mutex.Unlock()
	if isPinned {
		d.store.mutex.Lock()
		v.pinnedBy = holdSet
		d.countExpiredBytes()
		d.store.mutex.Unlock()
		return 0, false, nil
	}
	copiedBytes, err = d.copySegments(held, tierReserved)
	return copiedBytes, err == nil, err
}

// copySegments syncs segments in a new volume, which may use the headroom.
func (d *disk) copySegments(segments []locatedSegment, tier budgetTier) (copiedBytes int64, err error) {
	destination := appender{disk: d, class: deletionClass{tier: tier}, ignoresQuota: true}
	defer destination.closeVolume()
	for len(segments) > 0 {
		var size int64
		count := 0
		for ; count < min(len(segments), maxBatchSegments) && size < maxRepairBatchBytes; count++ {
			size += int64(segments[count].entry.size)
		}
		if err := d.copyBatch(segments[:count], &destination); err != nil {
			return 0, err
		}
		segments, copiedBytes = segments[count:], copiedBytes+size
	}
	return copiedBytes, nil
}

func (d *disk) listHeldSegments(v *volume, holdSet *holdSet) (held []locatedSegment, segmentCount int, err error) {
	s := d.store
	var overlapping []*extent
	holds := map[*extent][]clock.Interval{}
	s.mutex.Lock()
	for _, e := range v.extents {
		segmentCount += int(e.length)
		holds[e] = e.listHolds(holdSet)
		if len(holds[e]) > 0 {
			overlapping = append(overlapping, e)
		}
	}
	s.mutex.Unlock()
	for _, e := range overlapping {
		loaded, err := s.loadExtent(s.ctx, e, classRepair)
		for index := 0; index < len(holds[e]) && err == nil; index++ {
			holds[e][index], err = s.ExtendToKeyframe(s.ctx, e.stream.camera, e.stream.epoch, holds[e][index])
		}
		if err != nil {
			return nil, 0, err
		}
		for _, stored := range loaded.entries {
			if slices.ContainsFunc(holds[e], stored.header.Interval().Overlaps) && !s.hasNewerCopy(e, stored.header.Sequence) {
				held = append(held, locatedSegment{loaded, stored})
			}
		}
	}
	return held, segmentCount, nil
}

// listHolds returns the holds that may keep segments of the extent. The caller holds Store.mutex.
func (e *extent) listHolds(holdSet *holdSet) (holds []clock.Interval) {
	for _, hold := range holdSet.byCamera[e.stream.camera] {
		if GetHoldBounds(hold).Overlaps(e.getRun().Interval()) {
			holds = append(holds, hold)
		}
	}
	return holds
}

// hasNewerCopy reports whether a newer volume on the same disk has a segment of an extent, as after
// an interrupted copy. The newest copy is always kept, so two volumes never rely on each other.
func (s *Store) hasNewerCopy(original *extent, sequence uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t, v := original.stream, original.volume
	return slices.ContainsFunc(t.extents[t.seekSequence(sequence):t.countStartingBy(sequence)], func(other *extent) bool {
		return other.getLast() >= sequence && other.volume.disk == v.disk && other.volume.id > v.id && !other.isUnreadable()
	})
}

func (d *disk) copyBatch(held []locatedSegment, destination *appender) error {
	var writes []*write
	for _, source := range held {
		item, err := d.store.readSegment(d.store.ctx, source, classRepair)
		if errors.Is(err, segment.ErrCorrupt) {
			continue // It has left the index, and repair restores it from the other copy.
		} else if err != nil {
			return err
		}
		defer item.Body.Release()
		writes = append(writes, &write{Segment: item, checksum: source.entry.checksum})
	}
	return destination.commit(writes)
}

// hasNewHold reports whether the current policy holds video in a volume by a hold that an earlier
// set lacks. The caller holds Store.mutex.
func (s *Store) hasNewHold(v *volume, earlier *holdSet) bool {
	for _, e := range v.extents {
		for _, hold := range e.listHolds(s.holds) {
			if !slices.Contains(earlier.byCamera[e.stream.camera], hold) {
				return true
			}
		}
	}
	return false
}
