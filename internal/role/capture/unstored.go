package capture

import (
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// listUnstoredVideo answers a StatusRequest with OnlyUnstored.
func (s *supervisor) listUnstoredVideo(ids []string) (statuses []cluster.CameraStatus) {
	for _, id := range ids {
		s.mutex.Lock()
		running, b := s.pipelines[id], s.backlogs[id]
		s.mutex.Unlock()
		if b != nil {
			statuses = append(statuses, cluster.CameraStatus{Camera: id, UnstoredIntervals: b.listUnstoredIntervals(running)})
		}
	}
	return statuses
}

// listUnstoredIntervals returns the times of the video that b may still add to the log. running is its pipeline, or nil.
func (b *backlog) listUnstoredIntervals(running *pipeline) (intervals []clock.Interval) {
	isStandingBy := running != nil && running.assignment.isAssigned() && !running.local.isResponsible()
	var end clock.Time
	b.findSegment(0, func(entry *backlogSegment) bool {
		isRing := isStandingBy && entry.isRing
		isCopy := entry.isRedundant || isRing && entry.state == statePending
		if end = entry.End; entry.state != stateSettled && (!isCopy || isRing && running.follower.getState().progress.hasMissed(entry)) {
			intervals = append(intervals, entry.Interval())
		}
		return false
	})
	// The session of a former owner can be behind its successor's.
	if running != nil && end != 0 && running.assignment.getHistory().wasOwner && !running.assignment.isAssigned() &&
		running.reception.isStreaming() {
		intervals = append(intervals, clock.Interval{Start: end, End: clock.MaxTime})
	}
	return clock.MergeIntervals(intervals)
}
