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
	rateTolerance         = 1.02
	framingBytesPerSecond = 2 << 10
	// A node has a sample of a camera's video, which may be of its busiest hours. So that video must also exceed the
	// bitrate by minExcessShare of the budget.
	minExcessShare = 0.01
	// excessScansPerRetention bounds how often all extents are scanned.
	excessScansPerRetention = 1024
)

// excessSet selects the extents that are excess.
type excessSet struct {
	// ends has the time up to which a camera's unheld video is excess.
	ends  map[string]clock.Time
	holds *holdSet
}

// containsExtent is called under Store.mutex.
func (x *excessSet) containsExtent(e *extent) bool {
	end, hasExcess := x.ends[e.stream.camera]
	return hasExcess && e.end <= end && len(e.listHolds(x.holds)) == 0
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
	return s.isSpaceShort.Load() && s.policy != nil && s.policy.Retention > 0 && d.lastError == nil &&
		d.getAvailableShare() < excessEvictionShare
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

// findExcess gives each camera the part of the retention that its budget covers at the mean rate of its stored video.
// The caller holds Store.mutex.
func (s *Store) findExcess() *excessSet {
	storedBytes, storedSeconds := map[string]float64{}, map[string]float64{}
	for key, t := range s.streams {
		var bytes, seconds float64
		for _, e := range t.extents {
			if e.end > s.policy.ExpiryTime {
				bytes, seconds = bytes+float64(e.bytes), seconds+e.end.Sub(e.start).Seconds()
			}
		}
		storedBytes[key.camera] += bytes
		storedSeconds[key.camera] += seconds
	}
	excess, now := &excessSet{ends: map[string]clock.Time{}, holds: s.holds}, min(s.options.Now(), s.newestVideo)
	for camera, bytes := range storedBytes {
		declaredRate, seconds := s.policy.BytesPerSecond[camera], storedSeconds[camera]
		allowedBytes := (declaredRate*rateTolerance + framingBytesPerSecond) * seconds
		if declaredRate > 0 && bytes > allowedBytes+minExcessShare*declaredRate*s.policy.Retention.Seconds() {
			excess.ends[camera] = now.Add(-time.Duration(float64(s.policy.Retention) * allowedBytes / bytes))
		}
	}
	return excess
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
