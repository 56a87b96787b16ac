package volume

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// rateLimit says that a camera's declared bitrate was at most bytesPerSecond throughout interval, except in
// unknownIntervals.
type rateLimit struct {
	bytesPerSecond float64
	interval       clock.Interval
	// unknownIntervals reach from one policy to a later change of the camera. This node may have missed other changes.
	unknownIntervals []clock.Interval
}

func (l rateLimit) containsInterval(video clock.Interval) bool {
	return l.bytesPerSecond > 0 && video.Start >= l.interval.Start && video.Start < l.interval.End &&
		!slices.ContainsFunc(l.unknownIntervals, video.Overlaps)
}

// updateRateLimits takes a policy that was just received, before it is applied. The caller holds Store.mutex.
func (s *Store) updateRateLimits(policy *Policy) {
	// The node's clock may be unsynchronized and the policy delayed, so each bound takes the safer of the two times.
	now, committedAt := s.options.Now(), clock.Time(policy.Record.Revision*int64(time.Microsecond))
	start, end := max(now, committedAt, s.newestVideo), now
	if committedAt != 0 {
		end = min(now, committedAt)
	}
	limits := make(map[string]rateLimit, len(policy.BytesPerSecond))
	for camera, bytesPerSecond := range policy.BytesPerSecond {
		limit := rateLimit{bytesPerSecond: bytesPerSecond, interval: clock.Interval{Start: start, End: end}}
		previous, isKnown := s.rateLimits[camera]
		switch unchangedSince := policy.RateUnchangedSince[camera]; {
		case s.policy != nil && bytesPerSecond < s.policy.BytesPerSecond[camera]: // A restore also lowers it, undated.
		case isKnown:
			limit.interval.Start, limit.unknownIntervals = previous.interval.Start, slices.Clip(previous.unknownIntervals)
			for len(limit.unknownIntervals) > 0 && limit.unknownIntervals[0].End <= policy.ExpiryTime {
				limit.interval.Start = max(limit.interval.Start, limit.unknownIntervals[0].End)
				limit.unknownIntervals = limit.unknownIntervals[1:]
			}
			if unchangedSince > previous.interval.End {
				limit.unknownIntervals = append(limit.unknownIntervals,
					clock.Interval{Start: previous.interval.End, End: unchangedSince})
			}
		case unchangedSince != 0:
			limit.interval.Start = unchangedSince
		}
		limits[camera] = limit
	}
	s.rateLimits = limits
}
