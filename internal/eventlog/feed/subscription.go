package feed

import (
	"cmp"
	"context"
	"slices"
	"strings"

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
	// CameraPrefix selects only the cameras whose IDs start with it.
	CameraPrefix string
	// IsOrdered makes newer events wait for the replay of the cursor, unless the event group fails to answer.
	IsOrdered bool
	// IsPinned is for a consumer that cannot move to another gateway. An isolated feed does not end it.
	IsPinned bool
}

// queuedRecord is a resumable event that waits for Drain.
type queuedRecord struct {
	record *eventlog.Record
	cursor string // before caps; empty keeps the previous one
}

// Subscription is one consumer's bounded queue.
type Subscription struct {
	feed         *Feed
	types        []cluster.EventType
	cameras      map[string]bool
	cameraPrefix string
	ready        chan struct{}
	isPinned     bool
	// startDeliveryCount is Feed.deliveryCount at the subscription's start.
	startDeliveryCount uint64

	// The feed's mutex protects the rest.
	resumable         []queuedRecord
	transient         []*cluster.Event
	transientDataSize int
	replayed          <-chan queuedRecord // non-nil while events are replayed from the record nodes
	cancelReplay      context.CancelFunc
	waitsForReplay    bool
	start             *cursor                  // nil unless it resumes events
	pendingRanges     map[string]*pendingRange // by source name
	cursor            string                   // before caps
	err               error
}

func newSubscription(feed *Feed, filter Filter, cursor string) *Subscription {
	s := &Subscription{
		feed: feed, types: slices.Clone(filter.Types), cameras: map[string]bool{}, ready: make(chan struct{}, 1),
		cameraPrefix: filter.CameraPrefix, isPinned: filter.IsPinned, cursor: cursor, startDeliveryCount: feed.deliveryCount,
		waitsForReplay: filter.IsOrdered, pendingRanges: map[string]*pendingRange{},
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
	if s.isDrained() {
		s.removeReadRanges()
		s.cursor = s.feed.encodeCursor()
	}
	return s.getCappedCursor()
}

// IsComplete is false while there may be stored events that the subscription lacks.
func (s *Subscription) IsComplete() bool {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	return s.replayed == nil && !s.feed.isIsolated && !s.feed.hasBackfillFailed &&
		(len(s.pendingRanges) == 0 || !s.feed.hasPendingReadFailed)
}

// IsDrained reports whether Drain has returned every resumable event that the feed has for the subscription.
func (s *Subscription) IsDrained() bool {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	return s.isDrained()
}

func (s *Subscription) isDrained() bool {
	return s.err == nil && s.replayed == nil && len(s.resumable) == 0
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
	isWithheld := s.replayed != nil && s.waitsForReplay
	if !isWithheld {
		for _, queued := range takeFirst(&s.resumable) {
			if s.replayed != nil { // Its cursor would skip events that are yet to be replayed.
				queued.cursor = ""
			}
			buffer = s.appendDelivery(buffer, queued)
		}
	}
	for _, event := range takeFirst(&s.transient) {
		s.transientDataSize -= len(event.Data)
		buffer = append(buffer, Delivery{Event: event, Cursor: s.getCappedCursor()})
	}
	if !isWithheld && len(s.resumable) > 0 || len(s.transient)+len(s.replayed) > 0 {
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
		case queued, open := <-s.replayed:
			if !open {
				s.replayed = nil
				return buffer
			}
			buffer = s.appendDelivery(buffer, queued)
		default:
			return buffer
		}
	}
	concurrency.SendSignal(s.ready)
	return buffer
}

func (s *Subscription) appendDelivery(buffer []Delivery, queued queuedRecord) []Delivery {
	s.cursor = cmp.Or(queued.cursor, s.cursor)
	if event := &queued.record.Event; s.markDrained(queued.record) && s.matchesEvent(event) {
		return append(buffer, Delivery{event, s.getCappedCursor(), queued.record})
	}
	return buffer
}

func (s *Subscription) hasType(eventType cluster.EventType) bool {
	return slices.Contains(s.types, eventType)
}

func (s *Subscription) matchesEvent(event *cluster.Event) bool {
	return s.hasType(event.Type) && strings.HasPrefix(event.Camera, s.cameraPrefix) &&
		(len(s.cameras) == 0 || event.Camera == "" || s.cameras[event.Camera])
}

func (s *Subscription) offerResumable(queued queuedRecord) {
	if s.matchesEvent(&queued.record.Event) {
		s.queueRecord(queued)
	}
}

func (s *Subscription) queueRecord(queued queuedRecord) {
	if s.err == nil {
		s.resumable = append(s.resumable, queued)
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
