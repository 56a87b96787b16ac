package videolog

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

const (
	// refreshTimeout bounds the read of a camera from control that checks the view. For refreshBackoff
	// after a failure, reads ask control only if the record nodes cannot confirm the view.
	refreshTimeout = time.Second
	refreshBackoff = 5 * time.Second
)

// confirmView checks that nothing acknowledged follows e, an epoch of the view's camera that was
// resolved during this read. It returns control's camera when that supersedes the view, and false when
// neither the record nodes nor control can confirm the view.
func (r *Reader) confirmView(ctx context.Context, camera cluster.Camera, e visibleEpoch) (current *cluster.Camera,
	isConfirmed bool) {
	// Only control knows the seal of a fenced epoch or of an import.
	isProvable := e.isExact && !e.isFenced && !e.epoch.Import
	if isProvable && e.hasWriter && r.queryFences(ctx, protocol.ListMembers(r.control, e.epoch), camera.ID, e,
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
	records := r.control.ListNodes(cluster.RoleRecord)
	query := protocol.NewSuccessorQuery(records, camera.LastEpoch, e.epoch.Number != 0 && e.epoch.Seal == nil)
	return r.queryFences(ctx, listNames(records), camera.ID, e, query.AddResponse)
}

// queryFences asks nodes about the epoch of e until addResponse decides, and reports whether it confirms the view.
func (r *Reader) queryFences(ctx context.Context, nodes []string, camera string, e visibleEpoch,
	addResponse func(string, protocol.Response) protocol.Verdict) bool {
	verdict, request := protocol.Undecided, protocol.Request{
		Kind: protocol.KindGetFence, Camera: camera, Epoch: e.epoch.Number,
	}
	r.queryNodes(ctx, nodes, request, usefulAnswerTimeout, func(received answer) time.Duration {
		verdict = addResponse(received.node, received.Response)
		if verdict != protocol.Undecided {
			return 0
		}
		return usefulAnswerTimeout
	})
	return verdict == protocol.ViewConfirmed
}

// refreshCamera reads a camera linearizably, and returns false when control does not answer.
func (r *Reader) refreshCamera(ctx context.Context, id string) (cluster.Camera, bool) {
	fetchCtx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	camera, err := r.control.FetchCamera(fetchCtx, id)
	if now := time.Now(); err != nil && ctx.Err() == nil {
		r.refreshFailedAt.Store(&now)
	}
	return camera, err == nil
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
