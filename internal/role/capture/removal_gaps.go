package capture

import (
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// splitAtRemovals returns the events of a gap from start, with the causes that the gap index gives to the time for
// which the camera was removed and to its start afterwards.
func splitAtRemovals(camera *cluster.Camera, start clock.Time, gap cluster.Gap) (events []cluster.Event) {
	end := gap.End
	appendEvent := func(part cluster.Gap, partEnd clock.Time) {
		if part.End = min(partEnd, end); part.End > start {
			events, start = append(events, newGapEvent(camera.ID, start, part)), part.End
		}
	}
	for _, removal := range camera.Removals {
		if !removal.Overlaps(clock.Interval{Start: start, End: end}) {
			continue
		}
		if removal.Start.Sub(start) > handoverTimeout {
			appendEvent(gap, removal.Start)
		}
		appendEvent(cluster.Gap{Cause: cluster.CauseCameraRemoved}, removal.End)
		gap = cluster.Gap{Cause: cluster.CauseStarting}
	}
	appendEvent(gap, end)
	return events
}

// announceRemoval ends the open gap of a removed camera, and begins that of its removal.
func (o *gapObserver) announceRemoval(removedAt clock.Time) {
	o.gaps.closeGap(removedAt)
	if o.assignment.isOwner() {
		o.publisher.Publish(newGapEvent(o.assignment.id, removedAt, cluster.Gap{Cause: cluster.CauseCameraRemoved}))
	}
}
