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

// headroomVolumes is how much of the quota retention keeps free, so that writers do not wait for it.
const headroomVolumes = 2

// retentionPass is the state at the start of one round of deletions.
type retentionPass struct {
	policy      *Policy
	cutoff      clock.Time
	excessBytes int64
	// excessCause is the cause of deleting video that is newer than cutoff.
	excessCause cluster.GapCause
}

// deletion is a volume whose held segments have been copied out.
type deletion struct {
	volume *volume
	cause  cluster.GapCause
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
		case <-d.store.ctx.Done():
			return
		}
		d.reclaimSpace(0)
	}
}

// getExcessBytes returns how much must be deleted to restore the headroom. The caller holds Store.mutex.
func (d *disk) getExcessBytes() int64 {
	return d.usedBytes + headroomVolumes*d.getFullVolumeSize() - d.spaceLimit
}

// refreshSpaceLimit follows the file system's free space. Once the limit has fallen into the headroom,
// only a failed write lowers it further: where deleting frees no space, following the free space
// would delete every volume.
func (d *disk) refreshSpaceLimit() {
	space, err := d.fs.GetSpace(d.directory)
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	limit := min(d.quota, d.usedBytes+space.AvailableBytes)
	isShort := space.AvailableBytes < headroomVolumes*d.getFullVolumeSize()
	if err == nil && (limit > d.spaceLimit || !isShort || !d.isShortOfSpace) {
		d.spaceLimit, d.isShortOfSpace = limit, isShort
	}
}

// lowerSpaceLimit records that the file system has no space left.
func (d *disk) lowerSpaceLimit() {
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	d.spaceLimit, d.isShortOfSpace, d.lastFullAt = min(d.spaceLimit, d.usedBytes), true, time.Now()
}

// reclaimSpace deletes the expired volumes, and then the oldest ones until requiredBytes fit beside
// the headroom.
func (d *disk) reclaimSpace(requiredBytes int64) {
	d.reclaimMutex.Lock()
	defer d.reclaimMutex.Unlock()
	pass := d.beginPass(requiredBytes)
	if pass.policy == nil {
		return
	}
	var deletions []deletion
	for _, candidate := range d.listCandidates(pass) {
		cause := cluster.CauseExpired
		if candidate.end > pass.cutoff {
			cause = pass.excessCause
			if pass.excessBytes <= 0 {
				break
			}
		}
		copiedBytes, isDeletable, err := d.copyHeldSegments(candidate.volume, pass.policy)
		if err != nil && d.store.ctx.Err() == nil {
			d.logError("volume is kept because copying its held video failed", "error", err)
		}
		if isDeletable {
			deletions = append(deletions, deletion{candidate.volume, cause})
			pass.excessBytes -= candidate.size - copiedBytes
		}
		if copiedBytes > 0 { // Deleting now bounds the space that copies take to one volume.
			d.deleteVolumes(deletions, pass.policy)
			deletions = nil
		}
	}
	d.deleteVolumes(deletions, pass.policy)
}

func (d *disk) beginPass(requiredBytes int64) retentionPass {
	s := d.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.policy == nil || requiredBytes > d.spaceLimit {
		return retentionPass{}
	}
	pass := retentionPass{s.policy, s.getExpiryCutoff(), d.getExcessBytes() + requiredBytes, cluster.CauseDiskFull}
	if s.policy.Retention == 0 && d.spaceLimit == d.quota {
		pass.excessCause = cluster.CauseExpired
	}
	return pass
}

type candidateVolume struct {
	volume *volume
	end    clock.Time
	size   int64
}

// listCandidates returns the volumes that the pass may delete, oldest first.
func (d *disk) listCandidates(pass retentionPass) (candidates []candidateVolume) {
	d.store.mutex.Lock()
	for _, v := range d.volumes {
		if v.state != volumeOpen && v.pinnedBy != pass.policy && (pass.excessBytes > 0 || v.interval.End <= pass.cutoff) {
			candidates = append(candidates, candidateVolume{v, v.interval.End, v.allocatedSize + v.indexSize})
		}
	}
	d.store.mutex.Unlock()
	slices.SortFunc(candidates, func(a, b candidateVolume) int { return cmp.Compare(a.end, b.end) })
	return candidates
}

// deleteVolumes makes the new horizons durable and then removes the volumes. On a disk too full for
// the horizons file it works in the opposite order.
func (d *disk) deleteVolumes(deletions []deletion, policy *Policy) {
	if len(deletions) == 0 {
		return
	}
	horizons := d.computeHorizons(deletions)
	err := d.writeHorizons(horizons)
	isFull := errors.Is(err, syscall.ENOSPC)
	if err == nil || isFull {
		err = nil
		for _, deleted := range deletions {
			err = errors.Join(err, d.deleteVolume(deleted, policy))
		}
		err = errors.Join(err, d.fs.SyncDirectory(d.directory))
	}
	if isFull {
		err = errors.Join(err, d.writeHorizons(horizons))
	}
	if err != nil {
		d.logError("deleting volumes failed", "error", err)
	}
}

func (d *disk) computeHorizons(deletions []deletion) map[string]horizon {
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	horizons := maps.Clone(d.store.horizons)
	for _, deleted := range deletions {
		deleted.advanceHorizons(horizons)
	}
	return horizons
}

// advanceHorizons is called under Store.mutex.
func (deleted deletion) advanceHorizons(horizons map[string]horizon) {
	for _, e := range deleted.volume.extents {
		if e.end > horizons[e.stream.camera].End {
			horizons[e.stream.camera] = horizon{e.getRun(), deleted.cause}
		}
	}
}

func (d *disk) deleteVolume(deleted deletion, policy *Policy) error {
	v, s := deleted.volume, d.store
	v.fileMutex.Lock()
	defer v.fileMutex.Unlock()
	s.mutex.Lock()
	if s.hasNewHold(v, policy) {
		s.mutex.Unlock()
		return nil // SetPolicy has requested another pass.
	}
	deleted.advanceHorizons(s.horizons)
	if deleted.cause == cluster.CauseDiskFull {
		d.lastFullAt = time.Now()
		d.counters.EvictedBytes += v.size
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
