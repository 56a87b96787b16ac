package capture

import (
	"context"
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

// runOwnership writes the camera's log whenever this node is its owner. It returns when the node has no role and its
// session is no longer needed, or when ctx ends. writeContext outlives ctx for the final flush.
func (p *pipeline) runOwnership(ctx, writeContext context.Context, inputEnded <-chan struct{}) {
	for ctx.Err() == nil && p.isAssigned() {
		if p.isOwner() {
			p.runWriter(ctx, writeContext, inputEnded)
		}
		// After a fence or a refusal, the view may not show the new owner yet.
		select {
		case <-p.assignmentChanged:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
		p.waitUntilReplaced(ctx)
	}
}

func (p *pipeline) runWriter(ctx, writeContext context.Context, inputEnded <-chan struct{}) {
	writeContext, cancel := context.WithCancel(writeContext)
	defer cancel()
	p.cancelWriter.Store(&cancel)
	ctx, cancelTakeover := context.WithCancel(ctx)
	context.AfterFunc(writeContext, cancelTakeover)
	cause := p.waitForHandover(ctx)
	if !p.isOwner() {
		return
	}
	p.takeoverStart.store(p.env.Clock.Now())
	defer p.takeoverStart.store(0)
	select {
	case <-p.clusterTimeAdopted:
	case <-ctx.Done():
		return
	}
	name, _ := p.findPredecessor()
	predecessor, _ := p.control.GetNode(name) // The seal can remove it from the view.
	ownerlessStart := p.findOwnerlessStart()
	// The takeover has no timeout. While the seal is impossible, the backlog grows in the spool.
	if writer, err := p.takeOverLog(ctx, writeContext, inputEnded); err == nil {
		p.publishOwnerlessGap(ownerlessStart, writer.PreviousEnd())
		p.writeLog(writeContext, writer, predecessor, cause, inputEnded)
	}
}

// takeOverLog gives up when ctx ends. A takeover that is blocked then stays open until the last segments are spooled or
// writeContext ends, because the remote spool accepts segments only during one.
func (p *pipeline) takeOverLog(ctx, writeContext context.Context, inputEnded <-chan struct{}) (*videolog.Writer, error) {
	takeoverContext, cancel := context.WithCancel(writeContext)
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		defer cancel()
		if !p.sender.IsBlocked(p.id) {
			return
		}
		select {
		case <-inputEnded:
			p.backlog.moveAllToSpool()
		case <-takeoverContext.Done():
		}
	})()
	return p.sender.TakeOver(takeoverContext, p.id, videolog.TakeoverOptions{
		OnAcknowledge: p.handleAcknowledgement, IsInputOffline: p.isInputOffline,
	})
}

// waitForHandover returns when this node should fence its predecessor, with the cause of any gap between their video.
func (p *pipeline) waitForHandover(ctx context.Context) cluster.GapCause {
	for start := p.env.Clock.Now(); ctx.Err() == nil && p.isOwner(); time.Sleep(tickInterval / 2) {
		if cause := p.decideHandover(start, p.env.Clock.Now()); cause != "" {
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
func (p *pipeline) decideHandover(start, now clock.Time) cluster.GapCause {
	name, found := p.findPredecessor()
	peer, _ := p.control.GetNode(name)
	move, progress, firstKeyframe := p.camera.Load().LastMove, p.getWriterProgress(name), p.streamingSince.load()
	isAdvancing := !progress.isSilent && (progress.waitsForUplink || now.Sub(progress.advancedAt) <= p.getMaxWriterLag())
	// A predecessor that closes its session for a planned move is storing its last segment, which a fence would cancel.
	isClosing := move.ClosesFirst && move.Reason.IsPlanned() && now.Sub(move.Time) < handoverTimeout
	switch {
	case isClosing && (!found || progress.hasStopped || now.Sub(start) > maxWriterDelay):
		return cluster.CauseDiscontinuity
	case isClosing:
	case !found, progress.hasStopped, peer.DownSince != 0 && progress.isSilent,
		move.From == name && !move.Reason.IsPlanned() && (firstKeyframe == 0 || !isAdvancing):
		return cluster.CauseCaptureFailover
	case p.hasOverlap() && !p.isProofPending(progress, now.Sub(start)) && !p.isAnalysisPending(move, now.Sub(start)):
		return cluster.CauseDiscontinuity
	case firstKeyframe != 0:
		if now.Sub(max(progress.acknowledgedUntil, firstKeyframe)) > p.getMaxWriterLag() {
			return cluster.CauseCaptureFailover
		}
		if progress.acknowledgedUntil != 0 && now.Sub(progress.acknowledgedUntil) > handoverTimeout {
			return cluster.CauseCaptureFailover
		}
	case move.From == name && move.ClosesFirst, now.Sub(start) > maxKeyframeWait,
		now.Sub(start) > handoverTimeout && p.hasSessionFailed(now):
		return cluster.CauseDiscontinuity // The camera may accept this node only after the fence.
	}
	return ""
}

// isProofPending reports whether the predecessor's contiguous video is still too short to show that a common keyframe
// does not repeat within the time errors. It may never be long enough if the camera keeps losing frames.
func (p *pipeline) isProofPending(progress writerProgress, waited time.Duration) bool {
	timeError, gopDuration := p.segmenter.getTiming()
	commonKeyframe := p.streamingSince.load()
	if gopDuration != 0 {
		commonKeyframe = max(commonKeyframe, progress.acknowledgedUntil.Add(-gopDuration))
	}
	required := timeError + 2*progress.acknowledgedUntil.Sub(progress.recorded.End)
	return commonKeyframe.Sub(progress.recorded.Start) < required && waited < handoverTimeout+2*required
}

// isAnalysisPending reports whether a planned move waits for this node's first substream keyframe. The predecessor
// analyzes meanwhile. A refused session is not awaited, because the camera may limit its sessions.
func (p *pipeline) isAnalysisPending(move cluster.Move, waited time.Duration) bool {
	lane := p.lane.Load()
	return lane != nil && !lane.HasKeyframe() && p.substreamError.Load() == nil && move.Reason.IsPlanned() &&
		waited < maxKeyframeWait
}

// hasSessionFailed is false for a session that only waits for its first keyframe.
func (p *pipeline) hasSessionFailed(now clock.Time) bool {
	return p.gaps.getState().Cause != "" && p.isSilent(now)
}
