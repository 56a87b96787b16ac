package volume

import (
	"context"
	"sync"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/fairqueue"
)

// ioClass is a share of a disk other than that of live writes.
type ioClass string

const (
	classPlayback ioClass = "playback"
	classRepair   ioClass = "repair" // also scrubbing and the copying of held video
	// classEncoding reads journals and writes their rows. Admission reserves that bandwidth, and counts on the space that it frees.
	classEncoding ioClass = "encoding"
)

const (
	ioSlotCount    = 4
	playbackWeight = 3
	encodingWeight = 3
	// seekCost is added to each operation: the bytes that a hard disk transfers in the time of one seek.
	seekCost = 1 << 20
	// maxWaitersPerCamera bounds the operations of one camera and class that wait for one disk.
	maxWaitersPerCamera = 1024
)

// ioScheduler divides a disk's queue. The live writer never waits here: its share is reserved by bounding
// what can be ahead of it to ioSlotCount operations, and to one while it is behind. Playback, encoding and
// repair share those slots by weighted DRR, and the cameras of each class by DRR.
type ioScheduler struct {
	isLiveBehind func() bool

	mutex     sync.Mutex
	classes   *fairqueue.Scheduler[struct{}] // one item per waiter
	waiters   map[ioClass]*fairqueue.Scheduler[*waiter]
	usedSlots int
}

type waiter struct {
	granted  chan struct{}
	release  func() // set before granted is closed
	canceled bool
}

func newIOScheduler(policy fairqueue.Policy, isLiveBehind func() bool) *ioScheduler {
	config := fairqueue.Config{
		Policy: policy, Quantum: 2 * seekCost, Flow: fairqueue.FlowConfig{MaxItems: maxWaitersPerCamera},
	}
	g := &ioScheduler{
		isLiveBehind: isLiveBehind,
		classes:      fairqueue.NewScheduler[struct{}](fairqueue.Config{Policy: policy, Quantum: seekCost}),
		waiters: map[ioClass]*fairqueue.Scheduler[*waiter]{
			classPlayback: fairqueue.NewScheduler[*waiter](config),
			classEncoding: fairqueue.NewScheduler[*waiter](config),
			classRepair:   fairqueue.NewScheduler[*waiter](config),
		},
	}
	g.classes.Configure(string(classPlayback), fairqueue.FlowConfig{Weight: playbackWeight})
	g.classes.Configure(string(classEncoding), fairqueue.FlowConfig{Weight: encodingWeight, MaxInFlight: 1})
	g.classes.Configure(string(classRepair), fairqueue.FlowConfig{MaxInFlight: 1})
	return g
}

// runScheduled runs an operation of size bytes in a slot of the scheduler. It returns when ctx ends even if
// the disk is hung; the operation then keeps its slot, which bounds the blocked threads, and its buffer is released later.
func runScheduled[T any](ctx context.Context, g *ioScheduler, class ioClass, camera string, size int64,
	operation func() (T, error)) (T, error) {
	var result, zero T
	release, err := g.acquire(ctx, class, camera, size)
	if err != nil {
		return zero, err
	}
	if ctx.Done() == nil {
		defer release()
		return operation()
	}
	finished := make(chan struct{})
	go func() {
		result, err = operation()
		release()
		close(finished)
	}()
	select {
	case <-finished:
		return result, err
	case <-ctx.Done():
		go func() {
			<-finished
			if buffer, isBuffer := any(result).(*bufferpool.Buffer); isBuffer {
				buffer.Release()
			}
		}()
		return zero, ctx.Err()
	}
}

// acquire waits for a slot for an operation of size bytes. The caller calls release once afterwards.
func (g *ioScheduler) acquire(ctx context.Context, class ioClass, camera string, size int64) (release func(),
	err error) {
	self := &waiter{granted: make(chan struct{})}
	g.mutex.Lock()
	if !g.waiters[class].TryPush(camera, self, size+seekCost) {
		g.mutex.Unlock()
		return nil, ErrQueueFull
	}
	g.classes.TryPush(string(class), struct{}{}, size+seekCost)
	g.grantSlots()
	g.mutex.Unlock()
	select {
	case <-self.granted:
		return self.release, nil
	case <-ctx.Done():
	}
	g.mutex.Lock()
	self.canceled, release = true, self.release
	g.mutex.Unlock()
	if release != nil {
		release()
	}
	return nil, ctx.Err()
}

func (g *ioScheduler) grantSlots() {
	for g.usedSlots < 1 || g.usedSlots < ioSlotCount && !g.isLiveBehind() {
		classTicket, found := g.classes.TryPop()
		if !found {
			return
		}
		cameras := g.waiters[ioClass(classTicket.Key)]
		ticket, _ := cameras.TryPop() // Each class item has a waiter.
		cameras.Done(ticket, ticket.Cost)
		if ticket.Item.canceled {
			g.classes.Done(classTicket, 0)
			continue
		}
		g.usedSlots++
		ticket.Item.release = func() {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.usedSlots--
			g.classes.Done(classTicket, ticket.Cost)
			g.grantSlots()
		}
		close(ticket.Item.granted)
	}
}
