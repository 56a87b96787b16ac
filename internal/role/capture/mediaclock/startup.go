package mediaclock

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// A session is anchored once its upper bound has fallen by less than settleTolerance for settleDuration, with
// minPacedFrameCount frames that came in real time: a burst can stall for a moment. Without those frames it takes
// windowDuration. The limit is maxStartupDuration from the first frame.
const (
	minPacedFrameCount = 3
	settleDuration     = 150 * time.Millisecond
	settleTolerance    = 30 * time.Millisecond
	maxStartupDuration = 3 * time.Second
)

// startupEstimator decides when the backlog that a session may start with has drained. Waiting for that makes
// the upper bounds of its frames tighter. They are valid either way.
type startupEstimator struct {
	isAnchored bool
	// isUnsettled is true if the upper bound was still falling at maxStartupDuration, as with a fast RTP clock.
	isUnsettled bool

	resumedAt       clock.Time // the end of the latest pause
	firstArrival    clock.Time
	improvedAt      clock.Time
	improvedBound   clock.Time
	pacedFrameCount int
	previousArrival clock.Time
	previousDecode  time.Duration
}

// restart makes the caller hold frames again until their delay has settled.
func (e *startupEstimator) restart(bound, now clock.Time) {
	now = max(now, e.resumedAt)
	e.isAnchored, e.isUnsettled, e.pacedFrameCount = false, false, 0
	e.improvedBound, e.firstArrival, e.improvedAt = bound, now, now
}

// observeFrame takes a frame and the upper bound of the origin after it.
func (e *startupEstimator) observeFrame(position Position, bound clock.Time) {
	arrival := position.sample.Arrival
	if e.firstArrival == 0 {
		e.restart(bound, arrival)
	}
	if arrival.Sub(e.previousArrival) > (position.decode-e.previousDecode)/2 {
		e.pacedFrameCount++
	}
	e.previousArrival, e.previousDecode = arrival, position.decode
	if e.improvedBound.Sub(bound) > settleTolerance {
		e.improvedBound, e.improvedAt, e.pacedFrameCount = bound, max(arrival, e.resumedAt), 0
	}
}

func (e *startupEstimator) observeIdle(now clock.Time) {
	if e.isAnchored || e.firstArrival == 0 {
		return
	}
	required := windowDuration
	if e.pacedFrameCount >= minPacedFrameCount {
		required = settleDuration
	}
	isSettled := now.Sub(e.improvedAt) >= required
	e.isAnchored = isSettled || now.Sub(e.firstArrival) >= maxStartupDuration
	e.isUnsettled = e.isAnchored && !isSettled
}

// observePause excludes a pause from the time that a session has for settling: no backlog drains meanwhile.
func (e *startupEstimator) observePause(duration time.Duration, now clock.Time) {
	e.resumedAt = now
	adjustTimes(duration, &e.firstArrival, &e.improvedAt)
}
