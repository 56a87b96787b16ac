package gapindex

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// InFlightTimeout is how long the log may stand still, without a report from the camera's capture
// node, before its end becomes an open gap. It is above the normal delay of a stored watermark and
// below the 5 s in which an open gap must be visible.
const InFlightTimeout = 4500 * time.Millisecond

// An announced gap shorter than minAnnouncedDuration has no missing frame: its stream resumed with the
// next frame, just after the estimated end of the previous one.
const minAnnouncedDuration = time.Millisecond

// findTailHoles returns the holes after the end of the log. Video there may be in flight or spooled,
// so a hole needs evidence: a gap event, the capture node's report, or InFlightTimeout.
func findTailHoles(facts Facts) []hole {
	logEnd := facts.Log.getEnd(facts.Camera)
	if logEnd >= facts.Log.Window.End {
		return nil
	}
	openStart := findOpenStart(facts, logEnd)
	intervals := listUnannouncedHoles(facts, clock.Interval{Start: logEnd, End: openStart})
	for _, event := range selectEvents(facts.Events, clock.Interval{Start: logEnd.Add(-eventTolerance), End: openStart}) {
		intervals = append(intervals, clock.Interval{Start: max(event.Time, logEnd), End: min(event.Gap.End, openStart)})
	}
	var holes []hole
	for _, interval := range clock.MergeIntervals(intervals) {
		if interval.End.Sub(interval.Start) >= minAnnouncedDuration {
			holes = append(holes, hole{Interval: interval})
		}
	}
	if openStart < clock.MaxTime {
		holes = append(holes, hole{Interval: clock.Interval{Start: openStart, End: clock.MaxTime}})
	}
	return holes
}

// listUnannouncedHoles returns the parts of tail that the owner's video lacks. It publishes the gap of a restart only
// with its first stored segment.
func listUnannouncedHoles(facts Facts, tail clock.Interval) (holes []clock.Interval) {
	status := facts.Status
	if status == nil || facts.Now.Sub(tail.Start) < InFlightTimeout {
		return nil
	}
	discarded := status.DiscardedIntervals
	if len(discarded) == 0 && status.State == cluster.CameraConnecting {
		discarded = []clock.Interval{{End: status.Since}}
	}
	for _, interval := range discarded {
		holes = append(holes, clock.Interval{Start: max(interval.Start, tail.Start), End: min(interval.End, tail.End)})
	}
	return holes
}

// findOpenStart returns the start of the open gap, or clock.MaxTime when there is none.
func findOpenStart(facts Facts, logEnd clock.Time) clock.Time {
	status := facts.Status
	switch {
	case status != nil && isReceiving(status, logEnd) && !isAwaitingTakeover(facts, logEnd):
		return clock.MaxTime
	case status != nil && status.Cause != "" && status.ReceivedUntil >= logEnd:
		return status.ReceivedUntil
	case status != nil && status.State == cluster.CameraOffline && logEnd == facts.Camera.AdmittedAt,
		facts.Camera.RemovedAt != 0 && isSealed(facts.Camera, logEnd),
		facts.Now.Sub(logEnd) >= InFlightTimeout:
		return logEnd
	default:
		return clock.MaxTime
	}
}

func isReceiving(status *cluster.CameraStatus, logEnd clock.Time) bool {
	return status.Cause == "" && (status.State != cluster.CameraConnecting || status.ReceivedUntil > logEnd)
}

// isAwaitingTakeover reports whether facts.Status is from a successor that does not write yet. Its
// video need not continue the log.
func isAwaitingTakeover(facts Facts, logEnd clock.Time) bool {
	epoch, found := facts.Camera.GetLatestEpoch()
	return found && facts.Camera.Owner != "" && epoch.Owner != facts.Camera.Owner &&
		facts.Status.AcknowledgedUntil < logEnd
}

func isSealed(camera cluster.Camera, logEnd clock.Time) bool {
	epoch, found := camera.GetLatestEpoch()
	return !found || epoch.Seal != nil && epoch.Seal.End <= logEnd
}

func isUninterruptedSince(status *cluster.CameraStatus, start clock.Time) bool {
	return status != nil && status.State == cluster.CameraRecording && status.Cause == "" && status.Since <= start
}
