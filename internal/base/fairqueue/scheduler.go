package fairqueue

import "time"

// Policy selects the scheduling discipline.
type Policy string

const (
	// DRR is weighted deficit round robin, the default.
	DRR Policy = "drr"
	// FIFO is the experimental control. It serves the oldest dispatchable item, and so ignores costs, weights and
	// Expedite. Every limit of FlowConfig still applies, so only the order differs. Each dispatch is O(flows). It is off
	// because a backlogged camera then delays all others: use it only to measure that (journal/fair-queueing.md).
	FIFO Policy = "fifo"
)

// Config configures a Scheduler or Queue.
type Config struct {
	Policy Policy
	// Quantum is the cost that a flow of weight 1 may be served per round. Zero means 1.
	Quantum int64
	// Flow applies to every flow until Configure overrides it.
	Flow FlowConfig
	// Now returns monotonic time from any origin. Nil uses the real clock.
	Now func() time.Duration
}

// Scheduler is the DRR core. It is not safe for concurrent use. A flow is created on first use and
// keeps its state until Remove.
type Scheduler[T any] struct {
	config                       Config
	flows                        map[string]*flow[T]
	urgentList, newList, oldList link[T]
	current                      *flow[T] // the head of oldList, once its deficit has been refilled
	length                       int
	pushCount                    uint64
}

// NewScheduler returns an empty scheduler.
func NewScheduler[T any](config Config) *Scheduler[T] {
	config.Quantum = max(config.Quantum, 1)
	if config.Now == nil {
		origin := time.Now()
		config.Now = func() time.Duration { return time.Since(origin) }
	}
	s := &Scheduler[T]{config: config, flows: map[string]*flow[T]{}}
	s.urgentList.initializeList()
	s.newList.initializeList()
	s.oldList.initializeList()
	return s
}

// Len returns the number of waiting items in all flows.
func (s *Scheduler[T]) Len() int { return s.length }

// Configure sets the weight and limits of a flow.
func (s *Scheduler[T]) Configure(key string, config FlowConfig) {
	f := s.getFlow(key)
	f.config = config
	s.activate(f)
}

// TryPush appends an item, or returns false when the flow has no credit.
func (s *Scheduler[T]) TryPush(key string, item T, cost int64) bool {
	f := s.getFlow(key)
	if !f.hasCredit(cost) {
		return false
	}
	s.pushCount++
	f.entries.push(entry[T]{item, cost, s.config.Now(), s.pushCount})
	f.queuedCost += cost
	s.length++
	if f.entries.length == 1 {
		s.activate(f)
	}
	return true
}

// Expedite serves the flow's next item ahead of all weighted shares. It has no effect unless the
// flow has a waiting item and is below MaxInFlight.
func (s *Scheduler[T]) Expedite(key string) {
	if f := s.flows[key]; f != nil && f.isDispatchable() && !f.expedited && s.config.Policy != FIFO {
		f.expedited = true
		f.newLink.moveToTail(&s.urgentList)
	}
}

// TryPop dispatches the next item, or returns false when no flow is dispatchable.
func (s *Scheduler[T]) TryPop() (Ticket[T], bool) {
	f := s.selectFlow()
	if f == nil {
		return Ticket[T]{}, false
	}
	head := f.entries.pop()
	s.length--
	f.queuedCost -= head.cost
	f.deficit -= head.cost
	f.inFlight++
	f.servedSinceRefill = true
	f.lastWait = s.config.Now() - head.enqueuedAt
	return Ticket[T]{Key: f.key, Item: head.item, Cost: head.cost, Wait: f.lastWait, flow: f}, true
}

// Done frees the ticket's in-flight slot and corrects its charge to actualCost.
func (s *Scheduler[T]) Done(ticket Ticket[T], actualCost int64) {
	f := ticket.flow
	f.inFlight--
	f.deficit = min(f.deficit+ticket.Cost-actualCost, s.getQuantum(f))
	s.activate(f)
}

// Remove deletes a flow and returns its waiting items. Its outstanding tickets stay valid.
func (s *Scheduler[T]) Remove(key string) []T {
	f := s.flows[key]
	if f == nil {
		return nil
	}
	delete(s.flows, key)
	f.oldLink.unlink()
	f.newLink.unlink()
	s.length -= f.entries.length
	var items []T
	for f.entries.length > 0 {
		items = append(items, f.entries.pop().item)
	}
	return items
}

// Stats describes a flow. An unknown key has zero Stats.
func (s *Scheduler[T]) Stats(key string) Stats {
	f := s.flows[key]
	if f == nil {
		return Stats{}
	}
	stats := Stats{QueuedItems: f.entries.length, QueuedCost: f.queuedCost, InFlight: f.inFlight, Wait: f.lastWait}
	if f.entries.length > 0 {
		stats.Wait = s.config.Now() - f.entries.peek().enqueuedAt
	}
	return stats
}

func (s *Scheduler[T]) getFlow(key string) *flow[T] {
	f := s.flows[key]
	if f == nil {
		f = &flow[T]{key: key, config: s.config.Flow}
		f.oldLink.flow, f.newLink.flow = f, f
		s.flows[key] = f
	}
	return f
}

func (s *Scheduler[T]) getQuantum(f *flow[T]) int64 {
	return s.config.Quantum * int64(max(f.config.Weight, 1))
}

// activate links a dispatchable flow. Only a flow that has left the old list gets a fresh quantum.
func (s *Scheduler[T]) activate(f *flow[T]) {
	if !f.isDispatchable() || s.config.Policy == FIFO {
		return
	}
	if !f.oldLink.isLinked() {
		s.refill(f)
		f.oldLink.moveToTail(&s.oldList)
	}
	if f.deficit > 0 && !f.newLink.isLinked() {
		f.newLink.moveToTail(&s.newList)
	}
}

// refill grants one quantum. Debt carries over to the next round and unused deficit does not.
func (s *Scheduler[T]) refill(f *flow[T]) {
	f.deficit = min(f.deficit, 0) + s.getQuantum(f)
	f.servedSinceRefill = false
}

func (s *Scheduler[T]) selectFlow() *flow[T] {
	if s.config.Policy == FIFO {
		return s.selectOldestFlow()
	}
	for f := s.urgentList.next.flow; f != nil; f = s.urgentList.next.flow {
		f.newLink.unlink()
		f.expedited = false
		if f.isDispatchable() {
			return f
		}
	}
	for f := s.newList.next.flow; f != nil; f = s.newList.next.flow {
		if f.deficit > 0 && f.isDispatchable() {
			return f
		}
		f.newLink.unlink()
	}
	return s.selectOldFlow()
}

// selectOldestFlow returns the dispatchable flow whose first item arrived first.
func (s *Scheduler[T]) selectOldestFlow() (oldest *flow[T]) {
	for _, f := range s.flows {
		if f.isDispatchable() && (oldest == nil || f.entries.peek().sequence < oldest.entries.peek().sequence) {
			oldest = f
		}
	}
	return oldest
}

func (s *Scheduler[T]) selectOldFlow() *flow[T] {
	for f := s.oldList.next.flow; f != nil; f = s.oldList.next.flow {
		if s.current != f {
			if !f.servedSinceRefill && !f.isDispatchable() {
				f.oldLink.unlink()
				continue
			}
			s.refill(f)
			s.current = f
		}
		if f.deficit > 0 && f.isDispatchable() {
			return f
		}
		s.current = nil
		f.oldLink.moveToTail(&s.oldList)
	}
	return nil
}
