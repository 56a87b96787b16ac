package mediaclock

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// The assumptions behind the bounds.
const (
	// maxDrift is the largest rate error of a working clock.
	maxDrift = 500e-6
	// minTimeError covers the cluster clock's error, and the inaccuracy of a camera's sender reports. A frame that
	// arrives within it of the upper bound is timely.
	minTimeError = 100 * time.Millisecond
	// maxEncoderDelay is how long before PLAY a session's first frame can be captured, unless it is a keyframe.
	maxEncoderDelay = time.Second
	// maxQueueDelay is the longest queue that can build up steadily without a loss. It is also the GOP duration
	// of a camera whose second keyframe has not arrived yet.
	maxQueueDelay = 10 * time.Second
	// maxBacklog is the largest age that a sender report or a jump can give to a session's first frames.
	maxBacklog = time.Minute
)

const (
	windowDuration = time.Second
	minLateness    = 5 * minTimeError
	// A session that stays late without loss for this many windows has an RTP clock that paused or runs slow.
	lateWindowsWithoutReports = 30
	lateWindowsWithReports    = 300
	// maxEarliness is how early a session can date frames before it recognizes a slow RTP clock: minLateness, and three
	// windows at half the right rate.
	maxEarliness = minLateness + 3*windowDuration/2
	// minWrongRateCount is how many windows or reports in a row must show a wrong clock rate before it is reported.
	minWrongRateCount = 5
)

// originBounds holds the bounds of the origin, which is the time of media time zero.
type originBounds struct {
	// latest is the least arrival time minus media time of any frame, plus the drift since that frame. It is zero
	// before the first frame. reportLatest is the upper bound from sender reports, or zero.
	latest, reportLatest clock.Time
	earliest             clock.Time
	gain                 time.Duration // the sum of the rises of earliest that hold for past frames too
	mediaTime            time.Duration // of the newest frame
	// slowRate is the drift allowance of an RTP clock that seems slow, and otherwise zero.
	slowRate float64
	// mayBeSlow is true while the lateness grows as with a slow RTP clock, and hasSeemedSlow once it has.
	mayBeSlow, hasSeemedSlow bool
	lastBound                clock.Time // the arrival time minus the media time of the newest frame
	// doReportsAgree is true if the RTP clock kept pace with the camera's wall clock between its last two reports.
	doReportsAgree   bool
	disagreeingCount int // of consecutive reports that disagreed with the previous one

	window         window
	previousBound  clock.Time // window.bound of the previous window
	initial        window     // the first window, with latest at its end as its bound
	timelyLatest   clock.Time // latest at the end of the last timely window
	timelyUntil    clock.Time
	lateCount      int // of consecutive late windows
	wrongRateCount int // of consecutive windows in which the RTP clock seemed slow or fast
}

// window summarizes the frames that arrived within windowDuration.
type window struct {
	start, bound clock.Time
	mediaTime    time.Duration // at start
	hasLoss      bool
}

func (o *originBounds) getLatest() clock.Time {
	if o.reportLatest == 0 || o.slowRate > 0 {
		return o.latest
	}
	return min(o.latest, o.reportLatest)
}

func (o *originBounds) observeFrame(position Position) {
	arrival := position.sample.Arrival
	bound := arrival.Add(-position.presentation)
	if o.latest == 0 {
		o.latest, o.window = bound, window{start: arrival, bound: bound}
	}
	if arrival.Sub(o.window.start) >= windowDuration {
		o.finishWindow(arrival)
		o.previousBound, o.window = o.window.bound, window{start: arrival, bound: bound, mediaTime: o.mediaTime}
	}
	o.window.bound, o.window.hasLoss = min(o.window.bound, bound), o.window.hasLoss || position.LossBefore
	if position.presentation >= o.mediaTime {
		o.lastBound = bound
	}
	elapsed := float64(max(position.presentation-o.mediaTime, 0))
	o.mediaTime = max(o.mediaTime, position.presentation)
	o.latest = min(o.latest+clock.Time(elapsed*(maxDrift+o.slowRate)), bound)
	if o.reportLatest != 0 {
		o.reportLatest += clock.Time(elapsed * maxDrift)
	}
	o.resolveContradiction()
}

// isInFirstWindow reports whether all frames so far have arrived within windowDuration of the first.
func (o *originBounds) isInFirstWindow() bool { return o.previousBound == 0 }

// raiseEarliest applies a lower bound, unless the upper bound disproves it.
func (o *originBounds) raiseEarliest(bound clock.Time) {
	if bound.Sub(o.getLatest()) < minTimeError {
		o.gain, o.earliest = o.gain+max(bound.Sub(o.earliest), 0), max(o.earliest, bound)
	}
}

