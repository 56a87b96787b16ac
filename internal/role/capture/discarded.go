package capture

import "github.com/faircam/faircam/internal/base/clock"

// listDiscardedIntervals returns CameraStatus.DiscardedIntervals. It visits the stages in the order in which video passes
// them, so that it misses no segment. Gap events announce any further intervals.
func (p *pipeline) listDiscardedIntervals() []clock.Interval {
	receivedUntil := p.reception.segmenter.getReceivedUntil() // Video before it that is neither pending nor stored was discarded.
	pending := []clock.Interval{p.reception.segmenter.getOpenInterval()}
	p.backlog.findSegment(0, func(next *backlogSegment) bool {
		if next.state != stateSettled {
			pending = append(pending, next.Interval())
		}
		return false
	})
	if pending = clock.MergeIntervals(pending); len(pending) > 0 {
		receivedUntil = max(receivedUntil, pending[len(pending)-1].End)
	}
	log := p.local.getState()
	storedUntil := log.acknowledgedUntil
	if storedUntil != 0 && storedUntil == log.provisionalEnd { // The final seal can end the log much earlier.
		storedUntil = 0
	} else {
		storedUntil = max(storedUntil, p.follower.getState().watermark)
	}
	discarded := clock.SubtractIntervals(clock.Interval{Start: storedUntil, End: receivedUntil}, pending)
	return discarded[:min(len(discarded), maxClosedGapCount)]
}

// getOpenInterval returns the interval of the open segment's frames, which is empty without one.
func (s *segmenter) getOpenInterval() clock.Interval {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.frames) == 0 {
		return clock.Interval{}
	}
	return clock.Interval{Start: s.start, End: s.lastFrame.Latest + 1}
}
