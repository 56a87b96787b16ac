package videolog

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

const (
	// refreshTimeout bounds the read of a camera from control that checks the view. For refreshBackoff
	// after a failure, or until a success, reads ask control only if the record nodes cannot confirm the view.
	refreshTimeout = time.Second
	refreshBackoff = 5 * time.Second
	// broadcastRate bounds the requests per second of the queries that go to every record node in control's place. A
	// control leader that is only slow would otherwise multiply each read by the size of the cluster.
	broadcastRate  = 4000
	broadcastBurst = 2 * broadcastRate
)

// confirmView checks that nothing acknowledged follows e, an epoch of the view's camera that was
// resolved during this read. It returns control's camera when that supersedes the view, and false when
// neither the record nodes nor control can confirm the view.
func (r *Reader) confirmView(ctx context.Context, camera cluster.Camera, e visibleEpoch) (current *cluster.Camera,
	isConfirmed bool) {
	// Only control knows the seal of a fenced epoch or of an import.
	isProvable := e.isExact && !e.isFenced && !e.epoch.Import
	if isProvable && e.hasWriter && r.queryFences(ctx, r.chooseRecipients(camera.ID, e.epoch), camera.ID, e,
		protocol.NewFenceQuery(e.epoch).AddResponse) {
		return nil, true
	}
	isInBackoff := r.isRefreshInBackoff()
	if isProvable && isInBackoff && r.excludeSuccessor(ctx, camera, e) {
		return nil, true
	}
	fetched, found := r.refreshCamera(ctx, camera.ID)
	switch {
	case !found:
		return nil, isProvable && !isInBackoff && r.excludeSuccessor(ctx, camera, e)
	case fetched.LastEpoch < camera.LastEpoch: // control was restored from a backup that is older than the view
		return nil, true
	default:
		return &fetched, true
	}
}

// excludeSuccessor reports whether the record nodes prove that camera lacks no epoch. Only a gateway's
// view has all of them; other roles read intervals whose end they already know.
func (r *Reader) excludeSuccessor(ctx context.Context, camera cluster.Camera, e visibleEpoch) bool {
	records, isAdmitted := r.admitBroadcast()
	if !isAdmitted {
		return false
	}
	query := protocol.NewSuccessorQuery(records, camera.LastEpoch, e.epoch.Number != 0 && e.epoch.Seal == nil)
	return r.queryFences(ctx, recipients{first: listNames(records)}, camera.ID, e, query.AddResponse)
}

// admitBroadcast returns all record nodes, and whether broadcastRate allows a request to each.
func (r *Reader) admitBroadcast() (records []cluster.Node, isAdmitted bool) {
	// The budget may go into debt, so that a refusal need not list the nodes.
	if r.broadcastBudget.Tokens() <= 0 {
		return nil, false
	}
	records = r.control.ListNodes(cluster.RoleRecord)
	r.broadcastBudget.ReserveN(time.Now(), min(len(records), broadcastBurst))
	return records, true
}

// queryFences asks nodes about the epoch of e until addResponse decides, and reports whether it confirms the view.
func (r *Reader) queryFences(ctx context.Context, nodes recipients, camera string, e visibleEpoch,
	addResponse func(string, protocol.Response) protocol.Verdict) bool {
	verdict, request := protocol.Undecided, protocol.Request{
		Kind: protocol.KindGetFence, Camera: camera, Epoch: e.epoch.Number,
	}
	r.queryRecipients(ctx, nodes, request, usefulAnswerTimeout, func(received answer) time.Duration {
		verdict = addResponse(received.node, received.Response)
		if verdict != protocol.Undecided {
			return 0
		}
		return usefulAnswerTimeout
	})
	return verdict == protocol.ViewConfirmed
}

// refreshCamera reads a camera linearizably, and returns false when control does not answer. The request outlives ctx,
// or else callers with a timeout below refreshTimeout would never start the backoff.
func (r *Reader) refreshCamera(ctx context.Context, id string) (cluster.Camera, bool) {
	fetched := make(chan cluster.Camera, 1)
	go func() {
		defer close(fetched)
		fetchCtx, cancel := context.WithTimeout(r.ctx, refreshTimeout)
		defer cancel()
		if camera, err := r.control.FetchCamera(fetchCtx, id); err == nil {
			r.refreshFailedAt.Store(nil)
			fetched <- camera
		} else {
			r.refreshFailedAt.Store(new(time.Now()))
		}
	}()
	select {
	case camera, found := <-fetched:
		return camera, found
	case <-ctx.Done():
		return cluster.Camera{}, false
	}
}

func (r *Reader) isRefreshInBackoff() bool {
	failedAt := r.refreshFailedAt.Load()
	return failedAt != nil && time.Since(*failedAt) < refreshBackoff
}

func listNames(nodes []cluster.Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return names
}
