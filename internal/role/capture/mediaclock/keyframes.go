package mediaclock

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// Two keyframe intervals that differ by at most maxIntervalJitter show a fixed GOP length.
	maxIntervalJitter = time.Millisecond
	// maxPredictionAge limits the clock drift in a prediction, and excludes most reboots of the camera.
	maxPredictionAge = time.Minute
)

// keyframeSchedule predicts the capture times of keyframes from those of an earlier session.
type keyframeSchedule struct {
	interval  time.Duration // of the latest complete GOP, or zero
	isRegular bool
	lastTime  clock.Time // of the latest keyframe of a confirmed session
}

func (k *keyframeSchedule) observeInterval(interval time.Duration) {
	k.interval, k.isRegular = interval, interval > 0 && (interval-k.interval).Abs() <= maxIntervalJitter
}

// predictLatest returns the time of the last keyframe within bounds, or bounds.End if it predicts none.
func (k *keyframeSchedule) predictLatest(bounds clock.Interval) clock.Time {
	age := bounds.End.Sub(k.lastTime)
	if !k.isRegular || k.interval > maxAssumedDelay || age < 0 || age > maxPredictionAge {
		return bounds.End
	}
	if predicted := k.lastTime.Add(age.Truncate(k.interval)); predicted > bounds.Start {
		return predicted
	}
	return bounds.End
}
