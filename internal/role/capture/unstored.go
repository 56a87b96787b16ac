package capture

import (
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// listUnstoredVideo answers a StatusRequest with OnlyUnstored.
func (s *supervisor) listUnstoredVideo(ids []string) (statuses []cluster.CameraStatus) {
	for _, id := range ids {
		s.mutex.Lock()
		running, held := s.pipelines[id], s.backlogs[id]
		s.mutex.Unlock()
		if held != nil {
			statuses = append(statuses, cluster.CameraStatus{Camera: id, UnstoredIntervals: held.listUnstoredIntervals(running)})
		}
	}
	return statuses
}

// listUnstoredIntervals returns the times of the video that b may still add to the log. running is its pipeline, or nil.
func (b *backlog) listUnstoredIntervals(running *pipeline) (intervals []clock.Interval) {
	isStandingBy := running != nil && running.isAssigned() && !running.isResponsible()
	var end clock.Time
	b.findSegment(0, func(held *heldSegment) bool {
		isRing := isStandingBy && held.isRing
		isCopy := held.isRedundant || isRing && held.state == statePending
		if end = held.End; held.state != stateSettled && (!isCopy || isRing && running.writerProgress.Load().hasMissed(held)) {
			intervals = append(intervals, held.Interval())
		}
		return false
	})
	// The session of a former owner can be behind its successor's.
	if running != nil && end != 0 && running.wasOwner.Load() && !running.isAssigned() && running.streamingSince.load() != 0 {
		intervals = append(intervals, clock.Interval{Start: end, End: clock.MaxTime})
	}
	return clock.MergeIntervals(intervals)
}
