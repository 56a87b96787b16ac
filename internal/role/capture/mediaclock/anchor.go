package mediaclock

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// A session is anchored once its opening is confirmed and its estimate has improved by less than
	// settleTolerance for settleDuration, with minPacedFrameCount frames that came in real time: a burst can
	// stall for a moment. Without those it takes unpacedSettleDuration. The limit is maxOpeningDuration
	// from its first frame.
	minPacedFrameCount    = 3
	unpacedSettleDuration = time.Second
	settleDuration        = 150 * time.Millisecond
	settleTolerance       = 30 * time.Millisecond
	maxOpeningDuration    = 3 * time.Second
	// maxBacklog is the largest age that a sender report or a jump can give to a session's first frames.
	maxBacklog          = time.Minute
	maxReportLead       = 250 * time.Millisecond
	maxCameraClockError = time.Second

	driftDivisor = 2000 // limits drift correction to 500 ppm
	// maxFutureTime is how far a capture time may exceed the arrival before it is corrected at once.
	maxFutureTime  = 5 * time.Millisecond
	windowDuration = 2 * time.Second
	minLateness    = 500 * time.Millisecond
)

// A stream that stays late without loss either is delayed in transit or has an RTP clock that paused or
// runs slow. Unless a sender report proves the latter, it is anchored again after this many windows.
const (
	lateWindowsWithoutReport     = 15
	lateWindowsIfReportIsDelayed = 150
)

// cameraClock relates the camera's wall clock to the cluster's. It outlives a session.
type cameraClock struct {
	known  bool
	offset time.Duration // cluster time minus camera time
}

// anchor estimates origin, the cluster time of media time zero. Each arrival minus its media time is an
// upper bound of it.
type anchor struct {
	origin    clock.Time // zero before the first frame
	anchored  bool
	startedAt clock.Time
	resumedAt clock.Time // the end of the latest pause
	opening   opening

	firstArrival    clock.Time
	improvedAt      clock.Time
	improvedOrigin  clock.Time
	pacedFrameCount int
	previousArrival clock.Time
	previousDecode  time.Duration

	// windowBounds holds the least upper bound of each recent window, the current one first.
	windowBounds  [8]clock.Time
	windowStart   clock.Time
	windowHasLoss bool
	slewedUntil   time.Duration

	lateWindowCount int
	lateWindowLimit int
	// provenLag is how far the RTP clock has fallen behind the camera's wall clock.
	provenLag   time.Duration
	cameraClock *cameraClock
	reportBound clock.Time // of the previous sender report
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
		a.firstArrival, a.improvedAt, a.windowStart = max(arrival, a.resumedAt), max(arrival, a.resumedAt), arrival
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
	if arrival.Sub(a.previousArrival) > (position.decode-a.previousDecode)/2 {
		a.pacedFrameCount++
	}
	a.previousArrival, a.previousDecode = arrival, position.decode
	a.opening.observeFrame(position, bound)
	a.applyBound(bound, arrival)
	if position.sample.Keyframe && a.opening.isConfirmed {
		a.opening.history.keyframes.lastTime = a.origin.Add(position.presentation)
	}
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
		a.improvedOrigin, a.improvedAt, a.pacedFrameCount = a.origin, arrival, 0
	}
}

func (a *anchor) observeIdle(now clock.Time) {
	required := unpacedSettleDuration
	if a.pacedFrameCount >= minPacedFrameCount {
		required = settleDuration
	}
	isSettled := a.opening.isConfirmed && now.Sub(a.improvedAt) >= required
	if a.origin != 0 && (isSettled || now.Sub(a.firstArrival) >= maxOpeningDuration) {
		a.anchored = true
	}
}

// observePause excludes a pause from the time that a session has for settling: no backlog drains meanwhile.
func (a *anchor) observePause(duration time.Duration, now clock.Time) {
	a.resumedAt = now
	if !a.anchored {
		a.firstArrival, a.improvedAt = a.firstArrival.Add(duration), a.improvedAt.Add(duration)
	}
}

