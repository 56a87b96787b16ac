package fairqueue

import "time"

// FlowConfig holds one flow's weight and limits. A zero limit is unlimited.
type FlowConfig struct {
	Weight int // zero means 1
	// MaxItems and MaxCost bound the waiting items. An empty flow accepts an item of any cost.
	MaxItems int
	MaxCost  int64
	// MaxInFlight bounds the tickets that have been popped and are not done.
	MaxInFlight int
}

// Stats describes one flow.
type Stats struct {
	QueuedItems int
	QueuedCost  int64
	InFlight    int
	// Wait is the age of the oldest waiting item, or the last item's wait when none is waiting.
	Wait time.Duration
}

// Ticket is a dispatched item. Pass it to Done exactly once.
type Ticket[T any] struct {
	Key  string
	Item T
	Cost int64         // the estimate that was charged
	Wait time.Duration // time spent in the queue
	flow *flow[T]
}

type entry[T any] struct {
	item       T
	cost       int64
	enqueuedAt time.Duration
	sequence   uint64 // of the push, among all flows
}

type flow[T any] struct {
	key     string
	config  FlowConfig
	entries ring[entry[T]]
	oldLink link[T]
	newLink link[T] // in the new list or the urgent list

	deficit           int64
	servedSinceRefill bool
	expedited         bool
	queuedCost        int64
	inFlight          int
	lastWait          time.Duration
}

func (f *flow[T]) isDispatchable() bool {
	return f.entries.length > 0 && (f.config.MaxInFlight == 0 || f.inFlight < f.config.MaxInFlight)
}

func (f *flow[T]) hasCredit(cost int64) bool {
	return f.entries.length == 0 ||
		(f.config.MaxItems == 0 || f.entries.length < f.config.MaxItems) &&
			(f.config.MaxCost == 0 || f.queuedCost+cost <= f.config.MaxCost)
}
