package capture

import (
	"context"
	"sync"

	"github.com/faircam/faircam/internal/fairqueue"
	"github.com/faircam/faircam/internal/segment"
	"github.com/faircam/faircam/internal/workload"
)

const encodeQuantumBytes = 512 << 10

// encoder shares a fixed number of CPU slots between segments and session setups, each by DRR.
// Setups take at most half of the slots, and no slot is held while waiting on the network.
type encoder struct {
	work        *workload.Runner
	slots       chan struct{}
	encodeQueue *fairqueue.Queue[func()]
	setupQueue  *fairqueue.Queue[func()]
}

func newEncoder(slotCount int, policy fairqueue.Policy, work *workload.Runner) *encoder {
	oneSlot := fairqueue.FlowConfig{MaxInFlight: 1}
	e := &encoder{
		work: work, slots: make(chan struct{}, slotCount),
		encodeQueue: fairqueue.NewQueue[func()](fairqueue.Config{Policy: policy, Quantum: encodeQuantumBytes, Flow: oneSlot}),
		setupQueue:  fairqueue.NewQueue[func()](fairqueue.Config{Policy: policy, Flow: oneSlot}),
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
func (e *encoder) submitSegment(s segment.Segment, done func()) {
	_ = e.encodeQueue.Push(context.Background(), s.Camera, func() {
		e.work.Run(s.Body.Bytes, workload.ComputeEncodeCost(int(s.Size)))
		done()
	}, int64(s.Size))
}

// setUpSession waits until the camera's session setup has passed through a slot.
func (e *encoder) setUpSession(ctx context.Context, camera string) error {
	done := make(chan struct{})
	if err := e.setupQueue.Push(ctx, camera, func() {
		e.work.Run(nil, workload.SessionSetupCost)
		close(done)
	}, 1); err != nil {
		return err
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
