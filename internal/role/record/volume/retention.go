package volume

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// retentionPass is the state at the start of one round of deletions.
type retentionPass struct {
	holds       *holdSet
	excessBytes int64
	// candidates has the expired volumes and then those that the pass may evict. Each part is in the order of
	// getEvictionRank.
	candidates []deletion
}

// deletion is a volume that a pass may delete.
type deletion struct {
	volume *volume
	cause  cluster.GapCause
	rank   clock.Time
	size   int64
	// The volume is deleted only while retentionPass.excessBytes is above excessThreshold.
	excessThreshold int64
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
// retention. It continues with video above the budgets while the cluster is short of space, and with other unexpired
// volumes only if mayEvict is set or admitLiveWrite has requested it.
func (d *disk) reclaimSpace(requiredBytes int64, mayEvict bool) {
	d.reclaimMutex.Lock()
	defer d.reclaimMutex.Unlock()
	pass := d.beginPass(requiredBytes, mayEvict)
	var deletions []deletion
	for _, candidate := range pass.candidates {
		if pass.excessBytes <= candidate.excessThreshold {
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
		candidate := deletion{volume: v, cause: cluster.CauseDiskFull, size: v.allocatedSize + v.indexSize}
		switch {
		case !v.isDeletable():
		case v.isExpired():
			if !v.isKeptUntilSpaceIsNeeded() {
				candidate.excessThreshold = math.MinInt64
			}
			candidate.cause, candidate.rank = cluster.CauseExpired, v.interval.End
			expired = append(expired, candidate)
		case s.isSpaceShort.Load() && v.getEvictionTier() == tierExcess:
			candidate.excessThreshold = -int64(excessEvictionShare * float64(d.spaceLimit))
			fallthrough
		case mayEvict:
			candidate.rank = v.getEvictionRank()
			unexpired = append(unexpired, candidate)
		}
	}
	compareRanks := func(a, b deletion) int { return cmp.Compare(a.rank, b.rank) }
	slices.SortFunc(expired, compareRanks)
	slices.SortFunc(unexpired, compareRanks)
	// An expired volume is never kept at the cost of an unexpired one.
	for index := 0; index < len(expired) && len(unexpired) > 0; index++ {
		expired[index].excessThreshold = min(expired[index].excessThreshold, unexpired[0].excessThreshold)
	}
	return retentionPass{
		holds: s.holds, excessBytes: d.getExcessBytes() + requiredBytes, candidates: slices.Concat(expired, unexpired),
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
			d.store.raiseLastRun(e.stream.camera, e.getRun(), deleted.cause)
		}
	}
	return watermarks
}

// advanceWatermarks is called under Store.mutex.
func (deleted deletion) advanceWatermarks(watermarks map[string]deletionWatermark) {
	for _, e := range deleted.volume.extents {
		if deleted.volume.tier != tierRows && e.end > watermarks[e.stream.camera].End {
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
		d.counters.EvictedBytes += v.size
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
