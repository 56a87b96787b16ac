package capture

import (
	"context"
	"errors"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// leaveView notes that control has assigned the camera to other nodes and sealed this node's epochs.
func (p *pipeline) leaveView() {
	camera := *p.camera.Load()
	camera.Owner, camera.Standby, camera.Candidate, camera.Epochs = "", "", "", nil
	p.update(camera)
	if cancel := p.cancelWriter.Load(); cancel != nil {
		(*cancel)()
	}
}

// setLastMove is for a camera that left the view before its move showed.
func (p *pipeline) setLastMove(move cluster.Move) {
	if known := p.camera.Load(); known.LastMove != move {
		updated := *known
		updated.LastMove = move
		p.camera.CompareAndSwap(known, &updated)
	}
}

// reviseFinalGaps runs when the pipeline ends, which can be before any tick has seen the move that ended it.
func (p *pipeline) reviseFinalGaps(ctx context.Context) {
	now := p.env.Clock.Now()
	if hasLeftView := p.camera.Load().Owner == ""; hasLeftView && now.Sub(p.lateUntil.load()) <= stallThreshold {
		ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
		defer cancel()
		repeatAttempts(ctx, func() {
			if camera, err := p.control.FetchCamera(ctx, p.id); err == nil {
				p.setLastMove(camera.LastMove)
				cancel()
			}
		})
	}
	p.reviseLateGaps(now)
}

// getLostMove returns the move by which this pipeline lost the camera, if it has not had it since.
func (p *pipeline) getLostMove() (cluster.Move, bool) {
	move := p.camera.Load().LastMove
	return move, move.From == p.env.Config.Name && move.Time > p.startedAt && !p.isOwner()
}

// shouldReleaseSession reports whether the session must end although the node may still write: it has lost its
// trial, the camera allows only one session, or the node is too slow and needs its link and CPU for the held video.
func (p *pipeline) shouldReleaseSession(now clock.Time) bool {
	if p.isAssigned() {
		return false
	}
	move, hasMoved := p.getLostMove()
	switch {
	case !p.wasOwner.Load() && !p.wasStandby.Load():
		return true
	case p.wasStandby.Load():
		return false
	case hasMoved && (move.ClosesFirst || move.Reason.IsPlanned()):
		return move.ClosesFirst
	case hasMoved && move.FirstKeyframe != 0:
		return now.Sub(move.FirstKeyframe) > handoverTimeout || p.segmenter.hasCertainlyPassed(move.FirstKeyframe)
	}
	// The successor may be unable to connect, so only a session that adds to this node's overload ends. On a full link
	// that session also keeps the node from learning of the move.
	return p.getReceiveDelay(now) > cluster.MaxTimelyDelay &&
		(now.Sub(p.lateSince.load()) > handoverTimeout || hasMoved && now.Sub(move.Time) > handoverTimeout)
}

// waitUntilReplaced keeps the session of a pipeline without a role until other nodes have all later video. A fence
// does not prove that: the node that sent it may have lost the camera too.
func (p *pipeline) waitUntilReplaced(ctx context.Context) {
	start := time.Now()
	for lastReply := start; ctx.Err() == nil && !p.isAssigned() && p.streamingSince.load() != 0; {
		assignment := p.camera.Load()
		isNeeded, err := p.isSessionNeeded(ctx)
		if err == nil {
			lastReply = time.Now()
		}
		// After a change of the assignment, the node that answered may rely on this session in turn.
		isReleased := err == nil && !isNeeded && assignment == p.camera.Load()
		if isReleased || time.Since(lastReply) > handoverTimeout || time.Since(start) > maxKeyframeWait {
			return
		}
		select {
		case <-p.assignmentChanged:
		case <-time.After(writerPollInterval):
		case <-ctx.Done():
		}
	}
}

// isSessionNeeded is false once this session overlaps the video of a later writer, and that video overlaps the
// standby's. A node that cannot connect is not awaited, because the camera may limit its sessions.
func (p *pipeline) isSessionNeeded(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	camera, err := p.control.FetchCamera(ctx, p.id)
	if errors.Is(err, controlclient.ErrNotFound) || camera.RemovedAt != 0 {
		return false, nil
	}
	if err != nil {
		return true, err
	}
	p.setLastMove(camera.LastMove)
	statuses, err := p.fetchStatuses(camera.Owner, []string{p.id}, false)
	if len(statuses) == 0 {
		return true, err
	}
	owner := newWriterProgress(statuses[0])
	p.followWriter(camera.Owner, owner) // The camera has left the view, so no poll offers what the log lacks.
	if statuses[0].Cause != "" {        // An owner that receives video has a cause while it cannot join it to the log.
		return p.env.Clock.Now().Sub(statuses[0].ReceivedUntil) < silenceThreshold, nil
	}
	// The owner first writes what it still holds of earlier sessions, which says nothing about its current one.
	overlapStart := max(owner.recorded.Start, statuses[0].Since)
	if statuses[0].ReceivedUntil == 0 || owner.acknowledgedUntil <= max(overlapStart, p.acknowledgedUntil.load()) ||
		!p.segmenter.hasCertainlyPassed(overlapStart) {
		return true, nil
	}
	if camera.Standby == "" || camera.Standby == camera.Owner {
		return false, nil
	}
	if statuses, err = p.fetchStatuses(camera.Standby, []string{p.id}, true); len(statuses) == 0 {
		return true, errors.Join(err, errNoStatus)
	}
	standby := statuses[0]
	return standby.Cause == "" && (standby.ReceivedUntil == 0 || standby.Since >= owner.recorded.End), nil
}

var errNoStatus = errors.New("the node does not report the camera")
