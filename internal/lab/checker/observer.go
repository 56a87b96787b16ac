package checker

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

const (
	// LeadTime is how long before the start of the run an observer should be running.
	LeadTime = 3 * time.Second
	// After the run, the observer waits at least minSettleTime for the last alerts and at most
	// MaxSettleTime for the last segments.
	minSettleTime = 5 * time.Second
	// MaxSettleTime is the longest that Observer.Run continues after the end of the run. A camera above its rate
	// contract has no limit on its lag, and its queue can hold over 20 s of video.
	MaxSettleTime = 40 * time.Second

	// Segment and analysis events are not replayed, so they are taken from this many gateways.
	liveGatewayCount   = 2
	maxFilteredCameras = 2000
	// An observer uses one more gateway for each camerasPerGateway cameras. The limits on reads and audits are for each.
	camerasPerGateway   = 2000
	maxConcurrentAudits = 128
	maxConcurrentProbes = 16
	defaultMaxReadCount = 384
	// Repeated reads get 1/rereadDivisor of the reads, so that a recheck does not double the gateway's load.
	rereadDivisor = 12
	// maxViolationsPerKind bounds the violations that one camera's watcher keeps of each kind.
	maxViolationsPerKind = 1000
)

// Camera is a camera to observe.
type Camera struct {
	ID string
	// VerifyFrame compares every byte of a main-stream frame with what the simulator generated.
	VerifyFrame func(data []byte) (sequence uint64, err error)
}

// Config configures an Observer.
type Config struct {
	Gateways *Gateways
	Cameras  []Camera
	// Start is the start of the run on this machine's clock, and ClusterStart on the cluster's.
	Start, ClusterStart time.Time
	Duration            time.Duration
	Retention           time.Duration
	// RunCameraCount is the number of cameras of all observers. Above maxUnbatchedCameraCount, first reads share requests.
	RunCameraCount int
	// HasQuietGateways is true when nothing in the run stops or loads a gateway. Live events then come from only one.
	HasQuietGateways bool
	// ConsumerCount clients follow the alerts of the whole cluster. They are spread over Consoles, which
	// holds the gateways as each console machine reaches them. The default is Gateways alone.
	Consoles      []*Gateways
	ConsumerCount int
	// HasRedundantConsumers makes those clients use apiclient.Client.StreamAlerts.
	HasRedundantConsumers bool
	// HasRoamingConsumer adds a client that keeps disconnecting and resuming on another gateway.
	HasRoamingConsumer bool
	// ListsAlerts makes this observer query the stored alerts, the frame counts and the failures of nodes. One observer of
	// a run must do so.
	ListsAlerts bool
	// RecheckTimes are the times, in ascending order, at which stored segments are verified again.
	RecheckTimes []time.Duration
	// ReadsBackAtEnd verifies every retained segment again after the run.
	ReadsBackAtEnd bool
	// MaxReadCount bounds the concurrent reads from each gateway. It is at least 64, or zero for a default.
	MaxReadCount int
	ShardIndex   int
	Logger       *slog.Logger
}

// Observer collects the observations of one share of the cameras.
type Observer struct {
	config      Config
	watchers    map[string]*cameraWatcher
	batcher     readBatcher
	readBuffers chan []byte
	rereadSlots chan struct{}
	startedAt   time.Duration
	auditSlots  chan struct{}
	probeSlots  chan struct{}
	retryLog    rate.Sometimes

	mutex  sync.Mutex
	result Observations
	shard  ShardObservation
}

// NewObserver returns an observer that has not started.
func NewObserver(config Config) *Observer {
	if len(config.Consoles) == 0 {
		config.Consoles = []*Gateways{config.Gateways}
	}
	gatewayCount := 1
	if config.Gateways != nil {
		gatewayCount = min(1+(len(config.Cameras)-1)/camerasPerGateway, len(config.Gateways.clients))
	}
	readCount := cmp.Or(config.MaxReadCount, defaultMaxReadCount) * gatewayCount
	o := &Observer{
		startedAt: time.Since(config.Start), rereadSlots: make(chan struct{}, readCount/rereadDivisor),
		shard: ShardObservation{
			Index: config.ShardIndex, TimerDelays: map[int]time.Duration{}, EventDelays: map[int]time.Duration{},
		},
		config: config, watchers: map[string]*cameraWatcher{},
		readBuffers: make(chan []byte, readCount), retryLog: rate.Sometimes{Interval: time.Second},
		auditSlots: make(chan struct{}, maxConcurrentAudits*gatewayCount), probeSlots: make(chan struct{}, maxConcurrentProbes),
		result: *newObservations(),
	}
	o.batcher.ready, o.batcher.slots = make(chan struct{}, 1), semaphore.NewWeighted(int64(readCount))
	for range readCount {
		o.readBuffers <- nil
	}
	for index, camera := range config.Cameras {
		o.watchers[camera.ID] = newCameraWatcher(o, camera, float64(index)/float64(len(config.Cameras)))
		if gatewayCount > 1 { // The first has the batches.
			o.watchers[camera.ID].gatewayIndex = 1 + index%(gatewayCount-1)
		}
	}
	return o
}

