package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/scenario"
)

// clockTolerance bounds the difference between the observer's estimates of the cluster's and the simulator's clocks.
const clockTolerance = 50 * time.Millisecond

// maxSegmentDuration is the limit of --segment-duration.
const maxSegmentDuration = 1500 * time.Millisecond

// hole is a run of captured frames that no segment holds.
type hole struct {
	firstSequence, endSequence uint64
	// recorded is the time between the neighboring segments, which the gap index must cover.
	recorded Interval
	// isBetweenEpochs is true when the hole lies between two writers' epochs.
	isBetweenEpochs bool
}

// evaluateRecording accounts for every frame that the camera captured during the run.
func (e *evaluation) evaluateRecording(camera *cameraEvaluation) {
	excess := excessTracker{evaluation: e, kind: RecordingLag, camera: camera.ID, limit: RecordingLagLimit}
	nextSequence := camera.findSequence(camera.CheckedFrom)
	var previous *Segment
	// After a segment without verified frames, which has its own violation, nextSequence is unknown.
	isSequenceKnown := true
	getRecordedUntil := func() time.Duration {
		if previous == nil {
			return camera.CheckedFrom
		}
		return previous.End
	}
	isBetweenEpochs := findEpochBoundaries(camera.observed.Segments)
	for index := range camera.observed.Segments {
		current := &camera.observed.Segments[index]
		if previous != nil && current.Start < previous.End {
			e.addViolation(NewViolation(OutOfOrder, camera.ID, current.Start, "segments %s %s and %s %s overlap",
				previous.ID, formatInterval(previous.Interval), current.ID, formatInterval(current.Interval)))
		}
		switch {
		case current.FrameCount == 0 || !isSequenceKnown:
		case current.FirstSequence > nextSequence:
			e.evaluateHole(camera, hole{
				nextSequence, current.FirstSequence, Interval{getRecordedUntil(), current.Start}, isBetweenEpochs[index],
			})
		case previous == nil:
		case current.FirstSequence < nextSequence:
			e.addViolation(NewViolation(DuplicateFrame, camera.ID, current.Start,
				"segment %s starts at frame %d, but frame %d was already recorded",
				current.ID, current.FirstSequence, nextSequence-1))
		case current.Start > previous.End:
			kind := FalseGap
			if e.isUnprovedJoin(camera, Interval{previous.End, current.Start}, current.TimeError) {
				kind = UnprovedJoin
			}
			e.addViolation(NewViolation(kind, camera.ID, previous.End,
				"no frame is missing between segments %s and %s, but they are %v apart",
				previous.ID, current.ID, current.Start-previous.End))
		}
		if current.FrameCount > 0 {
			e.evaluateSegmentTimes(camera, current, &excess)
			if previous == nil || !isSequenceKnown || current.LastSequence >= nextSequence {
				nextSequence = current.LastSequence + 1
			}
		} else {
			e.addLagSample(camera, current.Start, current, &excess)
		}
		previous, isSequenceKnown = current, current.FrameCount > 0
	}
	excess.flushViolation()
	if endSequence := camera.findSequence(e.run.End); isSequenceKnown && nextSequence < endSequence {
		e.evaluateHole(camera, hole{nextSequence, endSequence, Interval{getRecordedUntil(), e.run.End}, false})
	}
}

func (s Segment) getEpoch() int {
	prefix, _, _ := strings.Cut(s.ID, "-")
	epoch, _ := strconv.Atoi(prefix)
	return epoch
}

// findEpochBoundaries reports for each segment whether its start lies between two epochs that are not
// imports. An import is an epoch that a lower-numbered one follows.
func findEpochBoundaries(segments []Segment) []bool {
	isBetweenEpochs := make([]bool, len(segments))
	nextEpoch, nextIndex := math.MaxInt, len(segments)-1
	for index := len(segments) - 1; index >= 0; index-- {
		epoch := segments[index].getEpoch()
		if epoch > nextEpoch {
			continue
		}
		for ; nextIndex > index; nextIndex-- {
			isBetweenEpochs[nextIndex] = epoch < nextEpoch
		}
		nextEpoch = epoch
	}
	return isBetweenEpochs
}

