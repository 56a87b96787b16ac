package capture

import (
	"context"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// gapObserver has a pipeline's observations of why video is missing, and is the only part that publishes gap events.
type gapObserver struct {
	*services
	assignment *assignment
	reception  *reception
	local      *localWriter
	follower   *follower
	backlog    *backlog
	contract   *rateContract

	gaps     gapTracker
	lateness guarded[lateness]
	// backpressureGap explains the latest backpressure. excessUntil is the end of the latest video that used the credit
	// while the camera was over its rate. Both belong to the main stream's goroutine.
	backpressureGap cluster.Gap
	excessUntil     clock.Time
}

// lateness is the latest interval in which the main stream was late.
type lateness struct {
	since, until clock.Time
	// arrival is the first time in the interval at which the stream was still late although frames had arrived.
	arrival       clock.Time
	isStorageLate bool // as of the last tick at which this node was the owner
}

// start begins the first gap, which lasts until the pipeline's first keyframe.
func (o *gapObserver) start(camera *cluster.Camera) {
	o.gaps.camera, o.gaps.publish, o.gaps.state.since = camera.ID, o.publishGap, o.assignment.startedAt
	if len(camera.Epochs) == 0 && len(camera.Removals) == 0 {
		o.gaps.state.since = camera.AdmittedAt
	}
	o.backlog.gaps.Store(&o.gaps)
}

func (o *gapObserver) publishGap(event cluster.Event) bool {
	if _, hasPredecessor := o.assignment.findPredecessor(); !o.local.isWriting() && (hasPredecessor || !o.assignment.isOwner()) {
		return false
	}
	if event.Gap.End == 0 {
		o.counters.gaps.WithLabelValues(string(event.Gap.Cause)).Inc()
		o.counters.gapLogLimiter.Do(func() {
			o.env.Logger.Warn("camera is not recorded", "camera", o.assignment.id, "cause", event.Gap.Cause, "error", event.Gap.Message)
		})
	} else if event.Time != 0 {
		o.counters.gapSeconds.WithLabelValues(o.assignment.id, string(event.Gap.Cause)).Add(max(event.Gap.End.Sub(event.Time).Seconds(),
			0))
	}
	o.publisher.Publish(event)
	return true
}

// explainLoss returns the cause of the loss of the frames after videoEnd, which the session reported as gap. A loss
// that began while this node was not reading the socket is the cluster's.
func (o *gapObserver) explainLoss(gap cluster.Gap, videoEnd clock.Time) cluster.Gap {
	session := o.reception.getState()
	switch wasStreaming := session.streamingSince != 0; {
	case wasStreaming && o.pauses.explainsLoss(videoEnd, o.env.Clock.Now()),
		isConnectivityCause(gap.Cause) && o.hasLostTrial() && videoEnd < o.getSuccessorStart():
		return o.describeSlowNode()
	case wasStreaming && session.lastBackpressure > videoEnd:
		return o.backpressureGap
	}
	return gap
}

func (o *gapObserver) openGap(gap cluster.Gap, videoEnd clock.Time) {
	gap.Node = o.env.Config.Name
	o.gaps.setCause(gap, videoEnd, o.env.Clock.Now())
}

// hasSessionFailed is false for a session that only waits for its first keyframe.
func (o *gapObserver) hasSessionFailed(now clock.Time) bool {
	return o.gaps.getState().Cause != "" && o.reception.isSilent(now)
}

// getLateSince returns the start of the latest interval in which the main stream was late.
func (o *gapObserver) getLateSince() clock.Time { return o.lateness.load().since }

// hasLostTrial reports whether another node has taken the camera because it received or stored it sooner. A candidate
// also wins when a stalled camera resumes, so the move counts only if this node has stayed late after it.
func (o *gapObserver) hasLostTrial() bool {
	move, hasMoved := o.assignment.getLostMove()
	late, session := o.lateness.load(), o.reception.getState()
	// A dead owner's standby takes over however late it is, so that move compares no sessions.
	isPromotion := move.Reason == cluster.MoveOwnerDead && o.assignment.getCamera().Spec.Priority == cluster.PriorityCritical
	// The winner's first keyframe was the first that it could get after this node had lost the camera.
	_, gopDuration := o.reception.segmenter.getTiming()
	wasCutOff := session.lastArrival < late.since && move.Time.Sub(late.until) < redialInterval &&
		move.FirstKeyframe.Sub(late.since) <= gopDuration+silenceThreshold
	return hasMoved && !move.Reason.IsPlanned() && !isPromotion && move.FirstKeyframe != 0 && !o.assignment.isAssigned() &&
		(late.until.Sub(move.Time) > redialInterval || late.isStorageLate || wasCutOff) &&
		!late.wasCameraLinkSlow(move) && (move.Reason != cluster.MoveReceiveLate || !session.isRefusedByCamera())
}

// wasCameraLinkSlow reports whether move left a session that was slow but not cut off, on a node that control found no
// later than its peers. A node whose own link or CPU is short loses its cameras with MoveOwnerFailing.
func (l lateness) wasCameraLinkSlow(move cluster.Move) bool {
	return move.Reason == cluster.MoveReceiveLate && l.since < l.arrival && l.arrival < move.Time && !l.isStorageLate
}

// getSuccessorStart returns a time from which the winner of the last trial received the camera too. A standby's
// FirstKeyframe is only the end of its latest gap.
func (o *gapObserver) getSuccessorStart() clock.Time {
	start := o.assignment.getCamera().LastMove.FirstKeyframe
	if since := o.assignment.getHistory().successorSince; since != 0 {
		_, gopDuration := o.reception.segmenter.getTiming()
		return min(start, since.Add(stallThreshold+gopDuration))
	}
	return start
}

// observeReceiveDelay runs on each tick.
func (o *gapObserver) observeReceiveDelay(now clock.Time) {
	isLate, lastArrival := o.reception.getReceiveDelay(now) > cluster.MaxTimelyDelay, o.reception.getState().lastArrival
	isOwner := o.assignment.isOwner()
	isStorageLate := isOwner && o.local.getRecordNodeWait(now) > nodeStallThreshold
	o.lateness.update(func(late *lateness) {
		if isLate {
			if now.Sub(late.until) > stallThreshold {
				late.since = now
			}
			if late.arrival < late.since && lastArrival > late.since {
				late.arrival = now
			}
			late.until = now
		}
		if isOwner {
			late.isStorageLate = isStorageLate
		}
	})
	o.reviseLateGaps(now)
}

// reviseLateGaps blames this node, after a lost trial, for the gaps since its session became late. They are the
// camera's if the session had recovered before the move, or only its link was slow.
func (o *gapObserver) reviseLateGaps(now clock.Time) {
	move, hasMoved := o.assignment.getLostMove()
	late := o.lateness.load()
	// A gap in the log after the successor's first keyframe was in the successor's session too.
	interval := clock.Interval{Start: late.since, End: move.FirstKeyframe}
	switch {
	case !hasMoved || now.Sub(late.until) > stallThreshold:
	case o.hasLostTrial():
		slow := o.describeSlowNode()
		interval.End = o.getSuccessorStart()
		o.gaps.reviseConnectivityGaps(interval, o.publisher, func(gap *cluster.Gap) {
			gap.Cause, gap.Message = slow.Cause, slow.Message
		})
	case late.until < move.Time && o.reception.getState().lastArrival > late.since, late.wasCameraLinkSlow(move):
		o.gaps.reviseConnectivityGaps(interval, o.publisher, func(gap *cluster.Gap) { gap.IsConfirmed = true })
	}
}

// reviseFinalGaps runs when the pipeline ends, which can be before any tick has seen the move that ended it.
func (o *gapObserver) reviseFinalGaps(ctx context.Context) {
	now := o.env.Clock.Now()
	if hasLeftView := o.assignment.getCamera().Owner == ""; hasLeftView && now.Sub(o.lateness.load().until) <= stallThreshold {
		ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
		defer cancel()
		repeatAttempts(ctx, func() {
			if camera, err := o.control.FetchCamera(ctx, o.assignment.id); err == nil {
				o.assignment.setLastMove(camera.LastMove)
				cancel()
			}
		})
	}
	o.reviseLateGaps(now)
}

// describeOpenGap also reports a session that receives bytes but no new frame, which its
// watchdog ends only later.
func (o *gapObserver) describeOpenGap(now clock.Time) gapState {
	gap, videoEnd := o.gaps.getState(), o.reception.segmenter.getReceivedUntil()
	session := o.reception.getState()
	isStalled := now.Sub(max(session.lastArrival, session.lastBackpressure)) >= session.getStallTimeout() ||
		o.isLogStalled(session, now)
	if gap.Cause != "" || videoEnd == 0 || !isStalled || !o.backlog.hasCredit() ||
		o.pauses.hasPausedSince(now.Add(-stallThreshold), now) {
		return gap
	}
	const message = "the camera sends no new, complete frame"
	return gapState{Gap: cluster.Gap{Cause: cluster.CauseCameraStalled, Message: message}, since: videoEnd}
}

// isLogStalled reports whether the session had nothing to append to the log for its stall timeout. Its
// frames are older than a predecessor's, or a stall has only just ended.
func (o *gapObserver) isLogStalled(session receptionState, now clock.Time) bool {
	log := o.local.getState()
	return log.writer != nil && session.streamingSince < log.acknowledgedUntil.Add(overdueMargin) &&
		now.Sub(max(log.acknowledgedUntil, log.lastAcknowledgement)) >= session.getStallTimeout() &&
		o.local.getStorageWait(now) == 0 && log.writer.GetStatus().UnacknowledgedCount == 0
}
