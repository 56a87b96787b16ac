package capture

import (
	"context"
	"errors"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// shouldReleaseSession reports whether the session must end although the node may still write: it has lost its
// trial, the camera allows only one session, or the node is too slow and needs its link and CPU for its backlog.
func (o *ownership) shouldReleaseSession(now clock.Time) bool {
	if o.assignment.isAssigned() {
		return false
	}
	move, hasMoved := o.assignment.getLostMove()
	history := o.assignment.getHistory()
	switch {
	case !history.wasOwner && !history.wasStandby:
		return true
	case history.wasStandby:
		return false
	case hasMoved && (move.ClosesFirst || move.Reason.IsPlanned()):
		return move.ClosesFirst
	case hasMoved && move.FirstKeyframe != 0:
		return now.Sub(move.FirstKeyframe) > handoverTimeout || o.reception.segmenter.hasCertainlyPassed(move.FirstKeyframe)
	}
	// The successor may be unable to connect, so only a session that adds to this node's overload ends. On a full link
	// that session also keeps the node from learning of the move.
	return o.reception.getReceiveDelay(now) > cluster.MaxTimelyDelay &&
		(now.Sub(o.reception.lateSince) > handoverTimeout || hasMoved && now.Sub(move.Time) > handoverTimeout)
}

// waitUntilReplaced keeps the session of a pipeline without a role until other nodes have all later video. A fence
// does not prove that: the node that sent it may have lost the camera too.
func (o *ownership) waitUntilReplaced(ctx context.Context) {
	start := time.Now()
	for lastReply := start; ctx.Err() == nil && !o.assignment.isAssigned() && o.reception.isStreaming(); {
		view := o.assignment.getCamera()
		isNeeded, err := o.isSessionNeeded(ctx)
		if err == nil {
			lastReply = time.Now()
		}
		// After a change of the assignment, the node that answered may rely on this session in turn.
		isReleased := err == nil && !isNeeded && view == o.assignment.getCamera()
		if isReleased || time.Since(lastReply) > handoverTimeout || time.Since(start) > maxKeyframeWait {
			return
		}
		select {
		case <-o.assignment.rolesChanged:
		case <-time.After(writerPollInterval):
		case <-ctx.Done():
		}
	}
}

// isSessionNeeded is false once this session overlaps the video of a later writer, and that video overlaps the
// standby's. A node that cannot connect is not awaited, because the camera may limit its sessions.
func (o *ownership) isSessionNeeded(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	camera, err := o.control.FetchCamera(ctx, o.assignment.id)
	if errors.Is(err, controlclient.ErrNotFound) || camera.RemovedAt != 0 {
		return false, nil
	}
	if err != nil {
		return true, err
	}
	o.assignment.setLastMove(camera.LastMove)
	statuses, err := o.fetchStatuses(camera.Owner, []string{o.assignment.id}, false)
	if len(statuses) == 0 {
		return true, err
	}
	owner := newWriterProgress(statuses[0])
	o.follower.followWriter(camera.Owner, owner) // The camera has left the view, so no poll offers what the log lacks.
	if statuses[0].Cause != "" {                 // An owner that receives video has a cause while it cannot join it to the log.
		return o.env.Clock.Now().Sub(statuses[0].ReceivedUntil) < silenceThreshold, nil
	}
	// The owner first writes what it still has of earlier sessions, which says nothing about its current one.
	overlapStart := max(owner.recorded.Start, statuses[0].Since)
	if statuses[0].ReceivedUntil == 0 || owner.acknowledgedUntil <= max(overlapStart, o.local.getState().acknowledgedUntil) ||
		!o.reception.segmenter.hasCertainlyPassed(overlapStart) {
		return true, nil
	}
	if camera.Standby == "" || camera.Standby == camera.Owner {
		return false, nil
	}
	if statuses, err = o.fetchStatuses(camera.Standby, []string{o.assignment.id}, true); len(statuses) == 0 {
		return true, errors.Join(err, errNoStatus)
	}
	standby := statuses[0]
	return standby.Cause == "" && (standby.ReceivedUntil == 0 || standby.Since >= owner.recorded.End), nil
}

var errNoStatus = errors.New("the node does not report the camera")
