package capture

import (
	"cmp"
	"fmt"

	"github.com/faircam/faircam/internal/cluster"
)

// observeBackpressure is called when the main stream stops reading its socket, and returns the cause.
func (o *gapObserver) observeBackpressure() cluster.Gap {
	o.backpressureGap = o.describeBackpressure()
	return o.backpressureGap
}

// minBlockedDuration is the shortest time without reading that can overflow a camera's buffer.
const minBlockedDuration = cluster.MaxTimelyDelay

// describeBackpressure finds the cause of a lack of credit in the segments that use the credit.
func (o *gapObserver) describeBackpressure() cluster.Gap {
	var size, seconds, runCount float64
	var first, previous *backlogSegment
	var waitsForEncoder bool
	o.backlog.findSegment(0, func(entry *backlogSegment) bool {
		if entry.state == statePending && entry.body != nil {
			waitsForEncoder = waitsForEncoder || size == 0 && !entry.isEncoded
			size, seconds = size+float64(entry.Size), seconds+entry.End.Sub(entry.Start).Seconds()
			if previous == nil || !entry.continues(previous) {
				runCount++
			}
			first, previous = cmp.Or(first, entry), entry
		}
		return false
	})
	if first != nil { // A run that a loss cut short is mostly its keyframe, so it counts as 1 s if that much has passed.
		seconds = max(seconds, min(runCount, previous.End.Sub(first.Start).Seconds()), 1)
	}
	declaredMbps := o.assignment.getCamera().Spec.BitrateMbps
	measuredMbps, isOverRate := o.contract.getState()
	switch waitingMbps := size * 8 / 1e6 / max(seconds, defaultFrameInterval.Seconds()); {
	case isOverRate || waitingMbps > contractRateFactor*declaredMbps:
		if previous != nil {
			o.excessUntil = previous.End
		}
		return o.describeOverRate(max(measuredMbps, waitingMbps))
	case waitsForEncoder && first.Start < o.excessUntil: // The losses hide the rate of what still waits.
		return o.describeOverRate(measuredMbps)
	case waitsForEncoder:
		return o.describeSlowNode()
	}
	return cluster.Gap{
		Cause: cluster.CauseStorageUnavailable, Message: "neither two record nodes nor the spool accept video",
	}
}

func (o *gapObserver) describeOverRate(measuredMbps float64) cluster.Gap {
	return cluster.Gap{Cause: cluster.CauseOverRate, Message: fmt.Sprintf(
		"the camera sends %.1f Mbit/s but bitrate_mbps is %g: lower its rate or raise bitrate_mbps",
		measuredMbps, o.assignment.getCamera().Spec.BitrateMbps)}
}

func (s *services) describeSlowNode() cluster.Gap {
	return cluster.Gap{
		Cause: cluster.CauseCaptureStalled, Message: "capture node " + s.env.Config.Name + " was paused or too slow",
	}
}