// Run observes until the run is over and its last segments are verified.
func (o *Observer) Run(ctx context.Context) (*Observations, error) {
	taskContext, stopTasks := context.WithCancel(ctx)
	defer stopTasks()
	tasks, groupContext := errgroup.WithContext(taskContext)
	startTask := func(task func(context.Context) error) {
		tasks.Go(func() error {
			if err := task(groupContext); taskContext.Err() == nil {
				return err
			}
			return nil
		})
	}
	startTask(o.measureTimerDelay)
	startTask(o.runFirstReads)
	clients := o.config.Gateways.clients
	if o.config.HasQuietGateways {
		clients = clients[:1]
	}
	// An observer without cameras follows no live events: an empty filter would select every camera.
	for _, client := range clients[:min(liveGatewayCount, len(clients), liveGatewayCount*len(o.watchers))] {
		startTask(func(ctx context.Context) error { return o.followLiveEvents(ctx, client) })
	}
	consumers := make([]ConsumerObservation, o.config.ConsumerCount)
	if o.config.HasRoamingConsumer {
		consumers = append(consumers, ConsumerObservation{Roaming: true})
	}
	for index := range consumers {
		startTask(func(ctx context.Context) error {
			consoles := o.config.Consoles
			return o.consumeAlerts(ctx, consoles[index%len(consoles)], index/len(consoles), &consumers[index])
		})
	}
	var finiteTasks sync.WaitGroup
	if o.config.ListsAlerts {
		startTask(o.followNodeFailures)
		finiteTasks.Go(func() { o.listStoredAlerts(groupContext) })
		finiteTasks.Go(func() { o.listFrameCounts(groupContext) })
	}
	for _, watcher := range o.watchers {
		finiteTasks.Go(func() { watcher.verifyRecording(groupContext) })
		startTask(watcher.probeSilences)
	}
	finiteTasks.Wait()
	o.sleepUntil(groupContext, o.config.Duration+minSettleTime)
	stopTasks()
	if err := tasks.Wait(); err != nil {
		return nil, fmt.Errorf("follow the event feed: %w", err)
	}
	o.result.Consumers, o.result.Shards = consumers, []ShardObservation{o.shard}
	for _, camera := range o.config.Cameras {
		watcher := o.watchers[camera.ID]
		o.result.Cameras = append(o.result.Cameras, watcher.buildObservation())
		o.result.Violations = append(o.result.Violations, watcher.violations...)
	}
	return &o.result, ctx.Err()
}

// CountRecentSegments returns how many observed segments each machine stored in the last 3 s.
func (o *Observer) CountRecentSegments() map[string]int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	firstSecond := max(0, int(o.getElapsed().Seconds())-3)
	totals := map[string]int{}
	for machine, counts := range o.result.MachineSegmentCounts {
		for _, count := range counts[min(firstSecond, len(counts)):] {
			totals[machine] += count
		}
	}
	return totals
}

func (o *Observer) followLiveEvents(ctx context.Context, client *apiclient.Client) error {
	options := apiclient.EventOptions{Types: []string{api.EventSegment, api.EventAnalysis}}
	if len(o.config.Cameras) <= maxFilteredCameras {
		for _, camera := range o.config.Cameras {
			options.Cameras = append(options.Cameras, camera.ID)
		}
	}
	return client.StreamEvents(ctx, options, func(event apiclient.Event) error {
		if event.Type == api.EventAnalysis {
			return o.handleAnalysisEvent(event, o.getElapsed())
		}
		return o.handleSegmentEvent(event, o.getElapsed())
	})
}

func (o *Observer) followNodeFailures(ctx context.Context) error {
	client, err := o.config.Gateways.NewFailoverClient(0)
	if err != nil {
		return err
	}
	defer client.Close()
	return client.StreamEvents(ctx, apiclient.EventOptions{Types: []string{api.EventHealth}}, func(event apiclient.Event) error {
		health, err := apiclient.DecodeEvent[api.Health](event)
		if health.Kind == "node_down" && !health.Healthy {
			o.result.NodeFailures[health.Node] = append(o.result.NodeFailures[health.Node], o.getElapsed())
		}
		return err
	})
}

func (o *Observer) handleAnalysisEvent(event apiclient.Event, receivedAt time.Duration) error {
	progress, err := apiclient.DecodeEvent[api.AnalysisProgress](event)
	for id, newestMS := range progress.NewestAnalyzedMS {
		if watcher := o.watchers[id]; watcher != nil {
			watcher.addAnalysisReport(progress.Node, o.convertClusterTime(time.UnixMilli(newestMS)), receivedAt)
		}
	}
	return err
}

func (o *Observer) handleSegmentEvent(event apiclient.Event, receivedAt time.Duration) error {
	item, err := apiclient.DecodeEvent[api.Segment](event)
	watcher := o.watchers[item.Camera]
	if err != nil || watcher == nil || !watcher.addAcknowledgement(item, receivedAt) || receivedAt < 0 {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if item.AcknowledgedAt != nil {
		o.addEventDelay(*item.AcknowledgedAt, receivedAt)
	}
	for _, machine := range item.Machines {
		o.result.addMachineSegments(machine, int(receivedAt.Seconds()), 1)
	}
	return nil
}

func (o *Observer) updateCounters(update func(*Counters)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	update(&o.result.Counters)
}

func (o *Observer) countRetry(request string, err error) {
	o.updateCounters(func(c *Counters) { c.RetriedRequestCount++ })
	o.retryLog.Do(func() { o.config.Logger.Debug("request failed and is retried", "request", request, "error", err) })
}

func (o *Observer) getElapsed() time.Duration { return time.Since(o.config.Start) }

func (o *Observer) sleepUntil(ctx context.Context, at time.Duration) bool {
	return SleepUntil(ctx, o.config.Start.Add(at))
}

func (o *Observer) convertClusterTime(t time.Time) time.Duration { return t.Sub(o.config.ClusterStart) }

func countDistinct(names []string) int {
	return len(slices.Compact(slices.Sorted(slices.Values(names))))
}
