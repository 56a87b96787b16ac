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
	// intervals has the time within which a camera's unheld video is excess.
	intervals map[string]clock.Interval
	holds     *holdSet
}

// containsExtent is called under Store.mutex.
func (x *excessSet) containsExtent(e *extent) bool {
	interval, hasExcess := x.intervals[e.stream.camera]
	return hasExcess && e.start >= interval.Start && e.end <= interval.End && len(e.listHolds(x.holds)) == 0
}

// rateLimit says that a camera's declared bitrate was at most bytesPerSecond throughout interval.
type rateLimit struct {
	bytesPerSecond float64
	interval       clock.Interval
}

// updateRateLimits takes a policy that was just received. The bitrates before this process's first policy are unknown.
// The caller holds Store.mutex.
func (s *Store) updateRateLimits(policy *Policy) {
	now, limits := s.options.Now(), make(map[string]rateLimit, len(policy.BytesPerSecond))
	for camera, bytesPerSecond := range policy.BytesPerSecond {
		previous, isKnown := s.rateLimits[camera]
		start := previous.interval.Start
		if !isKnown || bytesPerSecond < previous.bytesPerSecond {
			start = max(now, s.newestVideo)
		}
		limits[camera] = rateLimit{bytesPerSecond, clock.Interval{Start: start, End: now}}
	}
	s.rateLimits = limits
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

// findExcess considers only video that was recorded under a known rateLimit. The caller holds Store.mutex.
func (s *Store) findExcess() *excessSet {
	extentsByCamera := map[string][]*extent{}
	for key, t := range s.streams {
		limit := s.rateLimits[key.camera]
		for _, e := range t.extents {
			if limit.bytesPerSecond > 0 && e.start >= limit.interval.Start && e.start < limit.interval.End {
				extentsByCamera[key.camera] = append(extentsByCamera[key.camera], e)
			}
		}
	}
	excess := &excessSet{intervals: map[string]clock.Interval{}, holds: s.holds}
	for camera, extents := range extentsByCamera {
		limit := s.rateLimits[camera]
		if end, hasExcess := findExcessEnd(extents, limit.bytesPerSecond, s.policy.Retention); hasExcess {
			excess.intervals[camera] = clock.Interval{Start: limit.interval.Start, End: end}
		}
	}
	return excess
}

// findExcessEnd adds up one camera's extents from the newest, and returns the end of the one that exceeds the budget
// within a retention. The sum is a lower bound of what the camera sent, whichever part of its video other nodes have.
func findExcessEnd(extents []*extent, bytesPerSecond float64, retention time.Duration) (clock.Time, bool) {
	slices.SortFunc(extents, func(a, b *extent) int { return cmp.Compare(b.end, a.end) })
	remainingBytes := (bytesPerSecond*rateTolerance + framingBytesPerSecond) * retention.Seconds()
	windowStart, countedStart := extents[0].end.Add(-retention), clock.MaxTime
	for _, e := range extents {
		if e.start < windowStart || e.end > countedStart { // An overlapping extent may be another copy of the same video.
			continue
		}
		if remainingBytes, countedStart = remainingBytes-float64(e.bytes), e.start; remainingBytes < 0 {
			return e.end, true
		}
	}
	return 0, false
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
