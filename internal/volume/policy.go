package volume

import (
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/clock"
)

// Policy decides what retention deletes.
type Policy struct {
	// Retention is how long video is kept. With zero, video is kept until the quota is reached, and
	// its deletion then counts as expiry.
	Retention time.Duration
	// Holds lists, by camera, the intervals whose segments are never deleted.
	Holds map[string][]clock.Interval
}

func (p *Policy) isHeld(camera string, interval clock.Interval) bool {
	return slices.ContainsFunc(p.Holds[camera], interval.Overlaps)
}

// SetPolicy replaces the retention policy, which the caller must not modify afterwards. Nothing is
// deleted before the first call. Once it returns, no segment that policy holds is deleted.
func (s *Store) SetPolicy(policy Policy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.policy != nil && s.policy.Retention == policy.Retention && maps.EqualFunc(s.policy.Holds, policy.Holds, slices.Equal) {
		return
	}
	s.policy = &policy
	for _, d := range s.disks {
		d.reclaimSignal.notify()
	}
}

// getExpiryCutoff returns the time at or before which video has expired. The present counts as no
// later than the newest video plus the monotonic time since it arrived, so a node that starts with
// its clock set to the future deletes nothing. The caller holds Store.mutex.
func (s *Store) getExpiryCutoff() clock.Time {
	if s.policy.Retention == 0 {
		return 0
	}
	return min(s.options.Now(), s.newestVideo.Add(time.Since(s.newestVideoAt))).Add(-s.policy.Retention)
}
