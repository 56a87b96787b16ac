package volume

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// An encoder's copies of a coded epoch go to journal volumes, one series for each window. They are copies like any other,
// except that GetDataRuns omits them. A volume that loses its tier in a crash is a data volume, which only costs space.

// findJournalWindow returns the end of the window in whose journal a write belongs, or zero. The caller holds Store.mutex.
func (s *Store) findJournalWindow(pending *write) clock.Time {
	if s.policy == nil || pending.isRepair {
		return 0
	}
	if window := s.policy.JournalWindows[pending.Camera][pending.Epoch]; window > 0 {
		if end := cluster.GetWindowEnd(pending.End, window); !s.isWindowClosed(end) {
			return end
		}
	}
	return 0
}

func (s *Store) isWindowClosed(end clock.Time) bool {
	return s.options.Now().Sub(end) >= cluster.ParityGracePeriod
}

// Journal is the closed journal volumes of one window.
type Journal struct {
	// WindowEnd can be too early for volumes from before Open.
	WindowEnd clock.Time
	store     *Store
	volumes   []*volume
}

// JournalEntry is a segment of which the node has only a journal copy.
type JournalEntry struct {
	segment.Header
	StoredSize, StoredChecksum uint32
}

// ListJournals returns the windows that take no more writes, oldest first.
func (s *Store) ListJournals() (journals []Journal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	volumes := map[clock.Time][]*volume{}
	for _, d := range s.disks {
		for _, v := range d.volumes {
			if v.tier == tierJournal && d.lastError == nil && s.policy != nil {
				end := cmp.Or(v.windowEnd, v.interval.End)
				volumes[end] = append(volumes[end], v)
			}
		}
	}
	for _, end := range slices.Sorted(maps.Keys(volumes)) {
		if s.isWindowClosed(end) && !slices.ContainsFunc(volumes[end], func(v *volume) bool { return v.state == volumeOpen }) {
			journals = append(journals, Journal{end, s, volumes[end]})
		}
	}
	return journals
}

// listOnlyCopies returns the extents of a volume, and those of their segments that no data volume has.
func (j Journal) listOnlyCopies(ctx context.Context, v *volume) (extents []*extent, segments []locatedSegment, _ error) {
	s := j.store
	s.mutex.Lock()
	extents = slices.Clone(v.extents)
	s.mutex.Unlock()
	for _, e := range extents {
		loaded, err := s.loadExtent(ctx, e, classEncoding)
		if err != nil {
			return nil, nil, err
		}
		s.mutex.Lock()
		for _, stored := range loaded.entries {
			if !e.stream.hasDataCopy(stored.header.Sequence) {
				segments = append(segments, locatedSegment{loaded, stored})
			}
		}
		s.mutex.Unlock()
	}
	return extents, segments, nil
}

// ListEntries returns the entries in no order.
func (j Journal) ListEntries(ctx context.Context) (entries []JournalEntry, _ error) {
	for _, v := range j.volumes {
		_, segments, err := j.listOnlyCopies(ctx, v)
		if err != nil {
			return nil, err
		}
		for _, located := range segments {
			entries = append(entries, JournalEntry{located.entry.header, located.entry.size, located.entry.checksum})
		}
	}
	return entries, nil
}

// listRequiredCopies is listOnlyCopies without the segments that are coded and unheld.
func (j Journal) listRequiredCopies(ctx context.Context, v *volume, holds *holdSet,
	isCoded func(segment.Header) bool) ([]*extent, []locatedSegment, error) {
	extents, segments, err := j.listOnlyCopies(ctx, v)
	return extents, slices.DeleteFunc(segments, func(located locatedSegment) bool {
		header := located.entry.header
		return isCoded(header) && !slices.ContainsFunc(holds.byCamera[header.Camera], func(hold clock.Interval) bool {
			return GetHoldBounds(hold).Overlaps(header.Interval())
		})
	}), err
}

func (s *Store) getHolds() *holdSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.holds
}

// CopyUncodedSegments syncs the segments that are held or not coded in data volumes, one for each disk.
func (j Journal) CopyUncodedSegments(ctx context.Context, isCoded func(segment.Header) bool) (failures error) {
	segmentsByDisk := map[*disk][]locatedSegment{}
	for _, v := range j.volumes {
		_, segments, err := j.listRequiredCopies(ctx, v, j.store.getHolds(), isCoded)
		if err != nil {
			return err
		}
		if len(segments) == j.countSegments(v) {
			Journal{store: j.store, volumes: []*volume{v}}.Keep()
		} else {
			segmentsByDisk[v.disk] = append(segmentsByDisk[v.disk], segments...)
		}
	}
	for d, segments := range segmentsByDisk {
		_, err := d.copySegments(segments, tierReserved)
		failures = errors.Join(failures, err)
	}
	return failures
}

func (j Journal) countSegments(v *volume) (count int) {
	j.store.mutex.Lock()
	defer j.store.mutex.Unlock()
	for _, e := range v.extents {
		count += int(e.length)
	}
	return count
}

// Keep turns the volumes into data volumes. Only the catalog records that, so after a crash they can be a journal again.
func (j Journal) Keep() {
	j.store.mutex.Lock()
	defer j.store.mutex.Unlock()
	for _, v := range j.volumes {
		if v.state != volumeDeleted && v.tier == tierJournal {
			v.reserve()
		}
	}
}

// Drop deletes each volume all of whose segments are in a data volume, or are coded and unheld. It moves no deletion
// watermark.
func (j Journal) Drop(ctx context.Context, isCoded func(segment.Header) bool) (failures error) {
	for _, v := range j.volumes {
		holds := j.store.getHolds()
		extents, required, err := j.listRequiredCopies(ctx, v, holds, isCoded)
		if err == nil && len(required) == 0 {
			err = v.disk.deleteJournalVolume(v, extents, holds)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// deleteJournalVolume deletes v unless it has changed since it had extents. The unlink needs no sync: a journal that
// returns is dropped again.
func (d *disk) deleteJournalVolume(v *volume, extents []*extent, holds *holdSet) error {
	d.reclaimMutex.Lock()
	defer d.reclaimMutex.Unlock()
	v.fileMutex.Lock()
	defer v.fileMutex.Unlock()
	s := d.store
	s.mutex.Lock()
	if v.state == volumeDeleted || v.tier != tierJournal || !slices.Equal(v.extents, extents) || s.hasNewHold(v, holds) {
		s.mutex.Unlock()
		return nil
	}
	d.detachVolume(v)
	s.mutex.Unlock()
	return d.removeVolumeFiles(v)
}
