package capture

import "github.com/faircam/faircam/internal/base/clock"

// listUnheldIntervals returns CameraStatus.UnheldIntervals. It visits the stages in the order in which video passes
// them, so that it misses no segment. Gap events announce any further intervals.
func (p *pipeline) listUnheldIntervals() []clock.Interval {
	receivedUntil := p.segmenter.getReceivedUntil() // Video before it that is neither held nor stored was discarded.
	held := []clock.Interval{p.segmenter.getOpenInterval()}
	p.backlog.findSegment(0, func(next *heldSegment) bool {
		if next.state != stateSettled {
			held = append(held, next.Interval())
		}
		return false
	})
	if held = clock.MergeIntervals(held); len(held) > 0 {
		receivedUntil = max(receivedUntil, held[len(held)-1].End)
	}
	storedUntil := p.acknowledgedUntil.load()
	if storedUntil != 0 && storedUntil == p.provisionalEnd.load() { // The final seal can end the log much earlier.
		storedUntil = 0
	} else {
		storedUntil = max(storedUntil, p.writerWatermark.load())
	}
	unheld := clock.SubtractIntervals(clock.Interval{Start: storedUntil, End: receivedUntil}, held)
	return unheld[:min(len(unheld), maxClosedGapCount)]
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
