// Package repair keeps two copies of every acknowledged segment, or one copy and parity.
//
// Every record node compares its inventory with those of the other members of each nodeset, and sends
// the segments that lack a second copy to a record node with free space. The holder of the remaining copy does the
// work, so repair needs no coordinator and no stored state, and all partners of a lost node copy in
// parallel. A dead, wiped, rolled-back or replaced node, a failed disk and a corrupt segment all look
// the same: a range that is missing from an inventory.
//
// The encoder of a coded epoch also computes the rows of its journal. In each round, the holders of rows assess their
// stripes, rebuild what is missing, and drop the journal copies that a healthy stripe replaces.
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/coded"
	"github.com/faircam/faircam/internal/role/record/volume"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

const (
	// DefaultNetworkShare of the node's network bandwidth is used for repair. See journal/repair-time.md.
	DefaultNetworkShare = 0.12
	// decodeRateFactor times that rate is read from other nodes to rebuild shards: 600 MB/s on 10 Gbit/s.
	decodeRateFactor = 4

	// Rounds start on events. idleInterval bounds the delay when a notification is lost.
	idleInterval = time.Minute
	// A round that leaves work undone is repeated after a delay that doubles between these bounds.
	minRetryInterval = 250 * time.Millisecond
	maxRetryInterval = 4 * time.Second
	callTimeout      = 3 * time.Second
	// drainedDownTimeout is the least time for which a drained node may be down, for a reboot or a repair of its
	// hardware, before its copies are replaced.
	drainedDownTimeout = 4 * time.Hour
)

// Control is what repair needs from the control plane. *controlclient.Client implements it.
type Control interface {
	ListCameras() []cluster.Camera
	GetCamera(id string) (cluster.Camera, bool)
	GetNode(name string) (cluster.Node, bool)
	ListNodes(role cluster.Role) []cluster.Node
	GetSettings() cluster.Settings
	GetRevision() int64
	ExtendNodeset(ctx context.Context, cameraID string, epochNumber uint32, member string) (cluster.Epoch, error)
	FetchRepairTargets(ctx context.Context) ([]cluster.RepairTarget, error)
	SyncView(ctx context.Context) error
	ShrinkNodeset(ctx context.Context, cameraID string, epochNumber uint32, member string) (cluster.Epoch, error)
}

// Config has the dependencies and settings of a Repairer.
type Config struct {
	Name    string // of this node
	Control Control
	Store   *volume.Store
	Stripes *coded.Decoder
	Client  *rpc.Client
	Cipher  *segment.Cipher
	GetTime func() clock.Time
	Logger  *slog.Logger
	// GetAnnouncedWatermark returns what an open epoch's writer has told this node. No stored header covers the last segment.
	GetAnnouncedWatermark func(camera string, epoch uint32) protocol.Watermark
	// DownTimeout is how long a node must be down before its copies are replaced.
	DownTimeout time.Duration
	// BytesPerSecond limits what this node sends, and separately what it receives. Zero sets no limit.
	BytesPerSecond float64
}

// Counters are a node's totals since its start.
type Counters struct {
	// EncodedBytes is the video whose rows the node has computed. UncodedBytes is that of its journals which keeps its copy.
	EncodedBytes, UncodedBytes atomic.Int64
	// RebuiltBytes are shards that the node has decoded or moved.
	RebuiltBytes atomic.Int64
}

// Repairer is one record node's part of repair.
type Repairer struct {
	Config
	Counters Counters
	// inventoryClient keeps its connections between rounds. Other calls do not queue behind its large replies.
	inventoryClient *rpc.Client
	sendLimiter     *rate.Limiter
	receiveLimiter  *rate.Limiter
	decodeLimiter   *rate.Limiter
	receiveWindow   *semaphore.Weighted
	rebuiltRows     *semaphore.Weighted
	roundRequests   chan struct{}
	logLimiter      rate.Sometimes
	// evacuationLimiter bounds the rounds that received copies start. The round that follows a requested one covers the rest.
	evacuationLimiter rate.Sometimes
	progress          progress
	reservation       reservation
	startedAt         clock.Time
	// lossAnnouncedAt is the clock.Time of cluster.RepairReport.LossAnnouncedAt.
	lossAnnouncedAt atomic.Int64
	// retainedSpans has the results of findRetainedSpans in the last round.
	retainedSpans atomic.Pointer[map[epochID]*RetainedSpans]
	// unfinishedStripe is the row name of the stripe whose rows the encoder is storing.
	unfinishedStripe atomic.Value
	// stripeProgress is that of the last round.
	stripeProgress atomic.Pointer[stripeProgress]
	// receivedShardAt is the clock.Time at which the node last stored a rebuilt shard.
	receivedShardAt atomic.Int64

	// rowBuffer is the encoder's. The pool would drop it between two windows.
	rowBuffer []byte

	// Only rounds use these. failingSince has the members that are up and did not answer the last round.
	memory          map[epochID]epochMemory
	failingSince    map[string]time.Time
	verifiedStripes verifiedStripes
}

