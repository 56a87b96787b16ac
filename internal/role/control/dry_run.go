package control

import (
	"context"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// maxInlineDryRunCount is the number of cameras above which a dry run leaves the writer's goroutine. One of 25,000
// takes over a second, and cannot be divided, because each camera must see the demand of the earlier ones.
const maxInlineDryRunCount = 250

// dryRunner evaluates a dry run on a copy of the state, on any goroutine.
type dryRunner func(*controlclient.PutCamerasRequest) []controlclient.PutResult

func isLargeDryRun(request *controlclient.Request) bool {
	return request.PutCameras != nil && request.PutCameras.DryRun && len(request.PutCameras.Puts) > maxInlineDryRunCount &&
		(request.CallerRole == cluster.RoleGateway || request.CallerRole == cluster.RoleControl)
}

// newDryRunner copies only the references to the objects. The runner builds the indexes.
func (c *controller) newDryRunner() dryRunner {
	copied, diskSpace, admission, config := c.store.clone(), c.space.diskSpace, *c.admission, c.retention.config
	return func(request *controlclient.PutCamerasRequest) []controlclient.PutResult {
		forked := buildController(newStateStore(copied, admission.clock), config, admission.monitor, admission.metrics, nil)
		forked.space.diskSpace = diskSpace
		return forked.admission.putCameras(request)
	}
}

// executeLargeDryRun answers for the state at the request's turn. One runs at a time, which bounds the memory.
func (l *leader) executeLargeDryRun(ctx context.Context, request *controlclient.Request) controlclient.Response {
	if l.dryRunSlot.Acquire(ctx, 1) != nil {
		return controlclient.Response{Err: controlclient.ErrUnavailable}
	}
	defer l.dryRunSlot.Release(1)
	var runDry dryRunner
	response := l.waitForBatch(&pendingRequest{
		ctx: ctx, request: &controlclient.Request{FetchRevision: true}, onExecuted: func() { runDry = l.controller.newDryRunner() },
	})
	if response.Err == nil {
		response.PutResults = runDry(request.PutCameras)
	}
	return response
}