// observeReport uses a report whose timestamp has the given media time and lead over the newest frame.
// The report's timestamp is the camera's "now", so its bound is free of encoding and queueing delay.
func (a *anchor) observeReport(report SenderReport, mediaTime, lead time.Duration) {
	bound, previousBound := report.Arrival.Add(-mediaTime), a.reportBound
	a.reportBound = bound
	if lead > maxBacklog {
		return // The report belongs to a clock step whose first frame has not been observed yet.
	}
	// The camera's clock, if it is plausible, dates the first report however long that was in transit.
	// Before any measurement it is assumed to be synchronized.
	sentAt := report.CameraTime.Add(a.cameraClock.offset)
	if previousBound == 0 && (a.cameraClock.known || !a.anchored) && a.startedAt.Sub(sentAt) < maxCameraClockError {
		a.applyBound(min(max(sentAt, a.startedAt), report.Arrival).Add(-mediaTime), max(report.Arrival, a.firstArrival))
		a.opening.isConfirmed = a.opening.isConfirmed || sentAt.Sub(report.Arrival) < maxReportLead
	} else if !a.anchored {
		a.applyBound(bound, max(report.Arrival, a.firstArrival))
	} else if previousBound != 0 && a.origin.Sub(bound) < maxReportLead {
		// Two reports must agree, since one can precede a small step.
		a.windowBounds[0] = min(a.windowBounds[0], max(bound, previousBound))
	}
	a.opening.isConfirmed = a.opening.isConfirmed || report.Arrival.Sub(a.startedAt) < maxReportLead
	a.compareClocks(a.origin.Add(mediaTime).Sub(report.CameraTime), bound.Sub(a.origin))
}

// compareClocks takes the camera's clock offset that a report implies, which no delay can change, and the
// report's lateness.
func (a *anchor) compareClocks(offset, lateness time.Duration) {
	switch lag := a.cameraClock.offset - offset; {
	case lateness.Abs() < maxReportLead:
		*a.cameraClock = cameraClock{known: true, offset: offset}
	case lateness < minLateness || !a.cameraClock.known:
	case lag.Abs() < maxReportLead:
		a.lateWindowLimit = lateWindowsIfReportIsDelayed
	case lag > 0 && lag < lateness+maxReportLead:
		a.provenLag = lag + maxReportLead // The reference offset can include that much lag.
	}
}

// reopen makes the caller hold frames again until their delay has settled.
func (a *anchor) reopen(now clock.Time) {
	a.anchored, a.improvedOrigin, a.pacedFrameCount = false, a.origin, 0
	a.startedAt, a.firstArrival, a.improvedAt = now, max(now, a.resumedAt), max(now, a.resumedAt)
}

// checkLateness runs at the end of a window. A stream that catches up, loses frames or hardly advances
// is congested, so its frames keep their age.
func (a *anchor) checkLateness() {
	lateness, growth := a.windowBounds[0].Sub(a.origin), a.windowBounds[0].Sub(a.windowBounds[1])
	switch {
	case lateness < minLateness:
		a.lateWindowCount, a.lateWindowLimit, a.provenLag = 0, lateWindowsWithoutReport, 0
	case a.windowHasLoss || growth < -windowDuration/10 || growth > windowDuration*6/10:
		a.lateWindowCount = 0
	default:
		a.lateWindowCount++
	}
	if a.lateWindowCount >= a.lateWindowLimit {
		a.provenLag = lateness
	}
	if a.provenLag > 0 && a.lateWindowCount > 0 {
		a.origin, a.lateWindowCount, a.provenLag = a.origin.Add(min(lateness, a.provenLag)), 0, 0
		for index := range a.windowBounds {
			a.windowBounds[index] = a.origin
		}
	}
}

func (a *anchor) adjustClock(step time.Duration) {
	a.startedAt, a.resumedAt = a.startedAt.Add(step), a.resumedAt.Add(step)
	a.opening.adjustClock(step)
	if a.origin == 0 {
		return
	}
	for _, instant := range []*clock.Time{&a.origin, &a.firstArrival, &a.improvedAt, &a.improvedOrigin, &a.windowStart} {
		*instant = instant.Add(step)
	}
	for index, bound := range a.windowBounds {
		a.windowBounds[index] = bound.Add(step)
	}
	a.cameraClock.offset += step
	if a.reportBound != 0 {
		a.reportBound = a.reportBound.Add(step)
	}
}
