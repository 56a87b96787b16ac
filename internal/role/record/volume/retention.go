package volume

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// retentionPass is the state at the start of one round of deletions.
type retentionPass struct {
	holds *holdSet
	// keepsExpired means that expired volumes are deleted only to remove excessBytes.
	keepsExpired bool
	excessBytes  int64
	// candidates has the expired volumes and then, if the pass may evict, the others. Each part is oldest first.
	candidates []deletion
}

// deletion is a volume that a pass may delete.
type deletion struct {
	volume *volume
	cause  cluster.GapCause
	end    clock.Time
	size   int64
	// mayHaveNeededKeyframe keeps an expired volume unless its space is needed.
	mayHaveNeededKeyframe bool
	// excess, if set, has the only extents that were not copied to another volume.
	excess *excessSet
}

// listRemovedExtents is called under Store.mutex.
func (deleted deletion) listRemovedExtents() []*extent {
	if deleted.excess == nil {
		return deleted.volume.extents
	}
	return slices.DeleteFunc(slices.Clone(deleted.volume.extents), func(e *extent) bool {
		return !deleted.excess.containsExtent(e)
	})
}

// sumRemovedBytes is called under Store.mutex.
func (deleted deletion) sumRemovedBytes() (removedBytes int64) {
	if deleted.excess == nil {
		return deleted.volume.size
	}
	for _, e := range deleted.listRemovedExtents() {
		removedBytes += int64(e.bytes)
	}
	return removedBytes
}

func (d *disk) runRetention() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-d.reclaimSignal:
		case <-ticker.C:
			d.liveWriter.queuedSignal.notify() // An idle writer closes its volume when that is overdue.
			d.repairWriter.queuedSignal.notify()
			d.refreshSpaceLimit()
			d.probeFailedDisk()
			d.store.expireTailCache()
			d.store.expireRefusals()
			d.storeExpiredRuns()
		case <-d.store.ctx.Done():
			return
		}
		d.reclaimSpace(0, false)
		d.trimSignal.notify()
	}
}

// reclaimSpace deletes expired volumes so that requiredBytes fit beside the headroom, or all of them if there is a
// retention. It continues with unexpired volumes only if mayEvict is set or admitLiveWrite has requested it.
func (d *disk) reclaimSpace(requiredBytes int64, mayEvict bool) {
	d.reclaimMutex.Lock()
	defer d.reclaimMutex.Unlock()
	pass := d.beginPass(requiredBytes, mayEvict)
	var deletions []deletion
	for _, candidate := range pass.candidates {
		if pass.excessBytes <= 0 && (pass.keepsExpired || candidate.cause != cluster.CauseExpired) {
			break
		} else if pass.excessBytes <= 0 && candidate.mayHaveNeededKeyframe {
			continue
		}
		copiedBytes, isDeletable, err := d.copyHeldSegments(candidate.volume, pass.holds)
		if err != nil && d.store.ctx.Err() == nil {
			d.logError("volume is kept because copying its held video failed", "error", err)
		}
		if isDeletable {
			deletions = append(deletions, candidate)
			pass.excessBytes -= candidate.size - copiedBytes
		}
		if copiedBytes > 0 { // Deleting now bounds the space that copies take to one volume.
			d.deleteVolumes(deletions, pass.holds)
			deletions = nil
		}
	}
	d.deleteVolumes(deletions, pass.holds)
}

func (d *disk) beginPass(requiredBytes int64, mayEvict bool) retentionPass {
	s := d.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requiredBytes, mayEvict = max(requiredBytes, d.evictionBytes), mayEvict || d.evictionBytes > 0
	d.evictionBytes = 0
	if s.policy == nil || requiredBytes > d.spaceLimit {
		return retentionPass{}
	}
	var expired, unexpired []deletion
	for _, v := range d.volumes {
		switch size := v.allocatedSize + v.indexSize; {
		case !v.isDeletable():
		case v.isExpired():
			expired = append(expired, deletion{v, cluster.CauseExpired, v.interval.End, size, v.mayHaveNeededKeyframe(), nil})
		case mayEvict:
			unexpired = append(unexpired, deletion{v, cluster.CauseDiskFull, v.interval.End, size, false, nil})
		}
	}
	compareEnds := func(a, b deletion) int { return cmp.Compare(a.end, b.end) }
	slices.SortFunc(expired, compareEnds)
	slices.SortFunc(unexpired, compareEnds)
	return retentionPass{
		holds: s.holds, keepsExpired: s.policy.Retention == 0, excessBytes: d.getExcessBytes() + requiredBytes,
		candidates: slices.Concat(expired, unexpired),
	}
}

// deleteVolumes makes the new watermarks durable and then removes the volumes. On a disk too full for
// the watermarks file it works in the opposite order.
func (d *disk) deleteVolumes(deletions []deletion, holds *holdSet) {
	if len(deletions) == 0 {
		return
	}
	watermarks := d.computeWatermarks(deletions)
	err := d.writeWatermarks(watermarks)
	isFull := errors.Is(err, syscall.ENOSPC)
	if err == nil || isFull {
		err = nil
		for _, deleted := range deletions {
			err = errors.Join(err, d.deleteVolume(deleted, holds))
		}
		err = errors.Join(err, d.fs.SyncDirectory(d.directory))
	}
	if isFull {
		err = errors.Join(err, d.writeWatermarks(watermarks))
	}
	if err != nil {
		d.logError("deleting volumes failed", "error", err)
	}
}

func (d *disk) computeWatermarks(deletions []deletion) map[string]deletionWatermark {
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	watermarks := maps.Clone(d.store.deletionWatermarks)
	for _, deleted := range deletions {
		deleted.advanceWatermarks(watermarks)
		for _, e := range deleted.volume.extents {
			if deleted.cause == cluster.CauseExpired {
				d.store.raiseExpiredRun(e.stream.camera, e.getRun())
			}
		}
	}
	return watermarks
}

// advanceWatermarks is called under Store.mutex.
func (deleted deletion) advanceWatermarks(watermarks map[string]deletionWatermark) {
	for _, e := range deleted.listRemovedExtents() {
		if e.end > watermarks[e.stream.camera].End {
			watermarks[e.stream.camera] = deletionWatermark{e.getRun(), deleted.cause}
		}
	}
}

func (d *disk) deleteVolume(deleted deletion, holds *holdSet) error {
	v, s := deleted.volume, d.store
	v.fileMutex.Lock()
	defer v.fileMutex.Unlock()
	s.mutex.Lock()
	if v.state == volumeDeleted || s.hasNewHold(v, holds) || deleted.cause == cluster.CauseExpired && !v.isExpired() {
		s.mutex.Unlock()
		return nil // SetPolicy has requested another pass.
	}
	deleted.advanceWatermarks(s.deletionWatermarks)
	if deleted.cause == cluster.CauseDiskFull {
		d.lastFullAt = time.Now()
		d.counters.EvictedBytes += deleted.sumRemovedBytes()
		s.recordEviction(deleted)
	} else {
		if time.Since(d.lastFullAt) >= fullAlarmDuration {
			d.lastFullAt = time.Time{} // Retention fits again.
		}
		d.counters.ExpiredBytes += v.size
	}
	d.detachVolume(v)
	s.mutex.Unlock()
	return d.removeVolumeFiles(v)
}
