package volume

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// Policy decides what retention deletes.
type Policy struct {
	// Retention is how long video is kept. With zero, video is kept until the quota is reached, and
	// its deletion then counts as expiry.
	Retention time.Duration
	// Holds lists, by camera, the intervals whose segments are never deleted. See ExtendToKeyframe.
	Holds map[string][]clock.Interval
}

// maxKeyframeDistance is how far a hold reaches back for a keyframe.
const maxKeyframeDistance = time.Minute

// GetHoldBounds returns the widest interval that ExtendToKeyframe can return for a hold.
func GetHoldBounds(hold clock.Interval) clock.Interval {
	return clock.Interval{Start: hold.Start.Add(-maxKeyframeDistance), End: hold.End}
}

// ExtendToKeyframe returns what a hold keeps of an epoch: its first frame needs the video from the
// preceding keyframe on. When this node has no such keyframe, it keeps the preceding minute.
func (s *Store) ExtendToKeyframe(ctx context.Context, camera string, epoch uint32, hold clock.Interval) (clock.Interval,
	error) {
	extended := GetHoldBounds(hold)
	headers, err := s.ListHeaders(ctx, camera, epoch, 0, clock.Interval{Start: extended.Start, End: hold.Start + 1},
		math.MaxInt)
	for _, header := range headers {
		if header.FirstKeyframe <= hold.Start {
			extended.Start = max(extended.Start, header.FirstKeyframe)
		}
	}
	return extended, err
}

// SetPolicy replaces the retention policy, which the caller must not modify afterwards. Nothing is
// deleted before the first call. Once it returns, no segment that policy holds is deleted.
func (s *Store) SetPolicy(policy Policy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.policy != nil && s.policy.Retention == policy.Retention && maps.EqualFunc(s.policy.Holds, policy.Holds,
		slices.Equal) {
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
