package volume

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
)

// A camera's budget is its declared bitrate for the retention. Its excess is the oldest video beyond that. While the
// cluster is short of space, a nearly full disk evicts excess by rewriting volumes without it, before a write has to
// evict whole volumes of all cameras.
const (
	// excessEvictionShare is the available share of a disk below which excess is evicted. It is admission's margin.
	excessEvictionShare = 0.05
	// A camera has no excess within rateTolerance of its bitrate, plus framingBytesPerSecond for the headers of frames.
	rateTolerance         = 1.03
	framingBytesPerSecond = 2 << 10
	// excessScansPerRetention bounds how often all extents are scanned.
	excessScansPerRetention = 1024
)

// excessSet selects the extents that are excess.
type excessSet struct {
	// ends has the time up to which a camera's unheld video within its limit is excess.
	ends   map[string]clock.Time
	limits map[string]rateLimit
	holds  *holdSet
}

// containsExtent is called under Store.mutex.
func (x *excessSet) containsExtent(e *extent) bool {
	end, hasExcess := x.ends[e.stream.camera]
	return hasExcess && e.end <= end && x.limits[e.stream.camera].containsInterval(e.getRun().Interval()) &&
		len(e.listHolds(x.holds)) == 0
}

// SetSpaceShort says whether control expects the cluster's disks to fill, which allows the eviction of excess.
func (s *Store) SetSpaceShort(isShort bool) { s.isSpaceShort.Store(isShort) }

func (d *disk) runExcessEviction() {
	for delay := maintenanceInterval; concurrency.Sleep(d.store.ctx, delay); {
		delay = maintenanceInterval
		if d.needsExcessEviction() {
			delay = max(delay, d.evictExcess()/excessScansPerRetention)
		}
	}
}

func (d *disk) needsExcessEviction() bool {
	s := d.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return d.isBelowShare(excessEvictionShare)
}

// isBelowShare reports whether the cluster is short of space, and less than availableShare of the disk is available. The
// caller holds Store.mutex.
func (d *disk) isBelowShare(availableShare float64) bool {
	s := d.store
	return s.isSpaceShort.Load() && s.policy != nil && s.policy.Retention > 0 && d.lastError == nil &&
		d.getAvailableShare() < availableShare
}

// evictExcess rewrites the volumes with excess, oldest first, until enough space is available. It returns the retention.
func (d *disk) evictExcess() time.Duration {
	s := d.store
	s.mutex.Lock()
	policy, excess := s.policy, s.findExcess()
	var candidates []deletion
	for _, v := range d.volumes {
		if v.isDeletable() && !slices.ContainsFunc(v.extents, (*extent).isUnreadable) &&
			slices.ContainsFunc(v.extents, func(e *extent) bool { return e.end > policy.ExpiryTime && excess.containsExtent(e) }) {
			candidates = append(candidates, deletion{volume: v, cause: cluster.CauseDiskFull, end: v.interval.End, excess: excess})
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(candidates, func(a, b deletion) int { return cmp.Compare(a.end, b.end) })
	for _, candidate := range candidates {
		if s.ctx.Err() != nil || !d.needsExcessEviction() || !s.hasSameBudgets(policy) {
			break
		}
		if err := d.rewriteVolume(candidate); err != nil && s.ctx.Err() == nil {
			d.logError("video above a camera's bitrate_mbps is kept because rewriting its volume failed", "error", err)
		}
	}
	return policy.Retention
}

func (s *Store) hasSameBudgets(earlier *Policy) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for camera, bytesPerSecond := range earlier.BytesPerSecond {
		if s.policy.BytesPerSecond[camera] != bytesPerSecond {
			return false
		}
	}
	return s.policy.Retention == earlier.Retention
}

// findExcess considers only video that was recorded under a known rateLimit. The caller holds Store.mutex.
func (s *Store) findExcess() *excessSet {
	excess := &excessSet{ends: map[string]clock.Time{}, limits: s.rateLimits, holds: s.holds}
	for camera, local := range s.listLocalUsage() {
		limit := s.rateLimits[camera]
		// Each list gives a lower bound. The longer one can give the lower, because its runs overlap.
		for _, runs := range [][]UsageRun{local, slices.Concat(local, s.peerUsage[camera])} {
			runs = slices.DeleteFunc(runs, func(run UsageRun) bool { return !limit.containsInterval(run.Interval) })
			if end, hasExcess := findExcessEnd(runs, limit.bytesPerSecond, s.policy.Retention); hasExcess {
				excess.ends[camera] = max(excess.ends[camera], end)
			}
		}
	}
	return excess
}

// findExcessEnd adds up one camera's runs from the newest, and returns the end of the one that exceeds the budget
// within a retention. The sum is a lower bound of what the camera sent, whichever part of its video runs lacks.
func findExcessEnd(runs []UsageRun, bytesPerSecond float64, retention time.Duration) (clock.Time, bool) {
	remainingBytes := addTolerance(bytesPerSecond) * retention.Seconds()
	for _, run := range selectDisjointRuns(runs, retention) {
		if remainingBytes -= float64(run.Bytes); remainingBytes < 0 {
			return run.Interval.End, true
		}
	}
	return 0, false
}

func addTolerance(bytesPerSecond float64) float64 {
	return bytesPerSecond*rateTolerance + framingBytesPerSecond
}

// rewriteVolume syncs the segments that are not excess in a new volume, and then deletes the old one. It copies without
// reclaimMutex, for which a live write may wait.
func (d *disk) rewriteVolume(deleted deletion) error {
	s, v := d.store, deleted.volume
	s.mutex.Lock()
	extents := slices.DeleteFunc(slices.Clone(v.extents), deleted.excess.containsExtent)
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
	if _, err := d.copySegments(kept); err != nil {
		return err
	}
	d.reclaimMutex.Lock()
	defer d.reclaimMutex.Unlock()
	d.deleteVolumes([]deletion{deleted}, deleted.excess.holds)
	return nil
}
