package capture

import (
	"sync/atomic"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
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

	gaps gapTracker
	// timelyAt is the latest time at which the camera had been silent for comparisonDelay, and the node as timely as its peers.
	timelyAt atomicTime
	// backpressureGap explains the latest backpressure. It belongs to the main stream's goroutine.
	backpressureGap cluster.Gap
	// excess explains the latest backpressure of a camera over its rate, and ends with the video that used the credit then.
	excess atomic.Pointer[cluster.Gap]
}

// start begins the first gap, which lasts until the pipeline's first keyframe.
func (o *gapObserver) start(camera *cluster.Camera) {
	o.gaps.camera, o.gaps.publish, o.gaps.state.since = camera.ID, o.publishGap, o.assignment.startedAt
	o.gaps.isLossConfirmed = o.isLossConfirmed
	o.gaps.publishUnconditionally = func(event cluster.Event) { o.publisher.Publish(event) }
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
	switch session := o.reception.getState(); {
	case session.streamingSince == 0:
	case o.pauses.explainsLoss(videoEnd, o.env.Clock.Now()):
		return o.describeSlowNode()
	case session.lastBackpressure > videoEnd && session.blockedDuration >= minBlockedDuration:
		return o.backpressureGap
	}
	return gap
}

func (o *gapObserver) handleTick(now clock.Time) {
	if o.peers.isAsTimelyAsPeers() && now.Sub(o.reception.getState().lastArrival) >= comparisonDelay {
		o.timelyAt.store(now)
	}
	o.gaps.publishDueCause(now)
}

// isLossConfirmed returns Gap.IsConfirmed for the loss of the frames after videoEnd. A stall has its symptom only after
// seconds, when the peers may have recovered from the same outage.
func (o *gapObserver) isLossConfirmed(videoEnd clock.Time) bool {
	return o.timelyAt.load() > videoEnd || o.peers.isAsTimelyAsPeers() || o.reception.getState().isRefusedByCamera()
}

// isNodeHealthy reports whether the node runs, stores the camera's video in time, and is as timely as its peers.
func (o *gapObserver) isNodeHealthy(now clock.Time) bool {
	return o.peers.isAsTimelyAsPeers() && o.backlog.hasCredit() && o.local.getStorageWait(now) <= storageWaitThreshold &&
		!o.pauses.hasPausedSince(now.Add(-stallThreshold), now)
}

func (o *gapObserver) publishCause() { o.gaps.publishCause(o.env.Clock.Now()) }

func (o *gapObserver) openGap(gap cluster.Gap, videoEnd clock.Time) {
	gap.Node = o.env.Config.Name
	o.gaps.setCause(gap, videoEnd, o.env.Clock.Now())
}

// hasSessionFailed is false for a session that only waits for its first keyframe.
func (o *gapObserver) hasSessionFailed(now clock.Time) bool {
	return o.gaps.getState().Cause != "" && o.reception.isSilent(now)
}

// describeOpenGap also reports a session that receives bytes but no new frame, which its
// watchdog ends only later.
func (o *gapObserver) describeOpenGap(now clock.Time) gapState {
	gap, videoEnd := o.gaps.getState(), o.reception.segmenter.getReceivedUntil()
	session := o.reception.getState()
	isStalled := now.Sub(max(session.lastArrival, session.lastBackpressure)) >= session.getStallTimeout() ||
		o.isLogStalled(session, now)
	if gap.awaitsConfirmation() {
		gap.IsConfirmed = o.isLossConfirmed(gap.since)
	}
	if gap.Cause == "" && videoEnd == 0 && session.getProgress().HasFrames() &&
		now.Sub(o.assignment.startedAt) > rtsp.ProbeTimeout {
		gap.Message = "the camera sends frames but no keyframe yet: shorten its keyframe interval, or set intra_refresh if it has none"
	}
	if gap.Cause != "" || videoEnd == 0 || !isStalled || !o.backlog.hasCredit() ||
		o.pauses.hasPausedSince(now.Add(-stallThreshold), now) {
		return gap
	}
	const message = "the camera sends no new, complete frame"
	stall := cluster.Gap{Cause: cluster.CauseCameraStalled, Message: message, IsConfirmed: o.isLossConfirmed(videoEnd)}
	return gapState{Gap: stall, since: videoEnd}
}

// isLogStalled reports whether the session had nothing to append to the log for its stall timeout. Its
// frames are older than a predecessor's, or a stall has only just ended.
func (o *gapObserver) isLogStalled(session receptionState, now clock.Time) bool {
	log := o.local.getState()
	return log.writer != nil && session.streamingSince < log.acknowledgedUntil.Add(overdueMargin) &&
		now.Sub(max(log.acknowledgedUntil, log.lastAcknowledgement)) >= session.getStallTimeout() &&
		o.local.getStorageWait(now) == 0 && log.writer.GetStatus().UnacknowledgedCount == 0
}
