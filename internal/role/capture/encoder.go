package capture

import (
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// encodeQuantum is a camera's share of a round, in time at its declared bitrate. With equal shares of
// bytes, a storm's backlog would keep a healthy camera with a high bitrate below its own rate.
const encodeQuantum = time.Second

// encoder shares a fixed number of CPU slots between segments and session setups, each by DRR.
// Setups take at most half of the slots, and no slot is held while waiting on the network.
type encoder struct {
	work        node.Work
	slots       chan struct{}
	encodeQueue *fairqueue.Queue[func()]
	setupQueue  *fairqueue.Queue[func()]

	mutex         sync.Mutex
	pendingSetups map[string]*pendingSetup // by camera
}

// pendingSetup is a session setup that has not passed through a slot yet.
type pendingSetup struct {
	finished         chan struct{}
	deferredSegments []func()
}

func newEncoder(slotCount int, policy fairqueue.Policy, work node.Work) *encoder {
	oneSlot := fairqueue.FlowConfig{MaxInFlight: 1}
	e := &encoder{
		work: work, slots: make(chan struct{}, slotCount), pendingSetups: map[string]*pendingSetup{},
		encodeQueue: fairqueue.NewQueue[func()](fairqueue.Config{
			Policy: policy, Quantum: int64(encodeQuantum), Flow: oneSlot,
		}),
		setupQueue: fairqueue.NewQueue[func()](fairqueue.Config{Policy: policy, Flow: oneSlot}),
	}
	if policy == fairqueue.FIFO {
		e.setupQueue = e.encodeQueue
	}
	return e
}

func (e *encoder) run(ctx context.Context) {
	var group sync.WaitGroup
	for range cap(e.slots) {
		group.Go(func() { e.serveQueue(ctx, e.encodeQueue) })
	}
	for range max(cap(e.slots)/2, 1) {
		group.Go(func() { e.serveQueue(ctx, e.setupQueue) })
	}
	group.Wait()
}

func (e *encoder) serveQueue(ctx context.Context, queue *fairqueue.Queue[func()]) {
	serveJobs(ctx, queue, func(job func()) {
		e.slots <- struct{}{}
		job()
		<-e.slots
	})
}

// serveJobs passes each job of queue to execute until ctx ends.
func serveJobs(ctx context.Context, queue *fairqueue.Queue[func()], execute func(job func())) {
	for {
		ticket, err := queue.Pop(ctx)
		if err != nil {
			return
		}
		execute(ticket.Item)
		queue.Done(ticket, ticket.Cost)
	}
}

// submitSegment calls done after the segment has passed through a slot. The camera's backlog bounds
// the segments in this stage, so the call waits only under the FIFO policy.
func (e *encoder) submitSegment(s segment.Segment, declaredBytesPerSecond float64, done func()) {
	cost := int64(float64(s.Size) / max(declaredBytesPerSecond, minBurstBytes/contractBurstSeconds) * float64(time.Second))
	enqueue := func() {
		_ = e.encodeQueue.Push(context.Background(), s.Camera, func() {
			e.work.Run(s.Body.Bytes, cluster.ComputeEncodeCost(int(s.Size)))
			done()
		}, cost)
	}
	e.mutex.Lock()
	if setup := e.pendingSetups[s.Camera]; setup != nil && e.setupQueue != e.encodeQueue {
		defer e.mutex.Unlock()
		setup.deferredSegments = append(setup.deferredSegments, enqueue)
		return
	}
	e.mutex.Unlock()
	enqueue()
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
	e.pendingSetups[camera] = setup
	e.mutex.Unlock()
	err := e.setupQueue.Push(ctx, camera, func() {
		e.work.Run(nil, cluster.SessionSetupCost)
		e.finishSetup(camera, setup)
	}, 1)
	if err != nil {
		e.finishSetup(camera, setup)
	}
	return err
}

func (e *encoder) finishSetup(camera string, setup *pendingSetup) {
	e.mutex.Lock()
	delete(e.pendingSetups, camera)
	e.mutex.Unlock()
	for _, enqueue := range setup.deferredSegments {
		enqueue()
	}
	close(setup.finished)
}
