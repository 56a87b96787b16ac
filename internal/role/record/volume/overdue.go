package volume

import (
	"context"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// policyVersion has the parts of a Policy that decide which segments are overdue.
type policyVersion struct {
	expiries *expirySet
	holds    *holdSet
}

// trimmedExtent is an extent that has overdue segments, with the entries that remain of it.
type trimmedExtent struct {
	original   *extent
	expiryTime clock.Time // of its camera
	remaining  [][]entry
	// lastOverdue is the last of the removed segments.
	lastOverdue deletionWatermark
}

// runTrimming is apart from runRetention because it reads indexes, of which one may be on a hung disk.
func (d *disk) runTrimming() {
	for {
		select {
		case <-d.trimSignal:
			d.dropOverdueExtents()
			d.compactVolumes()
		case <-d.store.ctx.Done():
			return
		}
	}
}

// dropOverdueExtents removes from the index the expired, unheld segments on which no unexpired frame depends, although
// newer video keeps their volumes. The space is freed with the volume.
func (d *disk) dropOverdueExtents() {
	s := d.store
	s.mutex.Lock()
	policy, holds, expiries := s.policy, s.holds, s.expiries
	s.mutex.Unlock()
	if policy == nil {
		return
	}
	version, keptTimes := policyVersion{expiries, holds}, map[streamKey]clock.Time{}
	ctx, cancel := context.WithTimeout(s.ctx, hungCommitTime)
	defer cancel()
	for _, v := range d.selectVolumes(func(v *volume) bool { return v.needsTrimming(version) }) {
		s.mutex.Lock()
		extents := slices.Clone(v.extents)
		s.mutex.Unlock()
		var trimmed []trimmedExtent
		hasNeededKeyframe := false
		for _, e := range extents {
			limit := policy.getExpiry(e.stream.camera)
			if e.start >= limit.time || limit.retention == 0 {
				hasNeededKeyframe = true
				continue
			}
			key := e.stream.streamKey
			if _, isKnown := keptTimes[key]; !isKnown {
				keptTimes[key] = s.findKeptTime(ctx, key, limit)
			}
			hasNeededKeyframe = hasNeededKeyframe || e.end > keptTimes[key]
			if result, hasOverdue := s.trimExtent(ctx, e, keptTimes[key], holds); hasOverdue {
				result.expiryTime = limit.time
				trimmed = append(trimmed, result)
			}
		}
		s.mutex.Lock()
		if v.isKeyframeObsolete = !hasNeededKeyframe; ctx.Err() == nil {
			v.trimmedBy = version
		}
		isDeletedNext := v.isExpired() && v.isKeyframeObsolete
		s.mutex.Unlock()
		if isDeletedNext {
			d.reclaimSignal.notify()
		} else if len(trimmed) > 0 {
			d.replaceExtents(v, trimmed, version)
		}
	}
}

// needsTrimming is called under Store.mutex.
func (v *volume) needsTrimming(version policyVersion) bool {
	d := v.disk
	isDeletedNext := v.isExpired() && !v.isKeptUntilSpaceIsNeeded()
	return v.isDeletable() && v.tier != tierRows && v.state >= volumeIndexed && d.lastError == nil && v.isCoveredByPolicy() &&
		v.trimmedBy != version && !isDeletedNext &&
		v.hasPart(func(video clock.Interval, limit expiry) bool { return limit.retention != 0 && video.Start < limit.time })
}

// trimExtent keeps the segments of e that end after keptTime or are held. It keeps all if an index is unreadable.
func (s *Store) trimExtent(ctx context.Context, e *extent, keptTime clock.Time,
	holds *holdSet) (result trimmedExtent, hasOverdue bool) {
	result.original, result.lastOverdue.cause = e, cluster.CauseExpired
	kept := e.listHolds(holds)
	if e.start >= keptTime {
		return result, false
	} else if e.end <= keptTime && len(kept) == 0 {
		result.lastOverdue.Run = e.getRun()
		return result, true
	}
	loaded, err := s.loadExtent(ctx, e, classPlayback)
	for index := 0; index < len(kept) && err == nil; index++ {
		kept[index], err = s.ExtendToKeyframe(ctx, e.stream.camera, e.stream.epoch, kept[index])
	}
	if err != nil {
		return result, false
	}
	partStart := 0
	for index, stored := range loaded.entries {
		if stored.header.End > keptTime || slices.ContainsFunc(kept, stored.header.Interval().Overlaps) {
			continue
		}
		if partStart < index {
			result.remaining = append(result.remaining, loaded.entries[partStart:index])
		}
		overdue := summarizeEntries(loaded.entries[index : index+1])
		overdue.stream = e.stream
		result.lastOverdue.Run, partStart = overdue.getRun(), index+1
	}
	if partStart < len(loaded.entries) {
		result.remaining = append(result.remaining, loaded.entries[partStart:])
	}
	return result, partStart > 0
}

// replaceExtents makes the watermarks durable, and then applies trimmed unless the policy has revoked version.
func (d *disk) replaceExtents(v *volume, trimmed []trimmedExtent, version policyVersion) {
	d.reclaimMutex.Lock()
	defer d.reclaimMutex.Unlock()
	s := d.store
	watermarks := d.computeWatermarks(nil)
	for _, result := range trimmed {
		if camera := result.original.stream.camera; result.lastOverdue.End > watermarks[camera].End {
			watermarks[camera] = result.lastOverdue
		}
	}
	s.mutex.Lock()
	for _, result := range trimmed {
		s.raiseLastRun(result.original.stream.camera, result.lastOverdue.Run, cluster.CauseExpired)
	}
	s.mutex.Unlock()
	err := d.writeWatermarks(watermarks)
	if err != nil {
		d.logError("expired video stays readable because writing the deletion watermarks failed", "error", err)
	}
	v.fileMutex.Lock()
	defer v.fileMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRevoked := slices.ContainsFunc(trimmed, func(result trimmedExtent) bool {
		return s.policy.getExpiry(result.original.stream.camera).time < result.expiryTime
	})
	if err != nil || s.holds != version.holds || isRevoked || v.state == volumeDeleted {
		v.trimmedBy = policyVersion{}
		return
	}
	replaced := map[*extent]bool{}
	for _, result := range trimmed {
		e := result.original
		s.mergeWatermark(storedWatermark{e.stream.camera, result.lastOverdue})
		if replaced[e] = s.unlinkExtent(e); !replaced[e] {
			v.trimmedBy = policyVersion{} // A read error has split it.
			continue
		}
		for _, part := range result.remaining {
			remainder := summarizeEntries(part)
			remainder.block = e.block
			s.linkExtent(v, e.stream.streamKey, remainder, e.stream.watermark)
		}
	}
	v.extents = slices.DeleteFunc(v.extents, func(e *extent) bool { return replaced[e] })
	v.interval.Start, v.state, v.parts = v.interval.End, volumeIndexed, nil
	for _, e := range v.extents {
		v.interval.Start = min(v.interval.Start, e.start)
	}
	d.indexerSignal.notify()
}
