package fairqueue

import (
	"context"
	"sync"

	"github.com/faircam/faircam/internal/base/concurrency"
)

// Queue is a Scheduler that is safe for concurrent use and can block.
type Queue[T any] struct {
	mutex     sync.Mutex
	scheduler *Scheduler[T]
	ready     chan struct{}
	// creditSignals has a channel for each blocked flow, closed when the flow may have credit again.
	creditSignals map[string]chan struct{}
}

// NewQueue returns an empty queue.
func NewQueue[T any](config Config) *Queue[T] {
	return &Queue[T]{
		scheduler:     NewScheduler[T](config),
		ready:         make(chan struct{}, 1),
		creditSignals: map[string]chan struct{}{},
	}
}

// Push appends an item, waiting until the flow has credit. Only this flow's producer waits.
func (q *Queue[T]) Push(ctx context.Context, key string, item T, cost int64) error {
	for {
		q.mutex.Lock()
		if q.scheduler.TryPush(key, item, cost) {
			q.signalAndUnlock()
			return nil
		}
		credit := q.creditSignals[key]
		if credit == nil {
			credit = make(chan struct{})
			q.creditSignals[key] = credit
		}
		q.mutex.Unlock()
		select {
		case <-credit:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Pop waits for the next item.
func (q *Queue[T]) Pop(ctx context.Context) (Ticket[T], error) {
	for ctx.Err() == nil {
		if ticket, ok := q.TryPop(); ok {
			return ticket, nil
		}
		select {
		case <-q.ready:
		case <-ctx.Done():
		}
	}
	q.mutex.Lock()
	q.signalAndUnlock() // passes on a signal that this consumer may have taken
	return Ticket[T]{}, ctx.Err()
}

// TryPop is [Scheduler.TryPop].
func (q *Queue[T]) TryPop() (Ticket[T], bool) {
	q.mutex.Lock()
	ticket, ok := q.scheduler.TryPop()
	if !ok {
		q.mutex.Unlock()
		return ticket, false
	}
	q.signalCredit(ticket.Key)
	q.signalAndUnlock()
	return ticket, true
}

// TryPush is [Scheduler.TryPush].
func (q *Queue[T]) TryPush(key string, item T, cost int64) bool {
	q.mutex.Lock()
	defer q.signalAndUnlock()
	return q.scheduler.TryPush(key, item, cost)
}

// Done is [Scheduler.Done].
func (q *Queue[T]) Done(ticket Ticket[T], actualCost int64) {
	q.mutex.Lock()
	defer q.signalAndUnlock()
	q.scheduler.Done(ticket, actualCost)
}

// Configure is [Scheduler.Configure].
func (q *Queue[T]) Configure(key string, config FlowConfig) {
	q.mutex.Lock()
	defer q.signalAndUnlock()
	q.scheduler.Configure(key, config)
	q.signalCredit(key)
}

// Stats is [Scheduler.Stats].
func (q *Queue[T]) Stats(key string) Stats {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.scheduler.Stats(key)
}

// Len is [Scheduler.Len].
func (q *Queue[T]) Len() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.scheduler.Len()
}

func (q *Queue[T]) signalCredit(key string) {
	if credit := q.creditSignals[key]; credit != nil {
		close(credit)
		delete(q.creditSignals, key)
	}
}

func (q *Queue[T]) signalAndUnlock() {
	hasItems := q.scheduler.Len() > 0
	q.mutex.Unlock()
	if hasItems {
		concurrency.SendSignal(q.ready)
	}
}

// Expedite is Scheduler.Expedite.
func (q *Queue[T]) Expedite(key string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.scheduler.Expedite(key)
}
