package capture

import (
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// recordFinalGap runs when the pipeline has ended. No later frame closes the gap after its last one, and the next writer
// knows only that it took over. A full spool can have kept the session from reading the camera.
func (o *gapObserver) recordFinalGap() {
	gap, videoEnd, blockedUntil := o.backpressureGap, o.reception.segmenter.getReceivedUntil(), o.reception.getState().lastBackpressure
	if gap.Cause == cluster.CauseStorageUnavailable && blockedUntil.Sub(videoEnd) > cameraBufferDuration {
		o.gaps.addFinalGap(cluster.Gap{Cause: gap.Cause, Message: gap.Message, End: blockedUntil, Node: o.env.Config.Name}, videoEnd)
	} else if open, found := o.gaps.findUnpublishedGap(); found {
		open.End = o.env.Clock.Now()
		o.gaps.addFinalGap(open.Gap, open.videoEnd)
	}
}

// publishDroppedVideo runs at the exit of the process, and explains the gaps of the segments that the spool has refused.
// It omits those that a record node or another capture node may have.
func (s *services) publishDroppedVideo(b *backlog) {
	var dropped []clock.Interval
	var videoEnd clock.Time
	b.findSegment(0, func(entry *backlogSegment) bool {
		mayHaveCopy := entry.file.exists() || len(entry.writes) > 0 || entry.isRing || entry.isAfterFence || entry.isRedundant
		if entry.state == stateOffered && !mayHaveCopy && !entry.isUnsynchronized {
			dropped = append(dropped, entry.Interval())
		}
		videoEnd = max(videoEnd, entry.End)
		return false
	})
	name := s.env.Config.Name
	for _, interval := range clock.MergeIntervals(dropped) {
		s.publisher.Publish(newGapEvent(b.camera, interval.Start, cluster.Gap{
			Cause: cluster.CauseStorageUnavailable, End: interval.End, Node: name,
			Message: "capture node " + name + " stopped with video that neither two record nodes nor the spool accepted",
		}))
	}
	// A cause applies until the next one, so the time for which the node is down needs its own.
	if gaps := b.gaps.Load(); gaps != nil && len(dropped) > 0 {
		gaps.setCause(cluster.Gap{Cause: cluster.CauseCaptureFailover, Node: name}, videoEnd, s.env.Clock.Now())
		gaps.publishCause(s.env.Clock.Now())
	}
}
