package volume

import (
	"errors"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
)

// After a change of some cameras' retention, a volume that was written before has video of several lifetimes. Once
// half of it has expired, the rest moves to a new volume, so that it does not keep the expired video's space.

// needsCompaction excludes a volume of one retention, whose video expires within the time for which it was open. The
// caller holds Store.mutex.
func (v *volume) needsCompaction() bool {
	if !v.isDeletable() || v.tier > tierExcess || v.state < volumeIndexed || v.disk.lastError != nil {
		return false
	}
	var keptBytes int64
	for _, part := range v.listParts() {
		keptBytes += part.bytes + part.segmentCount*vfs.BlockSize
	}
	return 2*keptBytes <= v.size && v.hasPart(func(video clock.Interval, limit expiry) bool {
		age := v.disk.store.options.Now().Sub(video.End)
		return limit.retention == 0 && video.End > limit.time || limit.retention-age > limit.retention/volumesPerRetention
	}) && !slices.ContainsFunc(v.extents, (*extent).isUnreadable)
}

func (d *disk) compactVolumes() {
	for _, v := range d.selectVolumes((*volume).needsCompaction) {
		if err := d.compactVolume(v); err != nil {
			if d.store.ctx.Err() == nil {
				d.logError("expired video keeps its space because copying the rest of its volume failed", "error", err)
			}
			return
		}
	}
}

// compactVolume copies without reclaimMutex, for which a live write may wait.
func (d *disk) compactVolume(v *volume) error {
	s := d.store
	s.mutex.Lock()
	extents, tier := slices.Clone(v.extents), v.tier
	s.mutex.Unlock()
	var kept []locatedSegment
	for _, e := range extents {
		loaded, err := s.loadExtent(s.ctx, e, classRepair)
		if err != nil {
			return err
		}
		for _, stored := range loaded.entries {
			if !s.hasNewerCopy(e, stored.header.Sequence) {
				kept = append(kept, locatedSegment{loaded, stored})
			}
		}
	}
	if _, err := d.copySegments(kept, tier); err != nil {
		return err
	}
	d.reclaimMutex.Lock()
	defer d.reclaimMutex.Unlock()
	v.fileMutex.Lock()
	defer v.fileMutex.Unlock()
	s.mutex.Lock()
	// A scan after a damaged index may have added segments that were not copied.
	isUnchanged := v.state != volumeDeleted && slices.Equal(v.extents, extents)
	if isUnchanged {
		d.counters.ExpiredBytes += v.size - sumStoredBytes(kept)
		d.detachVolume(v)
	}
	s.mutex.Unlock()
	if !isUnchanged {
		return nil
	}
	return errors.Join(d.removeVolumeFiles(v), d.fs.SyncDirectory(d.directory))
}

func sumStoredBytes(segments []locatedSegment) (total int64) {
	for _, located := range segments {
		total += int64(located.entry.size)
	}
	return total
}
