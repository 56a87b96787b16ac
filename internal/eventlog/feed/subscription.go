package feed

import (
	"context"
	"slices"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	// maxQueuedEvents bounds each of a subscription's two queues. Events are shared, so a full queue
	// costs 24 bytes an entry.
	maxQueuedEvents = 2 * maxRecentEvents
	// maxQueuedDataSize bounds the Data of the queued transient events, which grows with a capture node's cameras.
	maxQueuedDataSize = 16 << 20
	// maxDrainCount bounds one Drain, so that an alert waits behind few segment events.
	maxDrainCount = 256
)

// Filter selects the events of a subscription.
type Filter struct {
	Types   []cluster.EventType // empty selects none
	Cameras []string            // empty selects all; events without a camera always match
}

// Subscription is one consumer's bounded queue.
type Subscription struct {
	feed    *Feed
	types   []cluster.EventType
	cameras map[string]bool
	ready   chan struct{}

	// The feed's mutex protects the rest.
	resumable         []Delivery
	transient         []*cluster.Event
	transientDataSize int
	replayed          <-chan Delivery // non-nil while events are replayed from the record nodes
	cancelReplay      context.CancelFunc
	cursor            string
	err               error
}

func newSubscription(feed *Feed, filter Filter, cursor string) *Subscription {
	s := &Subscription{
		feed: feed, types: slices.Clone(filter.Types), cameras: map[string]bool{}, ready: make(chan struct{}, 1),
		cursor: cursor,
	}
	for _, camera := range filter.Cameras {
		s.cameras[camera] = true
	}
	return s
}

// GetCursor returns the cursor that resumes after everything that Drain has returned.
func (s *Subscription) GetCursor() string {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	if s.err == nil && s.replayed == nil && len(s.resumable) == 0 {
		s.cursor = s.feed.encodeCursor()
	}
	return s.cursor
}

// Ready receives a value when Drain may have deliveries or an error.
func (s *Subscription) Ready() <-chan struct{} { return s.ready }

// Drain appends waiting deliveries to buffer without blocking. ErrOverflow and ErrClosed are final.
func (s *Subscription) Drain(buffer []Delivery) ([]Delivery, error) {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	if s.err != nil {
		return buffer, s.err
	}
	buffer = s.drainReplayed(buffer)
	for _, delivery := range takeFirst(&s.resumable) {
		if s.replayed == nil { // otherwise its cursor would skip events that are yet to be replayed
			s.cursor = delivery.Cursor
		}
		buffer = append(buffer, Delivery{delivery.Event, s.cursor})
	}
	for _, event := range takeFirst(&s.transient) {
		s.transientDataSize -= len(event.Data)
		buffer = append(buffer, Delivery{event, s.cursor})
	}
	if len(s.resumable)+len(s.transient)+len(s.replayed) > 0 {
		concurrency.SendSignal(s.ready)
	}
	return buffer, nil
}

// Close ends the subscription.
func (s *Subscription) Close() {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	s.terminate(eventlog.ErrClosed)
}

// takeFirst removes up to maxDrainCount items from the head of queue.
func takeFirst[T any](queue *[]T) []T {
	items := *queue
	if len(items) <= maxDrainCount {
		*queue = nil
		return items
	}
	*queue = items[maxDrainCount:]
	return items[:maxDrainCount]
}

func (s *Subscription) drainReplayed(buffer []Delivery) []Delivery {
	for range maxDrainCount {
		select {
		case delivery, open := <-s.replayed:
			if !open {
				s.replayed = nil
				return buffer
			}
			buffer, s.cursor = append(buffer, delivery), delivery.Cursor
		default:
			return buffer
		}
	}
	concurrency.SendSignal(s.ready)
	return buffer
}

func (s *Subscription) hasType(eventType cluster.EventType) bool {
	return slices.Contains(s.types, eventType)
}

func (s *Subscription) matchesEvent(event *cluster.Event) bool {
	return s.hasType(event.Type) && (len(s.cameras) == 0 || event.Camera == "" || s.cameras[event.Camera])
}

func (s *Subscription) offerResumable(delivery Delivery) {
	if s.matchesEvent(delivery.Event) {
		s.resumable = append(s.resumable, delivery)
		s.announceQueue(len(s.resumable))
	}
}

func (s *Subscription) offerTransient(event *cluster.Event) {
	if s.err == nil && s.matchesEvent(event) {
		s.transient = append(s.transient, event)
		s.announceQueue(len(s.transient))
		if s.transientDataSize += len(event.Data); s.transientDataSize > maxQueuedDataSize {
			s.terminate(eventlog.ErrOverflow)
		}
	}
}

func (s *Subscription) announceQueue(length int) {
	if length > maxQueuedEvents {
		s.terminate(eventlog.ErrOverflow)
	} else if length == 1 {
		concurrency.SendSignal(s.ready)
	}
}

func (s *Subscription) terminate(err error) {
	if s.err != nil {
		return
	}
	s.err, s.resumable, s.transient = err, nil, nil
	if s.cancelReplay != nil {
		s.cancelReplay()
	}
	delete(s.feed.subscriptions, s)
	concurrency.SendSignal(s.ready)
}
