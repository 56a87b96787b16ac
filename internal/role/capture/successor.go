package capture

import (
	"context"
	"errors"
	"time"

	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// successorReplyTimeout ends the wait for a successor when it or control does not answer.
const successorReplyTimeout = 5 * time.Second

// leaveView notes that control has assigned the camera to other nodes and sealed this node's epochs.
func (p *pipeline) leaveView() {
	camera := *p.camera.Load()
	camera.Owner, camera.Standby, camera.Candidate, camera.Epochs = "", "", "", nil
	p.update(camera)
	p.isOwnerFailing.Store(false)
	if cancel := p.cancelTenure.Load(); cancel != nil {
		(*cancel)()
	}
}

// waitForSuccessorSession keeps the session of an unassigned pipeline until the owner's session overlaps
// it. A fence does not prove that: the node that sent it may have lost the camera too.
func (p *pipeline) waitForSuccessorSession(ctx context.Context) {
	start := time.Now()
	for lastReply := start; ctx.Err() == nil && !p.isAssigned() && p.streamingSince.load() != 0; {
		assignment := p.camera.Load()
		isNeeded, err := p.isSessionNeeded(ctx)
		if err == nil {
			lastReply = time.Now()
		}
		// After a change of the assignment, the node that answered may rely on this session in turn.
		isReleased := err == nil && !isNeeded && assignment == p.camera.Load()
		if isReleased || time.Since(lastReply) > successorReplyTimeout || time.Since(start) > maxKeyframeWait {
			return
		}
		select {
		case <-p.assignmentChanged:
		case <-time.After(ownerPollInterval):
		case <-ctx.Done():
		}
	}
}

// isSessionNeeded reports whether the camera's owner may lack frames that this node has yet to receive.
// It is false for an owner that cannot connect, because the camera may allow only one session.
func (p *pipeline) isSessionNeeded(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, failedKeyframeWait)
	defer cancel()
	camera, err := p.control.FetchCamera(ctx, p.id)
	if errors.Is(err, controlclient.ErrNotFound) || camera.RemovedAt != 0 {
		return false, nil
	}
	if err != nil {
		return true, err
	}
	statuses, err := p.fetchStatuses(camera.Owner, []string{p.id})
	if len(statuses) == 0 {
		return true, err
	}
	owner := statuses[0]
	return owner.Cause == "" &&
		(owner.ReceivedUntil == 0 || p.segmenter.getReceivedUntil() < owner.Since.Add(spliceOverlap)), nil
}
