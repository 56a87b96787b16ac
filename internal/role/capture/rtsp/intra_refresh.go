package rtsp

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// unmarkedRefreshInterval is the distance of the keyframes that are assumed in a stream that marks none.
const unmarkedRefreshInterval = 4 * time.Second

// minPredictedLead is the refreshDetector.predictedLead that confirms a cycle, in which the intra blocks move on.
const minPredictedLead = 2

// refreshDetector finds the starting points of a stream that uses intra refresh without recovery points. Its evidence
// is the absence of keyframes for longer than any supported GOP, and a loss voids that: a keyframe may have been in it.
type refreshDetector struct {
	// hadKeyframes is true if the stream's previous session had periodic keyframes.
	hadKeyframes  bool
	keyframeCount int
	// isIntactSinceKeyframe is true from a keyframe until a certain or suspected loss.
	isIntactSinceKeyframe bool
	// absentSince is the arrival of the first frame, the last keyframe or the first frame after the last loss.
	absentSince    clock.Time
	isIntraRefresh bool
	// nextStart is when a frame is assumed to be a starting point, unless the stream marks one before.
	nextStart clock.Time
	// hasSetsWithinCycle is true once parameter sets have preceded a frame that cannot begin a cycle.
	hasSetsWithinCycle bool
	// firstFrameVerdict says whether the first frame that looked like the start of a cycle was one. isCandidate is true
	// if that is the latest frame.
	firstFrameVerdict verdict
	isCandidate       bool
	// needsConfirmation is true in a recording until a cycle is confirmed. Otherwise only a session's first frame needs that.
	needsConfirmation bool
	// predictedLead is the number of frames since the candidate whose first block may be predicted, minus the others.
	predictedLead int
}

// setRepetition says whether a frame is an H.265 inter frame with parameter sets. That is how x265 marks a refresh
// cycle, how other cameras begin any session, and what some do at any frame.
type setRepetition uint8

const (
	noRepeatedSets setRepetition = iota
	setsBeforePredictedBlock
	setsBeforeIntraBlock
)

func (d *refreshDetector) hasPeriodicKeyframes() bool {
	return !d.isIntraRefresh && (d.hadKeyframes || d.keyframeCount > 1)
}

// observeLoss takes the arrival of a frame whose predecessor was not received.
func (d *refreshDetector) observeLoss(arrival clock.Time) {
	d.absentSince, d.isIntactSinceKeyframe = arrival, false
}

// observeFirstBlock takes each frame without parameter sets while firstFrameVerdict is undecided.
func (d *refreshDetector) observeFirstBlock(isCertainlyIntra bool) {
	if isCertainlyIntra {
		d.predictedLead--
	} else {
		d.predictedLead++
	}
}

// observeFrame reports whether decoding can start at a frame.
func (d *refreshDetector) observeFrame(arrival clock.Time, isKeyframe bool, sets setRepetition, isAfterLoss bool) bool {
	isFirst := d.absentSince == 0
	d.isCandidate = false
	if isFirst || isAfterLoss {
		d.observeLoss(arrival)
	}
	if isKeyframe {
		d.keyframeCount++
		d.absentSince, d.isIntactSinceKeyframe = arrival, true
		d.isIntraRefresh, d.firstFrameVerdict = false, refuted
		return true
	}
	d.isIntraRefresh = d.isIntraRefresh || arrival.Sub(d.absentSince) > maxSuspension
	d.hasSetsWithinCycle = d.hasSetsWithinCycle || sets == setsBeforePredictedBlock && !isFirst
	// An encoder with intra refresh begins with its only keyframe. After a loss, such a session is like one without it.
	needsCycle := !d.isIntactSinceKeyframe && d.keyframeCount <= 1 && !d.hadKeyframes
	isMarked := sets == setsBeforeIntraBlock && needsCycle && !d.hasSetsWithinCycle
	isStart := !isFirst && (isMarked || d.isIntraRefresh && sets != noRepeatedSets)
	switch isPending := d.firstFrameVerdict == undecided; {
	case isPending && (d.isIntraRefresh || isMarked && (d.predictedLead >= minPredictedLead || !d.needsConfirmation)):
		d.firstFrameVerdict, d.needsConfirmation = confirmed, false
	case isPending && isMarked: // Intra blocks are common there, so they do not show a cycle.
		isStart = false
	case isPending && sets != noRepeatedSets:
		d.firstFrameVerdict = refuted
	case isMarked && (isFirst || d.needsConfirmation && !d.isIntraRefresh):
		d.firstFrameVerdict, d.isCandidate, d.predictedLead, isStart = undecided, true, 0, false
	}
	switch {
	case isStart:
		d.nextStart = arrival.Add(maxSuspension)
	case d.isIntraRefresh && arrival >= d.nextStart:
		d.nextStart = arrival.Add(unmarkedRefreshInterval)
	default:
		return false
	}
	return true
}
