package capture

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	// maxKeyframeWait covers the longest supported GOP.
	maxKeyframeWait = 65 * time.Second
	// handoverTimeout is how long either node of a handover waits for a session or a peer that does not work.
	handoverTimeout = 5 * time.Second
)

// ownership takes a camera's log over, writes it and releases it, as the assignment demands. It runs on one goroutine.
type ownership struct {
	*services
	assignment *assignment
	local      *localWriter
	follower   *follower
	reception  *reception
	substream  *substreamReception
	observer   *gapObserver
	backlog    *backlog

	cancelWriter atomic.Pointer[context.CancelFunc]
}

// stopWriter ends the current takeover or writer, if there is one.
func (o *ownership) stopWriter() {
	if cancel := o.cancelWriter.Load(); cancel != nil {
		(*cancel)()
	}
}

// run writes the camera's log whenever this node is its owner. It returns when the node has no role and its
// session is no longer needed, or when ctx ends. writeContext outlives ctx for the final flush.
func (o *ownership) run(ctx, writeContext context.Context, inputEnded <-chan struct{}) {
	for ctx.Err() == nil && o.assignment.isAssigned() {
		if o.assignment.isOwner() {
			o.runWriter(ctx, writeContext, inputEnded)
		}
		// After a fence or a refusal, the view may not show the new owner yet.
		select {
		case <-o.assignment.rolesChanged:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
		o.waitUntilReplaced(ctx)
	}
}

func (o *ownership) runWriter(ctx, writeContext context.Context, inputEnded <-chan struct{}) {
	writeContext, cancel := context.WithCancel(writeContext)
	defer cancel()
	o.cancelWriter.Store(&cancel)
	ctx, cancelTakeover := context.WithCancel(ctx)
	context.AfterFunc(writeContext, cancelTakeover)
	cause := o.waitForHandover(ctx)
	if !o.assignment.isOwner() {
		return
	}
	o.local.setTakeoverStart(o.env.Clock.Now())
	defer o.local.setTakeoverStart(0)
	select {
	case <-o.clusterTimeAdopted:
	case <-ctx.Done():
		return
	}
	name, _ := o.assignment.findPredecessor()
	predecessor, _ := o.control.GetNode(name) // The seal can remove it from the view.
	ownerlessStart, faultlessStart := o.observer.findOwnerlessStart(), o.observer.findFaultlessStart(predecessor.Name)
	// The takeover has no timeout. While the seal is impossible, the backlog grows in the spool.
	if writer, err := o.takeOverLog(ctx, writeContext, inputEnded, cause); err == nil {
		o.observer.publishOwnerlessGap(ownerlessStart, writer.PreviousEnd())
		if faultlessStart <= writer.PreviousEnd() {
			cause = cluster.CauseDiscontinuity
		}
		o.writeLog(writeContext, writer, takeover{predecessor, cause}, inputEnded)
	}
}

// takeOverLog gives up when ctx ends. A takeover that is blocked then stays open until the last segments are spooled or
// writeContext ends, because the remote spool accepts segments only during one.
func (o *ownership) takeOverLog(ctx, writeContext context.Context, inputEnded <-chan struct{},
	cause cluster.GapCause) (*videolog.Writer, error) {
	takeoverContext, cancel := context.WithCancel(writeContext)
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		defer cancel()
		if !o.sender.IsBlocked(o.assignment.id) {
			return
		}
		select {
		case <-inputEnded:
			o.backlog.moveAllToSpool()
		case <-takeoverContext.Done():
		}
	})()
	return o.sender.TakeOver(takeoverContext, o.assignment.id, videolog.TakeoverOptions{
		OnAcknowledge: o.handleAcknowledgement, IsInputOffline: o.isInputOffline,
		RequestsYield: cause == cluster.CauseDiscontinuity && o.assignment.getCamera().LastMove.Reason.IsPlanned() &&
			o.control.HasClusterVersion(cluster.FormatVersion3),
	})
}

// waitForHandover returns when this node should fence its predecessor, with the cause of any gap between their video.
func (o *ownership) waitForHandover(ctx context.Context) cluster.GapCause {
	for start := o.env.Clock.Now(); ctx.Err() == nil && o.assignment.isOwner(); time.Sleep(tickInterval / 2) {
		if cause := o.decideHandover(start, o.env.Clock.Now()); cause != "" {
			return cause
		}
	}
	return cluster.CauseCaptureFailover
}

