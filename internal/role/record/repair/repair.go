// Package repair keeps two copies of every acknowledged segment.
//
// Every record node compares its inventory with those of the other members of each nodeset, and sends
// the segments that lack a second copy to another member. The holder of the remaining copy does the
// work, so repair needs no coordinator and no stored state, and all partners of a lost node copy in
// parallel. A dead, wiped, rolled-back or replaced node, a failed disk and a corrupt segment all look
// the same: a range that is missing from an inventory.
package repair

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/record/volume"
)

const (
	// defaultNetworkShare of the node's network bandwidth is used for repair. See journal/repair-time.md.
	defaultNetworkShare = 0.12

	// Rounds start on events. idleInterval bounds the delay when a notification is lost.
	idleInterval = time.Minute
	// A round that leaves work undone is repeated after a delay that doubles between these bounds.
	minRetryInterval = 250 * time.Millisecond
	maxRetryInterval = 4 * time.Second
	callTimeout      = 3 * time.Second
)

// Control is what repair needs from the control plane. *controlplane.Client implements it.
type Control interface {
	ListCameras() []cluster.Camera
	GetCamera(id string) (cluster.Camera, bool)
	GetNode(name string) (cluster.Node, bool)
	ListNodes(role cluster.Role) []cluster.Node
	GetSettings() cluster.Settings
	ExtendNodeset(ctx context.Context, cameraID string, epochNumber uint32, unusable ...string) (cluster.Epoch, error)
	ShrinkNodeset(ctx context.Context, cameraID string, epochNumber uint32, member string) (cluster.Epoch, error)
}

// Options configure a Repairer.
type Options struct {
	// DownTimeout is how long a node must be down before its copies are replaced.
	DownTimeout time.Duration
	// BytesPerSecond limits what this node sends, and separately what it receives. Zero means 12% of
	// the node's network bandwidth.
	BytesPerSecond float64
}

// Repairer is one record node's part of repair.
type Repairer struct {
	env            *node.Env
	control        Control
	store          *volume.Store
	options        Options
	sendLimiter    *rate.Limiter
	receiveLimiter *rate.Limiter
	receiveWindow  *semaphore.Weighted
	roundRequests  chan struct{}
	logLimiter     rate.Sometimes
	progress       progress
	// watermarks holds the highest watermark of each open epoch that the previous round saw.
	watermarks map[epochID]uint64
}

// New registers the RPC handlers of repair. Run does the repairing.
func New(env *node.Env, control Control, store *volume.Store, options Options) *Repairer {
	limit := rate.Limit(cmp.Or(options.BytesPerSecond, defaultNetworkShare*env.GetBaseCapacity().NetworkBytesPerSecond,
		float64(rate.Inf)))
	r := &Repairer{
		env: env, control: control, store: store, options: options,
		sendLimiter: rate.NewLimiter(limit, burstBytes), receiveLimiter: rate.NewLimiter(limit, burstBytes),
		receiveWindow: semaphore.NewWeighted(receiveWindowBytes),
		roundRequests: make(chan struct{}, 1), logLimiter: rate.Sometimes{Interval: 10 * time.Second},
	}
	getInventories.Handle(env.Server, rpc.FromRecord, r.serveInventories)
	requestRound.Handle(env.Server, rpc.FromRecord, r.serveRoundRequest)
	copyProtocol.Handle(env.Server, rpc.FromRecord, r.receiveCopies)
	return r
}

// RequestRound makes Run compare inventories soon. Call it when a node's state has changed.
func (r *Repairer) RequestRound() {
	concurrency.SendSignal(r.roundRequests)
}

// Run repairs until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	var notifier sync.WaitGroup
	defer notifier.Wait()
	notifier.Go(func() { r.announceLosses(ctx) })
	retryInterval, wasRequested := minRetryInterval, true
	for ctx.Err() == nil {
		isComplete, hasProgressed := r.runRound(ctx)
		delay := idleInterval
		switch {
		case hasProgressed:
			retryInterval = minRetryInterval
			continue
		case !isComplete:
			delay, retryInterval = retryInterval, min(2*retryInterval, maxRetryInterval)
		case wasRequested:
			delay = maxRetryInterval // The next round's watermarks cover the segments that were in flight.
		}
		wasRequested = r.waitForRequest(ctx, delay)
	}
}

// waitForRequest waits for a timeout or a request. Requests close together start one round.
func (r *Repairer) waitForRequest(ctx context.Context, timeout time.Duration) (wasRequested bool) {
	for deadline := time.After(timeout); ; {
		select {
		case <-r.roundRequests:
			if !wasRequested {
				wasRequested, deadline = true, time.After(minRetryInterval)
			}
		case <-deadline:
			return wasRequested
		case <-ctx.Done():
			return false
		}
	}
}

// GetReport returns the node's progress. It never blocks.
func (r *Repairer) GetReport() cluster.RepairReport { return r.progress.getReport() }
