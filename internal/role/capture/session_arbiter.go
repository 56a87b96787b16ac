package capture

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/device"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// sessionArbiter decides which of a pipeline's sessions ends or waits when the camera may limit its sessions.
type sessionArbiter struct {
	*services
	assignment *assignment
	main       *reception
	sub        *substreamReception
	local      *localWriter
	follower   *follower

	substreamYield  substreamYield
	mainStreamYield substreamYield // of a standby's main stream, for the owner's substream
	ownerYield      substreamYield // of the owner's substream, for its own main stream
	// ownerLacksOnlyMain is true on a standby while the camera refuses the owner's main stream but not its substream.
	ownerLacksOnlyMain atomic.Bool
	// hasHadBothStreams is set once the current substream session has run beside a main session. hasHadThirdSession is set
	// once a standby's current main session has run beside a substream session while the owner recorded. That session then
	// has not taken the one that the camera refuses.
	hasHadBothStreams, hasHadThirdSession atomic.Bool
	// substreamFirstArrival and mainSession identify those two sessions, and each belongs to its stream's goroutine. A
	// resumed substream session counts as a new one.
	substreamFirstArrival clock.Time
	mainSession           *rtspSession
}

// waitForYieldEnd precedes each connection attempt of either stream.
func (a *sessionArbiter) waitForYieldEnd(ctx context.Context) {
	if remaining := max(a.substreamYield.getRemainingTime(), a.mainStreamYield.getRemainingTime()); remaining > 0 {
		concurrency.Sleep(ctx, remaining)
	}
}

// setMainStreamRefused takes whether the camera keeps refusing this node's main stream, perhaps for a session limit.
func (a *sessionArbiter) setMainStreamRefused(isRefused bool) {
	a.ownerYield.setOwnerRefused(isRefused)
}

// observeMainSession is called for each main-stream frame.
func (a *sessionArbiter) observeMainSession(session *rtspSession) {
	if a.mainSession != session {
		a.mainSession = session
		a.hasHadThirdSession.Store(false)
	}
}

// resetConcurrentSessions is called for a new substream source.
func (a *sessionArbiter) resetConcurrentSessions() {
	a.hasHadBothStreams.Store(false)
	a.hasHadThirdSession.Store(false)
}

// clearOwnerRefusal is called when a poll has returned no status of the owner.
func (a *sessionArbiter) clearOwnerRefusal() {
	a.substreamYield.setOwnerRefused(false)
	a.ownerLacksOnlyMain.Store(false)
}

// observeOwnerSubstream takes the status that the node name has reported. An owner that lacks the main stream while this
// node has it is about to be replaced, so it needs no substream.
func (a *sessionArbiter) observeOwnerSubstream(name string, status cluster.CameraStatus) {
	isOwnersStandby, hasMainStream := a.assignment.isStandby() && name == a.assignment.getCamera().Owner, a.main.isStreaming()
	a.substreamYield.setOwnerRefused(isOwnersStandby && (status.IsSubstreamRefused && (status.Cause == "" || !hasMainStream) ||
		status.IsRefusedByCamera && a.main.lacksSession()))
	a.mainStreamYield.setOwnerRefused(isOwnersStandby && status.IsSubstreamRefused)
	a.ownerLacksOnlyMain.Store(isOwnersStandby && status.IsRefusedByCamera && !status.IsSubstreamRefused)
}

// shouldPostponeSubstream reports whether a new substream session could take the one that the owner yields to its main
// stream.
func (a *sessionArbiter) shouldPostponeSubstream() bool {
	return a.ownerYield.getRemainingTime() > 0 ||
		a.assignment.isStandby() && a.ownerLacksOnlyMain.Load() && a.main.lacksSession() && rtsp.MayBeSessionLimit(a.sub.getFailure())
}

// observeConcurrentSessions is called for each frame of the substream session whose first frame arrived at firstArrival.
func (a *sessionArbiter) observeConcurrentSessions(firstArrival clock.Time) {
	if a.substreamFirstArrival != firstArrival {
		a.substreamFirstArrival = firstArrival
		a.hasHadBothStreams.Store(false)
	}
	mainStart := a.main.getStreamingSince()
	if mainStart == 0 || a.hasHadBothStreams.Load() && (a.hasHadThirdSession.Load() || !a.assignment.isStandby()) {
		return
	}
	// The margin excludes the frames of a closed session that were still in transit.
	threshold := max(firstArrival, mainStart, a.assignment.getHistory().standbySince).Add(silenceThreshold)
	if a.main.segmenter.getReceivedUntil() > threshold {
		a.hasHadBothStreams.Store(true)
		if a.assignment.isStandby() && !a.local.isResponsible() && a.follower.getProgress(a.assignment.getCamera().Owner).acknowledgedUntil > threshold {
			a.hasHadThirdSession.Store(true)
		}
	}
}

// checkSubstreamYield is called for each substream frame, and returns an error if its session must end.
func (a *sessionArbiter) checkSubstreamYield() error {
	switch {
	case a.assignment.isStandby() && a.substreamYield.isDue(time.Now()):
		return errSubstreamYielded
	case a.main.lacksSession() && a.assignment.isOwner() && !a.hasHadBothStreams.Load() && a.ownerYield.isDue(time.Now()):
		return errYieldedToMain
	}
	return nil
}

// shouldYieldMainStream is called for each main-stream frame. A standby yields that session only if it has no substream
// session to yield, and the owner's log is current.
func (a *sessionArbiter) shouldYieldMainStream() bool {
	return a.assignment.isStandby() && !a.hasHadThirdSession.Load() && rtsp.MayBeSessionLimit(a.sub.getFailure()) &&
		a.isMainStreamRedundant() && a.mainStreamYield.isDue(time.Now())
}

// isMainStreamRedundant reports whether this node is the standby of an owner whose log is current.
func (a *sessionArbiter) isMainStreamRedundant() bool {
	if !a.assignment.isStandby() || a.local.isResponsible() {
		return false
	}
	owner := a.follower.getProgress(a.assignment.getCamera().Owner)
	return !owner.isSilent && !owner.hasStopped && !owner.isOffline &&
		a.env.Clock.Now().Sub(owner.acknowledgedUntil) <= a.getMaxWriterLag()
}

// getMainStreamRank and getSubstreamRank order the sessions of all cameras that share a device.
func (a *sessionArbiter) getMainStreamRank() device.Rank {
	switch {
	case a.assignment.isOwner():
		return device.RankRecording
	case a.isMainStreamRedundant():
		return device.RankStandby
	default:
		return device.RankRequired
	}
}

func (a *sessionArbiter) getSubstreamRank() device.Rank {
	switch {
	case !a.assignment.isOwner() && !a.local.isResponsible():
		return device.RankStandby
	case a.assignment.getCamera().Spec.Priority.Weight() == 1:
		return device.RankAnalysis
	default:
		return device.RankPriorityAnalysis
	}
}

// isMainStreamYielded reports whether a standby lacks video only because it has yielded its session, or is reconnecting.
func (a *sessionArbiter) isMainStreamYielded(session cluster.SessionReport) bool {
	timeout := stallThreshold
	if session.IsConnected || session.IsSilent { // The camera may send nothing before its next keyframe.
		timeout = maxKeyframeWait
	}
	return a.assignment.isStandby() && !a.main.isStreaming() && a.mainStreamYield.getRemainingTime() > -timeout
}
