package volume

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// CameraExpiry replaces Policy.ExpiryTime and Policy.Retention for one camera.
type CameraExpiry struct {
	// OwnRetention is zero if the camera has Policy.Retention.
	OwnRetention time.Duration
	Time         clock.Time
}

// expiry is the time at or before which unheld video has expired, with the retention that it follows.
type expiry struct {
	time      clock.Time
	retention time.Duration
}

// getDeletionTime precedes the expiry time, because the first unexpired frames depend on an expired keyframe.
func (x expiry) getDeletionTime() clock.Time {
	return x.time.Add(-cluster.ComputeDeletionDelay(x.retention))
}

func (p *Policy) getExpiry(camera string) expiry {
	if own, found := p.CameraExpiries[camera]; found {
		return expiry{own.Time, cmp.Or(own.OwnRetention, p.Retention)}
	}
	return expiry{p.ExpiryTime, p.Retention}
}

// GetExpiryTime returns the expiry time that the store obeys for a camera.
func (s *Store) GetExpiryTime(camera string) clock.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.policy == nil {
		return 0
	}
	return s.policy.getExpiry(camera).time
}

// getOwnRetention returns the CameraExpiry.OwnRetention of a camera or a row. The caller holds Store.mutex.
func (s *Store) getOwnRetention(camera string) time.Duration {
	if ownRetention, _, isRow := ParseRowName(camera); isRow || s.policy == nil {
		return ownRetention
	}
	return s.policy.CameraExpiries[camera].OwnRetention
}

// expirySet has the earliest expiry among the cameras of each CameraExpiry.OwnRetention. Its address identifies one
// version of the policy's expiry times and retentions.
type expirySet struct{ byRetention map[time.Duration]expiry }

// updateExpiries takes a policy before it is applied. The caller holds Store.mutex.
func (s *Store) updateExpiries(policy *Policy) {
	previous := cmp.Or(s.policy, &Policy{})
	if s.expiries != nil && previous.ExpiryTime == policy.ExpiryTime && previous.Retention == policy.Retention &&
		maps.Equal(previous.CameraExpiries, policy.CameraExpiries) {
		return
	}
	byRetention := map[time.Duration]expiry{0: {policy.ExpiryTime, policy.Retention}}
	for camera, own := range policy.CameraExpiries {
		if earliest, found := byRetention[own.OwnRetention]; !found || own.Time < earliest.time {
			byRetention[own.OwnRetention] = policy.getExpiry(camera)
		}
	}
	s.expiries = &expirySet{byRetention}
	if !maps.EqualFunc(previous.CameraExpiries, policy.CameraExpiries, func(a, b CameraExpiry) bool {
		return a.OwnRetention == b.OwnRetention
	}) {
		for _, d := range s.disks {
			for _, v := range d.volumes {
				v.parts = nil
				if v.state == volumeOpen && slices.ContainsFunc(v.extents, func(e *extent) bool {
					return policy.CameraExpiries[e.stream.camera].OwnRetention != v.ownRetention
				}) {
					v.needsClosing = true
				}
			}
		}
	}
}

// volumePart summarizes a volume's extents of the cameras that now have one retention. A volume has several parts only
// if the retention of some of its cameras has changed since it was written.
type volumePart struct {
	ownRetention        time.Duration
	interval            clock.Interval
	bytes, segmentCount int64
}

// listParts is called under Store.mutex, like the functions after it.
func (v *volume) listParts() []volumePart {
	if v.parts != nil {
		return v.parts
	}
	for _, e := range v.extents {
		retention := v.disk.store.getOwnRetention(e.stream.camera)
		index := slices.IndexFunc(v.parts, func(part volumePart) bool { return part.ownRetention == retention })
		if index < 0 {
			index, v.parts = len(v.parts), append(v.parts, volumePart{ownRetention: retention, interval: e.getRun().Interval()})
		}
		part := &v.parts[index]
		part.interval = clock.Interval{Start: min(part.interval.Start, e.start), End: max(part.interval.End, e.end)}
		part.bytes, part.segmentCount = part.bytes+int64(e.bytes), part.segmentCount+int64(e.length)
	}
	return v.parts
}

// hasPart reports whether a part of the volume and its expiry satisfy a predicate. The store has a policy.
func (v *volume) hasPart(isSelected func(video clock.Interval, limit expiry) bool) bool {
	return slices.ContainsFunc(v.listParts(), func(part volumePart) bool {
		return isSelected(part.interval, v.disk.store.expiries.byRetention[part.ownRetention])
	})
}

// isCoveredByPolicy reports whether the volume was closed before the expiry times were received.
func (v *volume) isCoveredByPolicy() bool {
	return v.disk.store.policy != nil && (v.wasClosedAtPolicy || v.getCounter() < v.disk.expiryCounterLimit)
}

// isExpired reports whether each part of a covered volume ends at or before its deletion time. Rows leave only by
// DropRow, because the cameras of a stripe can change their retention.
func (v *volume) isExpired() bool {
	if v.tier == tierRows {
		return v.disk.store.policy != nil && v.state != volumeOpen && len(v.extents) == 0
	}
	return v.isCoveredByPolicy() &&
		!v.hasPart(func(video clock.Interval, limit expiry) bool { return video.End > limit.getDeletionTime() })
}

// isKeptUntilSpaceIsNeeded reports whether an expired volume has video without a retention, or may have a keyframe on
// which unexpired frames depend.
func (v *volume) isKeptUntilSpaceIsNeeded() bool {
	return v.hasPart(func(video clock.Interval, limit expiry) bool {
		return limit.retention == 0 || !v.isKeyframeObsolete && video.End.Add(cluster.MaxKeyframeDistance) > limit.time
	})
}

// getEvictionRank orders evictions, also between nodes: the highest tier first, and then the volume that expires first.
// For video within its budget and with the cluster's retention, it is the volume's end.
func (v *volume) getEvictionRank() (rank clock.Time) {
	for _, part := range v.listParts() {
		if part.ownRetention != 0 {
			part.interval.End = part.interval.End.Add(part.ownRetention - v.disk.store.policy.Retention)
		}
		rank = max(rank, part.interval.End)
	}
	tier := v.getEvictionTier()
	if rank = cmp.Or(rank, v.interval.End); tier == tierExcess {
		rank = rank.Add(-time.Duration((v.computeOverrun() - 1) * float64(max(v.disk.store.options.Now().Sub(v.interval.End), 0))))
	}
	return rank.Add(-time.Duration(tier) * time.Duration(cluster.MaxRetention))
}