// New registers the RPC handlers of repair on server. Run does the repairing.
func New(server *rpc.Server, config Config) *Repairer {
	limit := rate.Limit(cmp.Or(config.BytesPerSecond, float64(rate.Inf)))
	r := &Repairer{
		Config: config, sendLimiter: rate.NewLimiter(limit, burstBytes), receiveLimiter: rate.NewLimiter(limit, burstBytes),
		inventoryClient: config.Client.Clone(), receiveWindow: semaphore.NewWeighted(receiveWindowBytes),
		decodeLimiter: rate.NewLimiter(min(limit*decodeRateFactor, rate.Inf), burstBytes),
		rebuiltRows:   semaphore.NewWeighted(maxRebuiltRowCount),
		roundRequests: make(chan struct{}, 1), logLimiter: rate.Sometimes{Interval: maxRoundTime},
	}
	r.reservation.refresh.Interval, r.evacuationLimiter.Interval = callTimeout, maxRetryInterval
	r.retainedSpans.Store(&map[epochID]*RetainedSpans{})
	r.stripeProgress.Store(&stripeProgress{})
	r.startedAt = r.GetTime()
	r.lossAnnouncedAt.Store(int64(r.startedAt))
	extendToKeyframe.Handle(server, rpc.FromRecord, r.serveKeyframeQuery)
	getInventories.HandleAtTicks(server, rpc.FromRecord, r.serveInventories)
	rebuildRow.Handle(server, rpc.FromRecord, r.serveRowRequest)
	getRows.HandleAtTicks(server, rpc.FromRecord, r.serveRows)
	requestRound.Handle(server, rpc.FromRecord, r.serveRoundRequest)
	copyProtocol.Handle(server, rpc.FromRecord, r.receiveCopies)
	return r
}

// RequestRound makes Run compare inventories soon. Call it when a node's state has changed.
func (r *Repairer) RequestRound() {
	concurrency.SendSignal(r.roundRequests)
}

// Run repairs until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	defer r.inventoryClient.Close()
	var notifier sync.WaitGroup
	defer notifier.Wait()
	notifier.Go(func() { r.announceLosses(ctx) })
	notifier.Go(func() { r.runEncoder(ctx) })
	retries := &backoff.ExponentialBackOff{InitialInterval: minRetryInterval, MaxInterval: maxRetryInterval, Multiplier: 2}
	wasRequested := true
	for ctx.Err() == nil {
		isComplete, hasProgressed := r.runRound(ctx)
		delay := idleInterval
		switch {
		case hasProgressed:
			retries.Reset()
			continue
		case !isComplete:
			delay = retries.NextBackOff()
		case wasRequested:
			delay = maxRetryInterval // The next round's watermarks cover the segments that were in flight.
		}
		wasRequested = r.waitForRequest(ctx, delay)
	}
}

// waitForRequest waits for a timeout or a request. Requests close together start one round. No request
// announces video whose copies share a failure domain, so the wait ends early while a writer may store such video.
func (r *Repairer) waitForRequest(ctx context.Context, timeout time.Duration) (wasRequested bool) {
	ticker := time.NewTicker(maxRetryInterval)
	defer ticker.Stop()
	for deadline := time.After(timeout); ; {
		select {
		case <-r.roundRequests:
			if !wasRequested {
				wasRequested, deadline = true, time.After(minRetryInterval)
			}
		case <-ticker.C:
			if !wasRequested && slices.ContainsFunc(r.Control.ListCameras(), r.mayWriteToOneDomain) {
				return false
			}
		case <-deadline:
			return wasRequested
		case <-ctx.Done():
			return false
		}
	}
}

// mayWriteToOneDomain reports whether a camera's open epoch accepts both copies in one of its nodeset's failure domains,
// although it has several.
func (r *Repairer) mayWriteToOneDomain(camera cluster.Camera) bool {
	epoch, _ := camera.GetLatestEpoch()
	if camera.RemovedAt != 0 || epoch.Seal != nil || len(epoch.Domains) > 0 {
		return false
	}
	domains := map[string]bool{}
	for _, name := range epoch.Nodeset {
		member, _ := r.Control.GetNode(name)
		domains[member.GetFailureDomain()] = true
	}
	return len(domains) > 1 && len(domains) < len(epoch.Nodeset)
}

// GetReport returns the node's progress. It never blocks.
func (r *Repairer) GetReport() cluster.RepairReport {
	report := r.progress.getReport()
	report.LossAnnouncedAt = clock.Time(r.lossAnnouncedAt.Load())
	// The backlog is unknown until the first round, and a rebuilt segment may be held.
	if report.RoundStartedAt <= clock.Time(r.receivedShardAt.Load()) {
		report.PendingBytes = max(report.PendingBytes, 1)
	}
	return report
}