// getMaxEarliness returns how long before its capture a frame may be stamped. With B-frames the stored time is the
// decode time, which precedes the capture by up to five frame intervals.
func (c *cameraEvaluation) getMaxEarliness() time.Duration {
	return min(clockTolerance+5*time.Second/time.Duration(c.FPS), maxTimestampError)
}

// hasUnobservableDelay reports whether the camera had a fault during interval and sends no RTCP. A session that starts
// then has no evidence of how long its frames were queued.
func (c *cameraEvaluation) hasUnobservableDelay(interval Interval) bool {
	return c.LacksSenderReports && c.hasOwnFault(interval)
}

func (e *evaluation) evaluateSegmentTimes(camera *cameraEvaluation, segment *Segment, excess *excessTracker) {
	firstTime := camera.getCaptureTime(segment.FirstSequence)
	timestampError := segment.FirstFrameTime - firstTime
	minError, maxError := -camera.getMaxEarliness(), segment.TimeError+clockTolerance
	if timestampError < minError || timestampError > min(maxError, maxTimestampError) {
		kind := WrongTimestamp
		if 0 < timestampError && timestampError <= maxError && camera.hasUnobservableDelay(Interval{firstTime, firstTime + 1}) {
			kind = LateWithoutRTCP
		}
		e.addViolation(NewViolation(kind, camera.ID, segment.FirstFrameTime,
			"frame %d in segment %s is stamped %v after its capture, with a time error of %v",
			segment.FirstSequence, segment.ID, timestampError, segment.TimeError))
	}
	if !camera.exemptions.covers(scopeContent, segment.FirstFrameTime) {
		e.timestampError.AddSample(camera.ID, firstTime, timestampError.Abs())
	} else if timestampError > maxTimestampError {
		return // the camera sent these frames a second time
	}
	for sequence := segment.FirstSequence; sequence <= segment.LastSequence; sequence++ {
		// A frame that shares its segment with the camera's own burst is acknowledged with that.
		if at := camera.getCaptureTime(sequence); !camera.hasOwnBurst(Interval{at, min(segment.End, at+maxSegmentDuration)}) {
			e.addLagSample(camera, at, segment, excess)
		}
	}
}

func (e *evaluation) addLagSample(camera *cameraEvaluation, captureTime time.Duration, segment *Segment,
	excess *excessTracker) {
	if e.run.Contains(captureTime) && !camera.exemptions.covers(scopeLag, captureTime) {
		e.recordingLag.addSample(camera.ID, captureTime, segment.AcknowledgedAt-captureTime)
		e.getShard(camera.observed.ShardIndex).recordingLag.AddSample(camera.ID, captureTime,
			segment.AcknowledgedAt-captureTime)
		camera.addIfAlwaysHealthy(e.alwaysHealthy.recordingLag, captureTime, segment.AcknowledgedAt-captureTime)
		excess.addSample(captureTime, segment.AcknowledgedAt-captureTime)
	}
}

