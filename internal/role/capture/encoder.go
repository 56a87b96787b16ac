package capture

import (
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/media/segment"
)

// encodeQuantum is a camera's share of a round, in time at its declared bitrate. With equal shares of
// bytes, a storm's backlog would keep a healthy camera with a high bitrate below its own rate.
const encodeQuantum = time.Second

const (
	// Setups are starved once the lack of CPU alone will delay the last queued one by maxSetupStarvation.
	maxSetupStarvation = 500 * time.Millisecond
	// setupSmoothingCount setups make up encoder.setupExcess.
	setupSmoothingCount = 8
)

// A camera's share grows with the age of its segments from catchUpAge on, up to maxCatchUpWeight times. With equal shares it
// would stay as far behind as a takeover has left it, until every other camera had caught up.
const (
	catchUpAge       = time.Second
	maxCatchUpWeight = 3
)

// The flows of encoder.classes.
const (
	encodeClass = "encode"
	setupClass  = "setup"
)

// encoder shares a fixed number of CPU slots by DRR on two levels: between segments and session setups by their CPU
// time, and within each class between cameras. Each class gets half of the time, and what the other leaves. No slot is
// occupied while waiting on the network.
type encoder struct {
	work      node.Work
	slotCount int
	// getBacklogAge, if set, returns for how long the oldest segment of a camera within its rate contract has waited.
	getBacklogAge func(camera string) time.Duration
	// classes has one item for each camera that has a dispatchable job in the item's queue.
	classes     *fairqueue.Queue[*fairqueue.Queue[encoderJob]]
	encodeQueue *fairqueue.Queue[encoderJob]
	setupQueue  *fairqueue.Queue[encoderJob]

	mutex         sync.Mutex               // also keeps classes consistent with the two queues
	pendingSetups map[string]*pendingSetup // by camera
	// setupExcess is how much longer than its CPU time a recent setup has taken in its slot.
	setupExcess time.Duration
}

// encoderJob runs in a slot and returns its reference cost.
type encoderJob func() time.Duration

// pendingSetup is a session setup that has not passed through a slot yet.
type pendingSetup struct {
	finished         chan struct{}
	deferredSegments []func()
}

func newEncoder(slotCount int, policy fairqueue.Policy, work node.Work) *encoder {
	oneSlot := fairqueue.FlowConfig{MaxInFlight: 1}
	return &encoder{
		work: work, slotCount: slotCount, pendingSetups: map[string]*pendingSetup{},
		classes: fairqueue.NewQueue[*fairqueue.Queue[encoderJob]](fairqueue.Config{
			Policy: policy, Quantum: int64(cluster.SessionSetupCost),
		}),
		encodeQueue: fairqueue.NewQueue[encoderJob](fairqueue.Config{
			Policy: policy, Quantum: int64(encodeQuantum), Flow: oneSlot,
		}),
		setupQueue: fairqueue.NewQueue[encoderJob](fairqueue.Config{Policy: policy, Flow: oneSlot}),
	}
}

func (e *encoder) run(ctx context.Context) {
	var group sync.WaitGroup
	for range e.slotCount {
		group.Go(func() {
			for class, err := e.classes.Pop(ctx); err == nil; class, err = e.classes.Pop(ctx) {
				e.runJob(class)
			}
		})
	}
	group.Wait()
}

// runJob runs the next job of a class, and charges the class for it.
func (e *encoder) runJob(class fairqueue.Ticket[*fairqueue.Queue[encoderJob]]) {
	queue := class.Item
	e.mutex.Lock()
	job, _ := queue.TryPop()
	e.mutex.Unlock()
	cost, weight := job.Item(), 1.0
	if queue == e.encodeQueue && e.getBacklogAge != nil {
		weight = min(max(float64(e.getBacklogAge(job.Key))/float64(catchUpAge), 1), maxCatchUpWeight)
	}

	e.mutex.Lock()
	defer e.mutex.Unlock()
	if cost == 0 { // A deferred segment is charged when it returns. Twice would halve the rate of the cameras that are behind.
		queue.Done(job, 0)
	} else {
		queue.Done(job, int64(float64(job.Cost)/weight))
	}
	if queue.Stats(job.Key).QueuedItems > 0 {
		e.classes.TryPush(class.Key, queue, 0)
	}
	e.classes.Done(class, int64(cost))
}

