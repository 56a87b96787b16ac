package mediaclock

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// A queue either grows or drains, so a delay that keeps returning to its minimum has no queue in it. That
// takes requiredPunctualCount frames within settleTolerance of the minimum, punctualSpacing apart.
const (
	requiredPunctualCount = 3
	punctualSpacing       = 200 * time.Millisecond
)

// maxAssumedDelay limits the correction for a camera whose start delay is unknown. If that delay is taken
// for a queue, an alert that is delivered within 3 s is still younger than the 10 s that make it stale.
const maxAssumedDelay = 6 * time.Second

// startHistory describes how long after a PLAY request a camera captures a session's first frame. It
// outlives a session. Its durations are zero while unknown.
type startHistory struct {
	// startDelay is that of the last session with punctual frames. It is negative for a cached keyframe.
	startDelay    time.Duration
	frameInterval time.Duration
	keyframes     keyframeSchedule
}

// opening decides whether a session's least-delayed frame can still have waited in a queue, as every frame
// does on a congested network. Until then the PLAY request limits the origin. See journal/capture-time.md.
type opening struct {
	history *startHistory
	// playTime is no earlier than the previous session's video, so the limit makes no new frame a duplicate.
	playTime clock.Time
	// previousEnd is the capture time of the previous session's last frame.
	previousEnd clock.Time
	// responseTime is when the camera answered the PLAY request. Both are zero without a response.
	responseTime, responseArrival clock.Time
	// isConfirmed is set once punctual frames or a sender report exclude a queue, or after maxBacklog.
	isConfirmed      bool
	startsAtKeyframe bool
	isStartMissing   bool // frames before the first one are lost

	steadiness    steadiness
	leastBound    clock.Time
	punctualCount int
	punctualTime  time.Duration // media time of the last counted frame

	lastDecode, lastKeyframeDecode time.Duration
	isGOPComplete                  bool // no frame is missing since lastKeyframeDecode
}

// observeFrame takes a frame and the upper bound of the origin that it gives.
func (o *opening) observeFrame(position Position, bound clock.Time) {
	isFirst := o.leastBound == 0
	if isFirst {
		o.startsAtKeyframe, o.isStartMissing = position.sample.Keyframe, o.isStartMissing || position.sample.FramesMissing
	}
	o.measureIntervals(position, isFirst)
	if o.isConfirmed {
		return
	}
	o.steadiness.observeFrame(position, bound)
	switch delay := bound.Sub(o.leastBound); {
	case isFirst || delay < -settleTolerance:
		o.leastBound, o.punctualCount, o.punctualTime = bound, 0, position.presentation
	case position.LossBefore: // A queue that overflows repeats its delays too.
		o.punctualCount, o.punctualTime = 0, position.presentation
	case delay < settleTolerance && position.presentation-o.punctualTime >= punctualSpacing:
		o.punctualCount, o.punctualTime = o.punctualCount+1, position.presentation
	}
	if o.punctualCount == requiredPunctualCount && !o.isStartMissing {
		o.history.startDelay = o.leastBound.Sub(o.playTime)
	}
	o.isConfirmed = o.punctualCount == requiredPunctualCount || position.presentation > maxBacklog
}

func (o *opening) measureIntervals(position Position, isFirst bool) {
	if isFirst || position.sample.FramesMissing {
		o.isGOPComplete = false
	} else {
		o.history.frameInterval = position.decode - o.lastDecode
	}
	o.lastDecode = position.decode
	if position.sample.Keyframe {
		if o.isGOPComplete {
			o.history.keyframes.observeInterval(position.decode - o.lastKeyframeDecode)
		}
		o.lastKeyframeDecode, o.isGOPComplete = position.decode, true
	}
}

// limitOrigin lowers an unconfirmed origin to the latest capture time of the session's first frame. A
// camera starts with a cached keyframe, its next frame or, at the latest, its next keyframe.
func (o *opening) limitOrigin(origin clock.Time) clock.Time {
	maxWait, mayAwaitKeyframe := o.history.frameInterval, o.startsAtKeyframe && o.history.startDelay >= 0
	if mayAwaitKeyframe {
		maxWait = o.history.keyframes.interval
	}
	switch {
	case o.isConfirmed || o.isStartMissing || mayAwaitKeyframe && maxWait == 0:
		return origin
	case o.startsAtKeyframe && !mayAwaitKeyframe:
		// A camera that caches its keyframe does not restart its GOP for a session.
		return min(origin, o.history.keyframes.predictLatest(clock.Interval{Start: o.previousEnd, End: o.playTime}))
	case o.history.startDelay != 0:
		return min(origin, o.playTime.Add(max(maxWait, o.history.startDelay)))
	case o.steadiness.isSteady || o.responseArrival == 0:
		return origin
	}
	// The link has just delivered the response, so a long silence after it is the camera's.
	if silence := o.steadiness.firstArrival.Sub(o.responseArrival); silence > maxJitter {
		maxWait = max(maxWait, silence)
	}
	return max(min(origin, max(o.playTime, o.responseTime).Add(maxWait)), origin.Add(-maxAssumedDelay))
}

func (o *opening) adjustClock(step time.Duration) {
	for _, instant := range []*clock.Time{
		&o.playTime, &o.responseTime, &o.responseArrival, &o.leastBound, &o.steadiness.firstArrival,
		&o.history.keyframes.lastTime,
	} {
		if *instant != 0 {
			*instant = instant.Add(step)
		}
	}
}