func (e *evaluation) evaluateHole(camera *cameraEvaluation, h hole) {
	missing := Interval{camera.getCaptureTime(h.firstSequence), camera.getCaptureTime(h.endSequence)}
	if !missing.Overlaps(Interval{camera.CheckedFrom, e.run.End}) {
		return
	}
	causes, isCovered := findCauses(camera.observed.Gaps, h.recorded)
	if !isCovered {
		e.addViolation(NewViolation(SilentHole, camera.ID, missing.Start,
			"frames %d to %d are missing, and the gap index does not cover %s; %s",
			h.firstSequence, h.endSequence-1, formatInterval(h.recorded),
			describeNextSegment(camera.observed.Segments, h.recorded.End)))
	} else {
		e.evaluateCauses(camera, missing, causes, h.isBetweenEpochs)
	}
	for _, silence := range camera.observed.UnindexedSilences {
		if h.recorded.Start <= silence.Start && silence.End <= h.recorded.End {
			e.addViolation(NewViolation(GapShownLate, camera.ID, silence.Start, "gap %s was not in the index %v after it began",
				formatInterval(h.recorded), silence.Length().Round(time.Millisecond)))
		}
	}
	e.countLostFrames(camera, h, causes)
	for _, exempt := range camera.exemptions {
		own, isCameraFault := exempt.fault.Cameras[camera.ID]
		switch {
		case exempt.scope&scopeLoss == 0 || !exempt.Overlaps(missing) || e.resumeTimes[exempt.fault] == nil:
		case isCameraFault && missing.Start <= own.End:
			e.resumeTimes[exempt.fault].AddSample(camera.ID, own.End, missing.End-own.End)
		case !isCameraFault && !camera.hasOwnFault(missing):
			e.failoverGaps[exempt.fault].AddSample(camera.ID, missing.Start, missing.Length())
		}
	}
}

// describeNextSegment helps to tell a hole that ends at holeEnd from video that was still spooled, or
// that expired before a listing (journal/unobserved-video.md).
func describeNextSegment(segments []Segment, holeEnd time.Duration) string {
	index := slices.IndexFunc(segments, func(segment Segment) bool { return segment.Start >= holeEnd })
	if index < 0 {
		return "no later segment was seen, so the video may still be in the spool"
	}
	return fmt.Sprintf("the next segment was first seen at %.3f s", segments[index].AcknowledgedAt.Seconds())
}

// isUnprovedJoin reports whether a gap without a missing frame is listed and within the next segment's
// timeError, and either lies where a fault may cost the camera frames or is a discontinuity at a failure of its owner.
func (e *evaluation) isUnprovedJoin(camera *cameraEvaluation, gap Interval, timeError time.Duration) bool {
	causes, isCovered := findCauses(camera.observed.Gaps, gap)
	isOwnerFailure := func(fault Fault) bool {
		return fault.isMachineFailure() && fault.hitsOwner(camera.ID, camera.observed.ReportingPeriods) &&
			gap.Overlaps(Interval{
				fault.Start - fault.Tolerance - failoverMargin, fault.Start + fault.Tolerance + failoverMargin,
			})
	}
	return isCovered && gap.Length() <= timeError && (camera.exemptions.overlaps(scopeLoss, gap) ||
		slices.Contains(causes, cluster.CauseDiscontinuity) && slices.ContainsFunc(e.truth.Faults, isOwnerFailure))
}

// changesOwner reports whether a later epoch begins during interval.
func (c *cameraEvaluation) changesOwner(interval Interval) bool {
	for index, isBetweenEpochs := range findEpochBoundaries(c.observed.Segments) {
		if isBetweenEpochs && interval.Contains(c.observed.Segments[index].Start) {
			return true
		}
	}
	return false
}

func (c *cameraEvaluation) hasOwnFault(interval Interval) bool {
	return slices.ContainsFunc(c.exemptions, func(e exemption) bool {
		return e.fault.Cameras != nil && e.Overlaps(interval)
	})
}

// hasCauseBefore reports whether a gap with cause overlaps interval and begins before deadline.
func (c *cameraEvaluation) hasCauseBefore(cause cluster.GapCause, interval Interval, deadline time.Duration) bool {
	return slices.ContainsFunc(c.observed.Gaps, func(gap Gap) bool {
		return gap.Cause == cause && gap.Overlaps(interval) && gap.Start < deadline
	})
}

func (c *cameraEvaluation) hasOwnBurst(interval Interval) bool {
	return slices.ContainsFunc(c.exemptions, func(e exemption) bool {
		return e.fault.Type == scenario.Burst && e.fault.Cameras[c.ID].Overlaps(interval)
	})
}

