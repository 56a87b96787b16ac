package mediaclock

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/clock"
)

const (
	// A session is anchored once its estimate has improved by less than settleTolerance for
	// settleDuration, or maxOpeningDuration after its first frame.
	settleDuration     = 150 * time.Millisecond
	settleTolerance    = 30 * time.Millisecond
	maxOpeningDuration = 3 * time.Second
	// maxBacklog is the largest age that a sender report or a jump can give to a session's first frames.
	maxBacklog    = time.Minute
	maxReportLead = 250 * time.Millisecond

	driftDivisor = 2000 // limits drift correction to 500 ppm
	// maxFutureTime is how far a capture time may exceed the arrival before it is corrected at once.
	maxFutureTime  = 5 * time.Millisecond
	windowDuration = 2 * time.Second
	minLateness    = 500 * time.Millisecond
)

// A stream that stays late either is delayed in transit or has an RTP clock that paused or runs slow.
// These are the numbers of late windows before it is anchored again, by what its sender reports say.
const (
	lateWindowsIfReportIsPunctual = 1
	lateWindowsWithoutReport      = 15
	lateWindowsIfReportIsDelayed  = 150
)

// anchor estimates origin, the cluster time of media time zero. Each arrival minus its media time is an
// upper bound of it.
type anchor struct {
	origin    clock.Time // zero before the first frame
	anchored  bool
	startedAt clock.Time

	firstArrival   clock.Time
	improvedAt     clock.Time
	improvedOrigin clock.Time

	// windowBounds holds the least upper bound of each recent window, the current one first.
	windowBounds  [8]clock.Time
	windowStart   clock.Time
	windowHasLoss bool
	slewedUntil   time.Duration

	lateWindowCount int
	lateWindowLimit int
	// cameraClockOffset is arrival minus camera time of the latest punctual sender report.
	cameraClockOffset time.Duration
	reportBound       clock.Time
}

// getMediaTimeLimit returns the latest media time that a frame arriving at arrival can have.
func (a *anchor) getMediaTimeLimit(arrival clock.Time) time.Duration {
	if !a.anchored {
		return arrival.Sub(a.origin) + maxBacklog/2
	}
	return arrival.Sub(a.origin)
}

func (a *anchor) observeFrame(position Position) {
	arrival := position.sample.Arrival
	bound := arrival.Add(-position.presentation)
	if a.origin == 0 {
		a.origin, a.improvedOrigin = bound, bound
		a.firstArrival, a.improvedAt, a.windowStart = arrival, arrival, arrival
		a.lateWindowLimit = lateWindowsWithoutReport
		for index := range a.windowBounds {
			a.windowBounds[index] = bound
		}
	}
	if arrival.Sub(a.windowStart) >= windowDuration {
		a.checkLateness()
		copy(a.windowBounds[1:], a.windowBounds[:])
		a.windowBounds[0], a.windowStart, a.windowHasLoss = bound, arrival, false
	}
	a.windowHasLoss = a.windowHasLoss || position.LossBefore
	a.applyBound(bound, arrival)
	if elapsed := position.presentation - a.slewedUntil; elapsed > 0 {
		if drift, limit := slices.Min(a.windowBounds[:]).Sub(a.origin), elapsed/driftDivisor; drift < minLateness {
			a.origin = a.origin.Add(min(max(drift, -limit), limit))
		}
		a.slewedUntil = position.presentation
	}
}

func (a *anchor) applyBound(bound, arrival clock.Time) {
	a.windowBounds[0] = min(a.windowBounds[0], bound)
	if a.anchored {
		a.origin = min(a.origin, bound.Add(maxFutureTime))
		return
	}
	a.origin = min(a.origin, bound)
	if a.improvedOrigin.Sub(a.origin) > settleTolerance {
		a.improvedOrigin, a.improvedAt = a.origin, arrival
	}
}

func (a *anchor) observeIdle(now clock.Time) {
	if a.origin != 0 && (now.Sub(a.improvedAt) >= settleDuration || now.Sub(a.firstArrival) >= maxOpeningDuration) {
		a.anchored = true
	}
}

// observeReport uses a report whose timestamp has the given media time and lead over the newest frame.
// The report's timestamp is the camera's "now", so its bound is free of encoding and queueing delay.
func (a *anchor) observeReport(report SenderReport, mediaTime, lead time.Duration) {
	clockOffset := report.Arrival.Sub(report.CameraTime)
	lateness := report.Arrival.Add(-mediaTime).Sub(a.origin)
	if lateness > minLateness {
		switch transitDelay := clockOffset - a.cameraClockOffset; {
		case transitDelay.Abs() < minLateness/2:
			a.lateWindowLimit = lateWindowsIfReportIsPunctual
		case (transitDelay - lateness).Abs() < minLateness/2:
			a.lateWindowLimit = lateWindowsIfReportIsDelayed
		}
		return
	}
	if lead > maxBacklog || a.anchored && lateness < -maxReportLead {
		return // The report belongs to a clock step whose first frame has not been observed yet.
	}
	a.cameraClockOffset = clockOffset
	bound, previousBound := report.Arrival.Add(-mediaTime), a.reportBound
	a.reportBound = bound
	switch {
	case a.anchored && previousBound != 0: // Two reports must agree, since one can precede a small step.
		a.windowBounds[0] = min(a.windowBounds[0], max(bound, previousBound))
	case a.anchored:
	case a.startedAt <= report.CameraTime && report.CameraTime < report.Arrival:
		// The camera's clock is synchronized, so our own read delay drops out.
		a.applyBound(report.CameraTime.Add(-mediaTime), max(report.Arrival, a.firstArrival))
	default:
		a.applyBound(bound, max(report.Arrival, a.firstArrival))
	}
}

// reopen makes the caller hold frames again until their delay has settled.
func (a *anchor) reopen(now clock.Time) {
	a.anchored, a.improvedOrigin = false, a.origin
	a.startedAt, a.firstArrival, a.improvedAt = now, now, now
}

// checkLateness runs at the end of a window. A stream that catches up, loses frames or hardly advances
// is congested, so its frames keep their age.
func (a *anchor) checkLateness() {
	lateness, growth := a.windowBounds[0].Sub(a.origin), a.windowBounds[0].Sub(a.windowBounds[1])
	switch {
	case lateness < minLateness:
		a.lateWindowCount, a.lateWindowLimit = 0, lateWindowsWithoutReport
	case a.windowHasLoss || growth < -windowDuration/10 || growth > windowDuration*6/10:
		a.lateWindowCount = 0
	default:
		a.lateWindowCount++
	}
	if a.lateWindowCount >= a.lateWindowLimit {
		a.origin, a.lateWindowCount = a.windowBounds[0], 0
		for index := range a.windowBounds {
			a.windowBounds[index] = a.origin
		}
	}
}

func (a *anchor) adjustClock(step time.Duration) {
	a.startedAt = a.startedAt.Add(step)
	if a.origin == 0 {
		return
	}
	for _, instant := range []*clock.Time{&a.origin, &a.firstArrival, &a.improvedAt, &a.improvedOrigin, &a.windowStart} {
		*instant = instant.Add(step)
	}
	for index, bound := range a.windowBounds {
		a.windowBounds[index] = bound.Add(step)
	}
	a.cameraClockOffset, a.reportBound = a.cameraClockOffset+step, 0
}
