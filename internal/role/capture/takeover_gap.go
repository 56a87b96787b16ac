package capture

import (
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// takeover describes how this node's writer followed its predecessor.
type takeover struct {
	predecessor cluster.Node     // zero if the log had no open epoch
	cause       cluster.GapCause // of a gap after the predecessor's video, as far as the handover shows
}

// observeTakeover is called once this node's writer continues a log that ends at logEnd.
func (o *gapObserver) observeTakeover(takeover takeover, logEnd clock.Time) {
	o.gaps.attributeRefusal(takeover.cause)
	o.gaps.publishClosedGaps(logEnd)
}

// publishTakeoverGap explains the interval between a predecessor's video and this node's, which the predecessor could
// not announce. firstFrame is the time that the session gave to the frame at its end.
func (o *gapObserver) publishTakeoverGap(takeover takeover, interval clock.Interval, firstFrame clock.Time) {
	camera, peer := o.assignment.getCamera(), o.follower.getState()
	move, cause, wasSilent := camera.LastMove, takeover.cause, peer.silentAt > interval.Start
	// A predecessor that left by a planned move, and was running without video, has not failed.
	if move.From == takeover.predecessor.Name && move.Reason.IsPlanned() && !move.ClosesFirst && wasSilent &&
		isConnectivityCause(peer.silenceCause) {
		cause = peer.silenceCause
	}
	gap := o.gaps.explainTakeoverGap(clock.Interval{Start: interval.Start, End: firstFrame}, cause,
		wasSilent || o.hasLogEndedBeforeMove(interval.Start))
	// A predecessor that reached the camera lost it only because this node had the session, and has not failed.
	if cause := peer.refusalCause; cause != "" && move.Reason == cluster.MoveReceiveLate &&
		(gap.Cause == cluster.CauseCaptureFailover || isConnectivityCause(gap.Cause) && !isConnectivityCause(cause)) {
		gap = cluster.Gap{Cause: cause, IsConfirmed: isConnectivityCause(cause)}
	}
	gap.End = interval.End
	for _, event := range splitAtRemovals(camera, interval.Start, gap) {
		o.publishGap(event)
	}
}

// publishUnreadableSpoolFile explains the gap from start, whose segment the writer could not read.
func (o *gapObserver) publishUnreadableSpoolFile(start clock.Time) {
	o.publishGap(newGapEvent(o.assignment.id, start, cluster.Gap{
		Cause: cluster.CauseStorageUnavailable, Message: "a spool file is unreadable",
	}))
}

// hasInheritedOutage reports whether the former owner had lost the camera at the time of a planned move, and neither node
// has had video since. It then has no session that could explain a refusal.
func (o *gapObserver) hasInheritedOutage(move cluster.Move) bool {
	peer, lastArrival := o.follower.getState(), o.reception.getState().lastArrival
	wasUnreachable := peer.silenceCause == cluster.CauseCameraUnreachable && move.Time.Sub(peer.silentAt) < silenceThreshold &&
		max(peer.watermark, lastArrival) < peer.silentAt
	return o.assignment.isOwner() && move.Reason.IsPlanned() &&
		(wasUnreachable || lastArrival == 0 && o.hasLogEndedBeforeMove(o.local.getState().acknowledgedUntil))
}

// hasLogEndedBeforeMove is the only evidence of an outage if the predecessor of a planned move answered no poll.
func (o *gapObserver) hasLogEndedBeforeMove(logEnd clock.Time) bool {
	move := o.assignment.getCamera().LastMove
	return move.Reason.IsPlanned() && o.follower.getState().watermark == 0 && logEnd != 0 &&
		move.Time.Sub(logEnd) > stallThreshold
}
