// Package analysis is the lossy, latest-frame-wins path of a capture node. A Lane decodes one camera if
// its method needs pictures. It finds motion itself; for any other method it samples into a one-frame
// mailbox, which the Dispatcher sends to a detect node in DRR order as credit allows. The lane tracks the
// detected objects and raises one alert for each.
//
// Detect nodes grant credit by demand. A frame times out after three times the median latency (80 ms to 1.5 s). A node is
// suspended once a camera for which it failed succeeds elsewhere, and a draining one gets frames only while no other works.
// Under overload, cameras that just reconnected yield first, for 10 s. The samples that a burst supersedes form a backlog
// with a tracker of its own. A node keeps 32 MiB of them, thinning the largest backlog, and sends one at a time while no
// current frame waits and no detector is saturated.
//
// The lane that publishes a camera's alerts hands that role to a new owner in a poll. The other lanes exchange recent alerts
// with it, and store them under the same IDs if it cannot. An object at the position of one that was seen in the last 2 s
// counts as the same. Lanes also copy their alerts' last positions into the memory of three members of the camera's nodeset,
// for a successor that cannot reach them. No alert waits for that.
//
// A new lane fetches its predecessor's reference view and the background behind still objects, or all of it while an object
// moves. If that node has none, it reads the copy of about 15 kB that each owner puts on the nodeset every 30 s and whenever
// it is outdated, for an hour. If the last four epochs' nodesets have none, it reads its own file, which it replaces every
// 30 s.
package analysis

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/decode"
	"github.com/faircam/faircam/internal/detector/tracking"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	timeoutCheckInterval = tick.Interval
	// A check that follows the previous one by more than pauseThreshold means that this process
	// was not running. Results may be waiting unread, so that check is omitted.
	pauseThreshold  = 3 * timeoutCheckInterval
	refreshInterval = 100 * time.Millisecond
)

// Control is what a Dispatcher needs from the control plane. *controlclient.Client implements it.
type Control interface {
	GetNode(name string) (cluster.Node, bool)
	ListSubset(role cluster.Role) []cluster.Node
	GetSamplingShare() float64
	GetSiteLocation(site string) *time.Location
}

// Publisher is what a Dispatcher needs from the event log. *publisher.Publisher implements it.
type Publisher interface {
	Publish(event cluster.Event)
	HasSubscriber(eventType cluster.EventType) bool
	GetPosition() clock.Time
	GetStoredPosition() clock.Time
	ExchangeStays(ctx context.Context, exchange eventlog.StayExchange) (eventlog.StayReports, error)
}

// Config holds the parts of its node that a Dispatcher uses.
type Config struct {
	NodeName  string
	Clock     *clock.Clock
	Client    *rpc.Client
	Server    *rpc.Server
	Metrics   prometheus.Registerer
	Logger    *slog.Logger
	Scheduler fairqueue.Policy
	CoreCount int // for decoding
	// ScenePath is the file of the scene copies, or "".
	ScenePath string
	Index     *activity.Writer // or nil
}

// Dispatcher shares the decoders and the detect nodes among the lanes of one capture node.
type Dispatcher struct {
	config    Config
	control   Control
	publisher Publisher
	decoding  *decode.Stage
	metrics   metrics
	ctx       context.Context
	cancel    context.CancelFunc
	group     sync.WaitGroup

	savedScenes sceneFile

	// mutex protects the fields below and those of every pool, connection and lane. No I/O, frame copy or
	// call to a decode.Stream happens under it.
	mutex           sync.Mutex
	pools           map[cluster.Detector]*pool
	lanes           map[*Lane]struct{}
	closedReports   map[string]retainedReport // by camera
	closedScenes    map[string]retainedScene  // by camera
	activePolls     map[string]bool           // by peer
	polledAt        time.Time                 // the latest timer tick
	lastRequestID   uint64
	detectNodeCount int
	cpuShortage     float64 // 1 minus the argument of SetCPUHeadroom
}

