// Package analysis is the lossy, latest-frame-wins path of a capture node. A Lane samples one
// camera into a one-frame mailbox, the Dispatcher sends mailboxes to detect nodes in DRR order as
// credit allows, and the lane turns the results into one alert per intrusion.
package analysis

import (
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/eventlog"
	eventpublisher "github.com/faircam/faircam/internal/eventlog/publisher"
)

const (
	timeoutCheckInterval = 20 * time.Millisecond
	// A check that follows the previous one by more than pauseThreshold means that this process
	// was not running. Results may be waiting unread, so that check is omitted.
	pauseThreshold  = 3 * timeoutCheckInterval
	refreshInterval = 100 * time.Millisecond
)

// Control is what a Dispatcher needs from the control plane. *controlplane.Client implements it.
type Control interface {
	eventlog.Membership
	GetCamera(id string) (cluster.Camera, bool)
	GetSamplingShare() float64
}

// Dispatcher shares the detect nodes among the lanes of one capture node.
type Dispatcher struct {
	env        *node.Env
	control    Control
	publisher  *eventpublisher.Publisher
	intrusions intrusionLog
	metrics    metrics
	ctx        context.Context
	cancel     context.CancelFunc
	group      sync.WaitGroup

	recoveryTimeout, overlapTimeout time.Duration

	// mutex protects the fields below and those of every pool, link and lane. No I/O, frame copy or
	// call to control happens under it.
	mutex           sync.Mutex
	pools           map[cluster.Detector]*pool
	lanes           map[*Lane]struct{}
	lastRequestID   uint64
	detectNodeCount int
}

// NewDispatcher starts a dispatcher.
func NewDispatcher(env *node.Env, control Control, publisher *eventpublisher.Publisher) *Dispatcher {
	d := &Dispatcher{
		env: env, control: control, publisher: publisher,
		intrusions: groupIntrusionLog{eventlog.NewClient(env.Client, control)},
		metrics:    newMetrics(env.Metrics), pools: map[cluster.Detector]*pool{}, lanes: map[*Lane]struct{}{},
		recoveryTimeout: defaultRecoveryTimeout, overlapTimeout: defaultOverlapTimeout,
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	omitted := false
	d.runPeriodically(timeoutCheckInterval, func(elapsed time.Duration) {
		omitted = elapsed > pauseThreshold && !omitted
		if !omitted && !env.Config.IsFIFO() {
			d.checkTimeouts()
		}
	})
	d.runPeriodically(refreshInterval, func(time.Duration) {
		d.refreshPools()
		d.publishProgress()
	})
	d.runPeriodically(time.Second, d.updateSamplingRates)
	return d
}

// OpenLane starts analyzing a camera. It does not block.
func (d *Dispatcher) OpenLane(camera cluster.Camera) *Lane {
	lane := &Lane{dispatcher: d, sampler: newSampler(camera.ID), skipCounts: map[string]uint64{}}
	lane.Update(camera)
	return lane
}

// Close stops the dispatcher. Close the lanes before it and the publisher after it.
func (d *Dispatcher) Close() {
	d.cancel()
	d.group.Wait()
	d.intrusions.Close()
}

// runPeriodically calls task with the time since its previous call.
func (d *Dispatcher) runPeriodically(interval time.Duration, task func(elapsed time.Duration)) {
	d.group.Go(func() {
		timer := time.NewTimer(interval)
		defer timer.Stop()
		for previous := time.Now(); ; timer.Reset(interval) {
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
		pool.updateLinks(nodes)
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