// pushJob is called under mutex. The queues have no limit: the camera's backlog bounds its segments in this stage.
func (e *encoder) pushJob(class string, queue *fairqueue.Queue[encoderJob], camera string, cost int64, job encoderJob) {
	stats := queue.Stats(camera)
	queue.TryPush(camera, job, cost)
	if stats.QueuedItems+stats.InFlight == 0 {
		e.classes.TryPush(class, queue, 0)
	}
}

// encodeBody does the work for one segment in the caller's slot, and returns its cost.
func (e *encoder) encodeBody(body []byte) time.Duration {
	cost := cluster.ComputeEncodeCost(len(body))
	e.work.Run(body, cost)
	return cost
}

// encodeAndWait returns once body has passed through a slot.
func (e *encoder) encodeAndWait(header segment.Header, declaredBytesPerSecond float64, body []byte) {
	done := make(chan struct{})
	e.submitSegment(header, declaredBytesPerSecond, func() time.Duration {
		defer close(done)
		return e.encodeBody(body)
	})
	<-done
}

// submitSegment queues the job that encodes a segment. It does not wait.
func (e *encoder) submitSegment(s segment.Header, declaredBytesPerSecond float64, job encoderJob) {
	seconds := float64(s.Size) / max(declaredBytesPerSecond, minBurstBytes/contractBurstSeconds)
	enqueue := func() { e.pushJob(encodeClass, e.encodeQueue, s.Camera, int64(seconds*float64(time.Second)), job) }
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if setup := e.pendingSetups[s.Camera]; setup != nil {
		setup.deferredSegments = append(setup.deferredSegments, enqueue)
	} else {
		enqueue()
	}
}

// scheduleSetup queues the camera's session setup, after waiting for its previous one. The session
// may start at once, so a long queue of setups loses no video: its segments wait for the setup.
func (e *encoder) scheduleSetup(ctx context.Context, camera string) error {
	e.mutex.Lock()
	previous := e.pendingSetups[camera]
	e.mutex.Unlock()
	if previous != nil {
		select {
		case <-previous.finished:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	setup := &pendingSetup{finished: make(chan struct{})}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.pendingSetups[camera] = setup
	e.pushJob(setupClass, e.setupQueue, camera, 1, func() time.Duration {
		start := time.Now()
		e.work.Run(nil, cluster.SessionSetupCost)
		e.finishSetup(camera, setup, time.Since(start))
		return cluster.SessionSetupCost
	})
	return nil
}

func (e *encoder) finishSetup(camera string, setup *pendingSetup, elapsed time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.setupExcess += (elapsed - e.work.ScaleCost(cluster.SessionSetupCost) - e.setupExcess) / setupSmoothingCount
	delete(e.pendingSetups, camera)
	for _, enqueue := range setup.deferredSegments {
		enqueue()
	}
	close(setup.finished)
}

// isSetupPending reports whether the camera's session setup still waits for a slot.
func (e *encoder) isSetupPending(camera string) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.pendingSetups[camera] != nil
}

// getSegmentWait returns for how long the camera's oldest queued segment has waited for a slot, or zero.
func (e *encoder) getSegmentWait(camera string) time.Duration {
	if stats := e.encodeQueue.Stats(camera); stats.QueuedItems > 0 {
		return stats.Wait
	}
	return 0
}

// areSetupsStarved predicts that recording will fall behind for lack of CPU, seconds before the segments of a reconnect
// storm show it. A queue that only lacks slots is no such sign (journal/reconnect-storm.md).
func (e *encoder) areSetupsStarved() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return time.Duration(len(e.pendingSetups))*e.setupExcess > time.Duration(e.slotCount)*maxSetupStarvation
}
