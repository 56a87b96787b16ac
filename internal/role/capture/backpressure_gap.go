package capture

import (
	"cmp"
	"fmt"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// observeBackpressure is called when the main stream stops reading its socket, and returns the cause.
func (o *gapObserver) observeBackpressure() cluster.Gap {
	o.backpressureGap = o.describeBackpressure()
	return o.backpressureGap
}

// minBlockedDuration is the shortest time without reading that can overflow a camera's buffer.
const minBlockedDuration = cluster.MaxTimelyDelay

// measureBitrate returns the bitrate of the segments for which accept is true, and the first and last of them or nil. accept
// runs with the mutex locked.
func (b *backlog) measureBitrate(accept func(*backlogSegment) bool) (mbps float64, first, last *backlogSegment) {
	var size, seconds, runCount float64
	b.findSegment(0, func(entry *backlogSegment) bool {
		if accept(entry) {
			size, seconds = size+float64(entry.Size), seconds+entry.End.Sub(entry.Start).Seconds()
			if last == nil || !entry.continues(last) {
				runCount++
			}
			first, last = cmp.Or(first, entry), entry
		}
		return false
	})
	if first == nil {
		return 0, nil, nil
	}
	// A run that a loss cut short is mostly its keyframe, so it counts as 1 s if that much has passed.
	return size * 8 / 1e6 / max(seconds, min(runCount, last.End.Sub(first.Start).Seconds()), 1), first, last
}

// describeBacklogGap finds the cause of an interval that the writer has left to the importer. A camera above its contract
// gets such a backlog although storage works. Video from after the excess can lower the interval's mean bitrate below the limit.
func (o *gapObserver) describeBacklogGap(interval clock.Interval) cluster.Gap {
	mbps, _, _ := o.backlog.measureBitrate(func(entry *backlogSegment) bool {
		return entry.state == stateOffered && interval.Overlaps(entry.Interval())
	})
	if mbps > contractRateFactor*o.assignment.getCamera().Spec.BitrateMbps {
		return o.describeOverRate(mbps)
	}
	if excess := o.excess.Load(); excess != nil && interval.Start < excess.End {
		return *excess
	}
	return cluster.Gap{
		Cause:   cluster.CauseStorageUnavailable,
		Message: "the video waits in the spool of capture node " + o.env.Config.Name + ", which stores live video first",
	}
}

// describeBackpressure finds the cause of a lack of credit in the segments that use the credit.
func (o *gapObserver) describeBackpressure() cluster.Gap {
	var waitsForEncoder, hasSegment bool
	waitingMbps, first, last := o.backlog.measureBitrate(func(entry *backlogSegment) bool {
		usesCredit := entry.state == statePending && entry.body != nil
		if usesCredit && !hasSegment {
			waitsForEncoder, hasSegment = !entry.isEncoded, true
		}
		return usesCredit
	})
	declaredMbps := o.assignment.getCamera().Spec.BitrateMbps
	measuredMbps, isOverRate := o.contract.getState()
	switch excess := o.excess.Load(); {
	case isOverRate || waitingMbps > contractRateFactor*declaredMbps:
		gap := o.describeOverRate(max(measuredMbps, waitingMbps))
		if last != nil {
			o.excess.Store(&cluster.Gap{Cause: gap.Cause, Message: gap.Message, End: last.End})
		}
		return gap
	case first != nil && excess != nil && first.Start < excess.End: // The losses hide the rate of what still waits.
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