// NewDispatcher starts a dispatcher.
func NewDispatcher(config Config, control Control, publisher Publisher) *Dispatcher {
	d := &Dispatcher{
		config: config, control: control, publisher: publisher, metrics: newMetrics(config.Metrics),
		decoding: decode.NewStage(decode.Config{
			WorkerCount: config.CoreCount, Policy: config.Scheduler, Logger: config.Logger,
		}),
		pools: map[cluster.Detector]*pool{}, lanes: map[*Lane]struct{}{},
		closedReports: map[string]retainedReport{}, closedScenes: map[string]retainedScene{}, activePolls: map[string]bool{},
	}
	if err := d.savedScenes.load(config.ScenePath); err != nil {
		config.Logger.Warn("ignoring the cameras' saved backgrounds", "error", err)
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	exchangeAlertReports.Handle(config.Server, rpc.FromCapture, d.answerPoll)
	getScene.Handle(config.Server, rpc.FromCapture, d.answerSceneRequest)
	getSavedScene.Handle(config.Server, rpc.FromCapture, d.answerSavedSceneRequest)
	omitted := false
	d.runPeriodically(timeoutCheckInterval, func(elapsed time.Duration) {
		omitted = elapsed > pauseThreshold && !omitted
		if !omitted {
			d.checkTimeouts()
		}
	})
	d.runPeriodically(refreshInterval, func(time.Duration) {
		d.refreshPools()
		d.pollPeers()
		d.publishProgress()
	})
	d.runPeriodically(detector.SlotDuration, func(time.Duration) { d.exchangeStays() })
	d.runPeriodically(time.Second, d.updateSamplingRates)
	d.runPeriodically(time.Second, func(time.Duration) { d.copyScenes() })
	d.runPeriodically(sceneCopyInterval, func(time.Duration) { d.saveScenes() })
	return d
}

// OpenLane starts analyzing a camera. It does not block.
func (d *Dispatcher) OpenLane(camera cluster.Camera) *Lane {
	lane := &Lane{dispatcher: d, sampler: newSampler(camera.ID), skipCounts: map[string]uint64{}}
	lane.pictures.lane, lane.index = lane, d.config.Index.OpenBuilder(camera.ID)
	lane.alerts = alertState{
		openedAt: d.config.Clock.Now(), peers: map[string]*peerState{}, openStays: map[string]tracking.Stay{},
	}
	lane.receivedAt.Store(readMonotonicTime())
	lane.Update(camera)
	return lane
}

// Close stops the dispatcher. Close the lanes before it and the publisher after it.
func (d *Dispatcher) Close() {
	d.decoding.Close()
	d.cancel()
	d.group.Wait()
}

// runPeriodically calls task with the time since its previous call.
func (d *Dispatcher) runPeriodically(interval time.Duration, task func(elapsed time.Duration)) {
	d.group.Go(func() {
		timer := time.NewTimer(tick.GetDelay(interval))
		defer timer.Stop()
		for previous := time.Now(); ; timer.Reset(tick.GetDelay(interval)) {
			select {
			case <-d.ctx.Done():
				return
			case <-timer.C:
			}
			now := time.Now()
			task(now.Sub(previous))
			previous = now
		}
	})
}

func (d *Dispatcher) checkTimeouts() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, pool := range d.pools {
		pool.checkTimeouts(time.Now())
	}
}

// refreshPools applies the current membership and sampling share.
func (d *Dispatcher) refreshPools() {
	nodes, share := d.control.ListSubset(cluster.RoleDetect), d.control.GetSamplingShare()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.detectNodeCount = len(nodes)
	now := time.Now()
	for _, pool := range d.pools {
		pool.updateConnections(nodes)
		pool.updateShare(share, now)
		pool.dispatchFrames(now)
	}
}

func (d *Dispatcher) getPool(detector cluster.Detector) *pool {
	if d.pools[detector] == nil {
		d.pools[detector] = newPool(d, detector)
	}
	return d.pools[detector]
}
