package rtsp

import (
	"cmp"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// assumedStartInterval is the distance of the starting points in a stream that uses intra refresh and marks no cycle.
const assumedStartInterval = 4 * time.Second

// refreshTracker chooses the starting points of a stream that uses intra refresh without recovery points. Such a stream
// cannot be told from one with a long GOP, so that is declared. Decoding can start at any of its frames, and best at
// those with parameter sets, by which x265 marks a cycle.
type refreshTracker struct {
	// hadKeyframes is true if the stream's previous session had periodic keyframes.
	hadKeyframes  bool
	keyframeCount int
	// absentSince is the arrival of the first frame, the last keyframe or the first frame after the last loss.
	absentSince clock.Time
	// isDecodable is true from a starting point until a loss.
	isDecodable bool
	// isActive is true from the first chosen starting point until a keyframe.
	isActive bool
	// nextStart is when a frame becomes a starting point, unless the stream marks one before.
	nextStart clock.Time
}

func (t *refreshTracker) hasPeriodicKeyframes() bool {
	return !t.isActive && (t.hadKeyframes || t.keyframeCount > 1)
}

// observeLoss takes the arrival of a frame whose predecessor was not received. A keyframe may have been in the loss.
func (t *refreshTracker) observeLoss(arrival clock.Time) {
	t.absentSince, t.isDecodable = arrival, false
	t.nextStart = min(cmp.Or(t.nextStart, clock.MaxTime), arrival.Add(assumedStartInterval))
}

func (t *refreshTracker) observeKeyframe(arrival clock.Time) {
	t.keyframeCount++
	t.absentSince, t.nextStart = arrival, arrival.Add(assumedStartInterval)
	t.isDecodable, t.isActive = true, false
}

// observeInterFrame reports whether the frame is a starting point.
func (t *refreshTracker) observeInterFrame(arrival clock.Time, hasParameterSets bool, mode cluster.RefreshMode) bool {
	isFirst := t.absentSince == 0
	if isFirst {
		t.observeLoss(arrival)
	}
	// Many cameras begin each session with their parameter sets, whatever its first frame is.
	isMarked := hasParameterSets && !isFirst
	lacksKeyframes := t.isActive || arrival.Sub(t.absentSince) > maxSuspension
	var isRefreshed bool
	switch mode {
	case cluster.RefreshByIntraBlocks:
		isRefreshed = lacksKeyframes || !t.hasPeriodicKeyframes()
	case cluster.RefreshUndeclared:
		isRefreshed = lacksKeyframes || !t.hasPeriodicKeyframes() && isMarked && !t.isDecodable
	}
	if !isRefreshed || !hasParameterSets && arrival < t.nextStart {
		t.isActive = t.isActive && isRefreshed
		return false
	}
	t.isActive, t.isDecodable, t.nextStart = true, true, arrival.Add(assumedStartInterval)
	if isMarked {
		t.nextStart = arrival.Add(maxSuspension)
	}
	return true
}