func (e *evaluation) countLostFrames(camera *cameraEvaluation, h hole, causes []cluster.GapCause) {
	intervals, counts := map[Kind]Interval{}, map[Kind]int{}
	for sequence := h.firstSequence; sequence < h.endSequence; sequence++ {
		at := camera.getCaptureTime(sequence)
		e.addCount(measureUnrecordedFrames, at)
		if e.run.Contains(at) {
			camera.unrecordedDuration += camera.getCaptureTime(sequence+1) - at
		}
		kind := camera.exemptions.classifyLoss(at)
		if !e.run.Contains(at) || kind == "" {
			continue
		}
		e.addCount(measureLostFrames, at)
		lost := intervals[kind]
		if counts[kind]++; counts[kind] == 1 {
			lost.Start = at
		}
		intervals[kind] = Interval{lost.Start, camera.getCaptureTime(sequence + 1)}
	}
	for _, kind := range slices.Sorted(maps.Keys(intervals)) {
		e.addViolation(NewViolation(kind, camera.ID, intervals[kind].Start,
			"%d frames of a healthy %s camera in %s were not recorded; gap %s has causes %v",
			counts[kind], camera.Priority, formatInterval(intervals[kind]), formatInterval(h.recorded), causes))
	}
}

// evaluateCauses requires the injected faults to explain every cause, and rejects a
// camera-side cause when the camera had no fault.
func (e *evaluation) evaluateCauses(camera *cameraEvaluation, missing Interval, causes []cluster.GapCause,
	isBetweenEpochs bool) {
	var expected, causesOfMove []cluster.GapCause
	if isBetweenEpochs {
		expected = append(expected, cluster.CauseDiscontinuity)
	}
	for _, exempt := range camera.exemptions {
		if exempt.Overlaps(missing) {
			expected = append(expected, exempt.causes...)
			// The camera closes its sessions first. The rejection is known only from the next handshake.
			if exempt.fault.Type == scenario.RejectAuth && len(causes) > 1 && causes[0] == cluster.CauseCameraUnreachable &&
				camera.hasCauseBefore(cluster.CauseAuthenticationFailed, missing, exempt.fault.Cameras[camera.ID].Start+cameraRecoveryTime) {
				causes = causes[1:]
			}
			if exempt.fault.Type != scenario.Congest && exempt.fault.Type != scenario.SharedUplink {
				continue
			}
			if isBetweenEpochs {
				causesOfMove = append(causesOfMove, cluster.CauseCaptureFailover)
			}
			if camera.changesOwner(Interval{missing.Start, exempt.End}) {
				causesOfMove = append(causesOfMove, cluster.CauseCaptureStalled)
			}
		}
	}
	if !camera.hasOwnFault(missing) {
		expected = clusterCauses
	}
	var kind Kind
	for _, cause := range causes {
		switch {
		case slices.Contains(expected, cause):
		case slices.Contains(causesOfMove, cause):
			kind = cmp.Or(kind, CongestionBlamedOnMove)
		default:
			kind = WrongGapCause
		}
	}
	if kind != "" {
		e.addViolation(NewViolation(kind, camera.ID, missing.Start, "gap %s has causes %v, expected only %v",
			formatInterval(missing), causes, expected))
	}
}

// findCauses returns the causes of the gaps in interval, and whether they cover all of it.
func findCauses(gaps []Gap, interval Interval) (causes []cluster.GapCause, isCovered bool) {
	coveredUntil := interval.Start
	for _, gap := range gaps {
		if gap.Overlaps(interval) && gap.Cause != "" {
			causes = append(causes, gap.Cause)
			if gap.Start <= coveredUntil {
				coveredUntil = max(coveredUntil, gap.End)
			}
		}
	}
	return causes, interval.Length() > 0 && coveredUntil >= interval.End
}