// resolveContradiction replaces a lower bound that a longer backlog or a fast RTP clock has disproved.
func (o *originBounds) resolveContradiction() {
	if o.earliest.Sub(o.getLatest()) >= minTimeError {
		o.earliest = o.getLatest().Add(-maxEncoderDelay)
	}
}

func (o *originBounds) finishWindow(now clock.Time) {
	if o.previousBound == 0 {
		o.initial = window{start: o.window.start, bound: o.latest, mediaTime: o.window.mediaTime}
		o.previousBound, o.timelyLatest, o.timelyUntil = o.window.bound, o.latest, o.window.start
	}
	lateness, growth := o.window.bound.Sub(o.latest), o.window.bound.Sub(o.previousBound)
	if lateness < minTimeError {
		// A small change between timely windows is drift, which moves both bounds.
		if drift := o.latest.Sub(o.timelyLatest); drift.Abs() < minTimeError {
			o.earliest = o.earliest.Add(drift)
		}
		o.timelyLatest, o.timelyUntil = o.latest, o.window.start
	}
	// A stream that loses frames, catches up or hardly advances is congested.
	span := now.Sub(o.window.start)
	if lateness < minLateness || o.window.hasLoss || growth < -span/10 || growth > span*6/10 {
		o.lateCount = 0
	} else {
		o.lateCount++
	}
	o.mayBeSlow = lateness >= minTimeError && !o.window.hasLoss && growth > 0 && growth <= span*6/10 && o.isProportional(lateness)
	o.hasSeemedSlow = o.hasSeemedSlow || o.mayBeSlow
	o.updateSlowRate(lateness)
	if o.slowRate > 0 || growth < -span/100 {
		o.wrongRateCount++
	} else {
		o.wrongRateCount = 0
	}
}

// isProportional reports whether the session was timely only at its start, as with a slow clock, whose lateness is
// proportional to the session's age.
func (o *originBounds) isProportional(lateness time.Duration) bool {
	age, timelyAge := o.window.start.Sub(o.initial.start), o.timelyUntil.Sub(o.initial.start)
	return timelyAge.Seconds()*lateness.Seconds() <= 1.5*minTimeError.Seconds()*age.Seconds()
}

// getSlowClockAllowance returns how far the lower bounds are lowered. If the RTP clock may be slow, another session may have
// dated the same frames too early, and a join has to recognize them.
func (o *originBounds) getSlowClockAllowance() time.Duration {
	if o.hasSeemedSlow && !o.doReportsAgree {
		return maxEarliness
	}
	return 0
}

// updateSlowRate lets latest follow the arrivals while the RTP clock may be slow. A growing queue looks the same,
// so earliest follows only by the part that exceeds maxQueueDelay.
func (o *originBounds) updateSlowRate(lateness time.Duration) {
	isSlow := o.lateCount >= lateWindowsWithReports ||
		!o.doReportsAgree && (o.lateCount >= lateWindowsWithoutReports || o.lateCount >= 2 && o.isProportional(lateness))
	if isSlow {
		o.latest, o.lateCount = o.window.bound, 0
	} else if o.slowRate == 0 {
		return
	}
	rise := o.latest.Sub(o.initial.bound)
	o.slowRate = 0
	if rise >= minLateness {
		o.slowRate = 1.25 * rise.Seconds() / max(o.mediaTime-o.initial.mediaTime, windowDuration).Seconds()
	}
	o.earliest = max(o.earliest, o.latest.Add(-maxQueueDelay-maxEncoderDelay))
}

// observeLag moves the bounds of a session whose RTP clock has fallen behind the camera's wall clock by lag. bound
// is the reporting packet's arrival minus its media time. A lag that contradicts it is a step of the wall clock.
func (o *originBounds) observeLag(lag time.Duration, bound clock.Time) {
	if o.earliest.Add(lag).Sub(bound) < minTimeError {
		o.latest, o.earliest = min(o.latest.Add(lag), bound), o.earliest.Add(lag)
	}
}

// getClockRate returns the RTP clock's rate as a multiple of the right one, or zero unless that is far from 1.
func (o *originBounds) getClockRate() float64 {
	if o.wrongRateCount < minWrongRateCount && o.disagreeingCount < minWrongRateCount ||
		o.initial.start == 0 || o.window.start == o.initial.start {
		return 0
	}
	return (o.window.mediaTime - o.initial.mediaTime).Seconds() / o.window.start.Sub(o.initial.start).Seconds()
}

// adjustTimes adds step to each of times that is not zero.
func adjustTimes(step time.Duration, times ...*clock.Time) {
	for _, instant := range times {
		if *instant != 0 {
			*instant = instant.Add(step)
		}
	}
}