// decideHandover returns the empty cause while a working predecessor's log has yet to pass this node's first keyframe.
// The log must also be long enough to show that the keyframe does not repeat within its time error.
// A fence loses no frame, but before that time it cancels the writes in flight, and leaves a gap until the
// predecessor's import. So a predecessor that is late is awaited too, for as long as its log advances or its segments
// queue for its uplink, which an import would have to cross again.
func (o *ownership) decideHandover(start, now clock.Time) cluster.GapCause {
	name, found := o.assignment.findPredecessor()
	peer, _ := o.control.GetNode(name)
	move, progress, firstKeyframe := o.assignment.getCamera().LastMove, o.follower.getProgress(name), o.reception.getStreamingSince()
	// One missed poll is no evidence against a predecessor that lacks CPU.
	isAdvancing := progress.waitsForUplink && !progress.isSilent || now.Sub(progress.advancedAt) <= o.getMaxSuccessorWait()
	// A predecessor that closes its session for a planned move is storing its last segment, which a fence would cancel.
	isClosing := move.ClosesFirst && move.Reason.IsPlanned() && now.Sub(move.Time) < handoverTimeout
	switch {
	case isClosing && (!found || progress.hasStopped || now.Sub(start) > maxWriterDelay):
		return cluster.CauseDiscontinuity
	case isClosing:
	case !found, progress.hasStopped, peer.DownSince != 0 && progress.isSilent,
		move.From == name && !move.Reason.IsPlanned() && (firstKeyframe == 0 || !isAdvancing):
		return cluster.CauseCaptureFailover
	case o.follower.hasOverlap() && !o.isProofPending(progress, now.Sub(start)) && !o.isAnalysisPending(move, now.Sub(start)):
		return cluster.CauseDiscontinuity
	case firstKeyframe != 0:
		if now.Sub(progress.acknowledgedUntil) > o.getMaxWriterLag() && now.Sub(firstKeyframe) > o.getMaxSuccessorWait() {
			return cluster.CauseCaptureFailover
		}
		if progress.acknowledgedUntil != 0 && now.Sub(progress.acknowledgedUntil) > handoverTimeout {
			return cluster.CauseCaptureFailover
		}
	case move.From == name && move.ClosesFirst, now.Sub(start) > maxKeyframeWait,
		now.Sub(start) > handoverTimeout && o.observer.hasSessionFailed(now):
		return cluster.CauseDiscontinuity // The camera may accept this node only after the fence.
	}
	return ""
}

// getMaxSuccessorWait returns for how long a successor's video waits for a late predecessor. The rest of the promised
// recording lag is for a slow seal and the first write. An import of the predecessor's last segment would exceed it.
func (o *ownership) getMaxSuccessorWait() time.Duration {
	return o.getMaxWriterLag() + 2*cluster.MaxTimelyDelay
}

// isProofPending reports whether the predecessor's contiguous video is still too short to show that a common keyframe
// does not repeat within the time errors. It may never be long enough if the camera keeps losing frames.
func (o *ownership) isProofPending(progress writerProgress, waited time.Duration) bool {
	timeError, gopDuration := o.reception.segmenter.getTiming()
	commonKeyframe := o.reception.getStreamingSince()
	if gopDuration != 0 {
		commonKeyframe = max(commonKeyframe, progress.acknowledgedUntil.Add(-gopDuration))
	}
	required := timeError + 2*progress.acknowledgedUntil.Sub(progress.recorded.End)
	return commonKeyframe.Sub(progress.recorded.Start) < required && waited < handoverTimeout+2*required
}

// isAnalysisPending reports whether a planned move waits for this node's first substream keyframe. The predecessor
// analyzes meanwhile. A refused session is not awaited, because the camera may limit its sessions.
func (o *ownership) isAnalysisPending(move cluster.Move, waited time.Duration) bool {
	sub := o.substream.getState()
	return sub.lane != nil && !sub.lane.HasKeyframe() && sub.err == nil && move.Reason.IsPlanned() &&
		waited < maxKeyframeWait
}
