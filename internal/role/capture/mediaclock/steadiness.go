package mediaclock

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// A delay that varies by less than maxJitter during the first steadyDuration is jitter, not a queue.
	maxJitter      = 250 * time.Millisecond
	steadyDuration = 1500 * time.Millisecond
	// A queue spaces frames by their sizes, so it rarely gives requiredExactCount pairs of consecutive
	// frames the minimum delay within exactTolerance.
	requiredExactCount = 3
	exactTolerance     = 3 * time.Millisecond
)

// steadiness collects evidence against a queue that is too weak to confirm an opening. It suffices to
// attribute a late first frame to the camera's start delay. See journal/capture-time.md.
type steadiness struct {
	isSteady                 bool
	firstArrival, leastBound clock.Time
	// drainLimit is zero after a first keyframe, which may be a cached one. A bound below it shows a queue.
	drainLimit          clock.Time
	hasQueued, wasExact bool
	exactCount          int
}

// observeFrame takes a frame and the upper bound of the origin that it gives.
func (s *steadiness) observeFrame(position Position, bound clock.Time) {
	if s.firstArrival == 0 {
		s.firstArrival, s.leastBound = position.sample.Arrival, bound
		if !position.sample.Keyframe {
			s.drainLimit = bound.Add(-maxJitter)
		}
	}
	delay := bound.Sub(s.leastBound)
	if delay < -exactTolerance {
		s.leastBound, s.exactCount = bound, 0
	} else if delay < exactTolerance && s.wasExact {
		s.exactCount++
	}
	s.wasExact, s.hasQueued = delay < exactTolerance, s.hasQueued || delay >= maxJitter || bound < s.drainLimit
	s.isSteady = s.isSteady || s.exactCount >= requiredExactCount ||
		!s.hasQueued && position.sample.Arrival.Sub(s.firstArrival) >= steadyDuration
}
