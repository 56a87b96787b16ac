package capture

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/gapcause"
)

// takeover describes how this node's writer followed its predecessor.
type takeover struct {
	predecessor cluster.Node     // zero if the log had no open epoch
	cause       cluster.GapCause // of a gap after the predecessor's video, as far as the handover shows
}

// findFaultlessStart is called before the fence. It returns since when the predecessor has run the camera without failing,
// or clock.MaxTime. It has not failed if it was healthy until it released the camera, or still answers and leaves as
// planned, even if it was too late to be awaited.
func (o *gapObserver) findFaultlessStart(predecessor string) clock.Time {
	move := o.assignment.getCamera().LastMove
	progress := o.follower.getProgress(move.From)
	hasLeftInOrder := progress.isHealthy && (move.Reason.IsPlanned() || move.Reason.IsLateSession()) ||
		!progress.hasStopped && move.Reason.IsPlanned()
	if progress.assignedAt == 0 || progress.isSilent || !hasLeftInOrder || cmp.Or(predecessor, move.From) != move.From {
		return clock.MaxTime
	}
	return progress.assignedAt
}

// observeTakeover is called once this node's writer continues a log that ends at logEnd.
func (o *gapObserver) observeTakeover(takeover takeover, logEnd clock.Time) {
	o.gaps.attributeRefusal(takeover.cause)
	o.gaps.publishClosedGaps(logEnd)
}

// publishTakeoverGap announces the interval between a predecessor's video and this node's, which the predecessor could
// not. firstFrame is the time that the session gave to the frame at its end.
func (o *gapObserver) publishTakeoverGap(takeover takeover, interval clock.Interval, firstFrame clock.Time) {
	camera := o.assignment.getCamera()
	parts := []gapcause.Part{{Interval: interval, Cause: cluster.CauseDiscontinuity}}
	if firstFrame.Sub(interval.Start) >= defaultFrameInterval { // Otherwise no frame need be missing.
		hole := gapcause.Hole{Interval: clock.Interval{Start: interval.Start, End: firstFrame}, Recorder: o.env.Config.Name}
		if move := camera.LastMove; move.From != takeover.predecessor.Name || !move.Reason.IsPlanned() {
			hole.FailedOwner = takeover.predecessor.Name
			if move.Reason.IsSlowOwner() {
				hole.SlowOwner = move.From
			}
			hole.IsFailover = firstFrame.Sub(interval.Start) <= gapcause.MaxHandoverDuration
		}
		claims := []gapcause.Claim{{Time: hole.Start, Cause: takeover.cause}}
		claims = gapcause.AppendClaims(claims, hole, o.listTakeoverObservations(takeover.predecessor.Name, hole.Interval))
		// This node has published its own later observations.
		predecessorStart := o.follower.getState().getGapStart(hole.Interval)
		parts = slices.DeleteFunc(gapcause.Resolve(hole.Interval, claims), func(part gapcause.Part) bool {
			return part.Start != hole.Start && part.Start != predecessorStart
		})
	}
	for _, part := range parts {
		gap := cluster.Gap{Cause: part.Cause, Message: part.Message, End: interval.End, IsConfirmed: part.Cause.IsConnectionFailure()}
		for _, event := range splitAtRemovals(camera, part.Start, gap) {
			o.publishGap(event)
		}
	}
}

// listTakeoverObservations returns what this node and its predecessor have observed in the hole between their video.
func (o *gapObserver) listTakeoverObservations(predecessor string, hole clock.Interval) (observations []gapcause.Observation) {
	// A predecessor that closes its session for the move is silent for no fault of the camera.
	if peer := o.follower.getState(); (peer.silentAt > hole.Start || peer.isRefused) &&
		(peer.gap.Cause != "" || !o.assignment.getCamera().LastMove.ClosesFirst) {
		peer.gap.Cause = cmp.Or(peer.gap.Cause, cluster.CauseCameraStalled)
		observations = append(observations, gapcause.Observation{Time: peer.getGapStart(hole), Gap: &peer.gap, Node: predecessor})
	}
	for _, own := range o.gaps.listGapsUntil(hole.End) {
		observed := gapcause.Observation{Time: own.since, Gap: &own.Gap, Node: o.env.Config.Name}
		switch lead := own.since.Sub(hole.Start); {
		case own.Cause == cluster.CauseDiscontinuity && (!own.followsVideo() || lead.Abs() > maxFrameInterval):
			continue // A refused session does not say why the predecessor stopped.
		case own.followsVideo() && lead <= maxFrameInterval: // Both sessions stopped together.
			observed.Time, own.IsConfirmed = hole.Start, true
		case own.Cause.IsConnectionFailure() && o.hasLogEndedBeforeMove(hole.Start):
			observed.Time, own.IsConfirmed = hole.Start, true
		case !own.Cause.IsConnectionFailure() && lead <= maxFrameInterval:
			observed.Time = hole.Start
		}
		observations = append(observations, observed)
	}
	return observations
}

// getGapStart returns when the predecessor's observation begins to apply to hole. It says nothing about the time before video
// that the predecessor has received and not yet stored.
func (s followerState) getGapStart(hole clock.Interval) clock.Time {
	if s.gapStart.Sub(hole.Start) > maxFrameInterval {
		return s.gapStart
	}
	return hole.Start
}

// publishUnreadableSpoolFile explains the gap from start, whose segment the writer could not read.
func (o *gapObserver) publishUnreadableSpoolFile(start clock.Time) {
	o.publishGap(newGapEvent(o.assignment.id, start, cluster.Gap{
		Cause: cluster.CauseStorageUnavailable, Message: "a spool file is unreadable",
	}))
}

// publishBacklogGap explains the interval that the writer has left to the importer, for as long as that is a gap.
func (o *gapObserver) publishBacklogGap(interval clock.Interval) {
	gap := o.describeBacklogGap(interval)
	gap.End = interval.End
	o.publisher.Publish(newGapEvent(o.assignment.id, interval.Start, gap))
}

// hasInheritedOutage reports whether the former owner had lost the camera at the time of the move, and neither node has
// had video since. It then has no session that could explain a refusal.
func (o *gapObserver) hasInheritedOutage(move cluster.Move) bool {
	peer, lastArrival := o.follower.getState(), o.reception.getState().lastArrival
	wasSilent := move.Time.Sub(peer.silentAt) < silenceThreshold && max(peer.watermark, lastArrival) < peer.silentAt
	wasUnreachable := peer.gap.Cause == cluster.CauseCameraUnreachable && (move.Reason.IsPlanned() || peer.gap.IsConfirmed) &&
		(wasSilent || peer.isRefused && lastArrival == 0)
	return o.assignment.isOwner() &&
		(wasUnreachable || lastArrival == 0 && o.hasLogEndedBeforeMove(o.local.getState().acknowledgedUntil))
}

// hasLogEndedBeforeMove is the only evidence of an outage if the predecessor of a planned move answered no poll.
func (o *gapObserver) hasLogEndedBeforeMove(logEnd clock.Time) bool {
	move := o.assignment.getCamera().LastMove
	return move.Reason.IsPlanned() && o.follower.getState().watermark == 0 && logEnd != 0 &&
		move.Time.Sub(logEnd) > stallThreshold
}
