package eventlog

import (
	"context"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/node"
)

// Publisher is a capture or gateway node's source of events. Every such node runs exactly one.
type Publisher struct{}

// NewPublisher starts a publisher.
func NewPublisher(env *node.Env, membership Membership) *Publisher { return nil }

// Publish sends event to the gateways and stores it in the background. It never blocks.
func (p *Publisher) Publish(event cluster.Event) {}

// Store is Publish that waits for two durable copies.
func (p *Publisher) Store(ctx context.Context, event cluster.Event) error { return ErrClosed }

// HasSubscriber reports whether any gateway asks for a type that is not stored.
func (p *Publisher) HasSubscriber(eventType cluster.EventType) bool { return false }

// Close waits up to 2 s for pending events to be stored, and stops.
func (p *Publisher) Close() {}

// StoreOptions configures a Store.
type StoreOptions struct {
	Directory string
	// BeforeSync, if set, runs before each commit. Injected disk faults delay or fail it.
	BeforeSync func() error
}

// Store holds one record node's events. It runs its own expiry and repair.
type Store struct{}

// OpenStore opens the database and registers its RPC handlers.
func OpenStore(env *node.Env, control Control, options StoreOptions) (*Store, error) { return nil, nil }

// IsEvacuated reports whether a decommissioning node's events all have two copies elsewhere.
func (s *Store) IsEvacuated() bool { return false }

// GetAlarm returns a message for operators, or "" when the store works.
func (s *Store) GetAlarm() string { return "" }

// Close stops the store.
func (s *Store) Close() error { return nil }

// Key is an event's position in query order.
type Key struct {
	Time   clock.Time
	Camera string
	ID     string
}

// ListOptions selects a page of events.
type ListOptions struct {
	Type       cluster.EventType
	Cameras    []string       // empty selects all
	Interval   clock.Interval // of Event.Time; a zero End is unbounded
	Descending bool
	Limit      int  // zero means 1,000; at most 10,000
	After      *Key // Page.Next of the previous page
}

// Page is a list of events in Key order.
type Page struct {
	Events []cluster.Event
	Next   *Key // nil on the last page
}

// Query reads stored events.
type Query struct{}

// NewQuery returns a reader of all the record nodes in membership.
func NewQuery(env *node.Env, membership Membership) *Query { return nil }

// List returns one page, or an error that wraps ErrIncomplete.
func (q *Query) List(ctx context.Context, options ListOptions) (Page, error) {
	return Page{}, ErrIncomplete
}

// Get returns the event with the given ID, or ErrNotFound or ErrIncomplete.
func (q *Query) Get(ctx context.Context, eventType cluster.EventType, id string) (cluster.Event, error) {
	return cluster.Event{}, ErrIncomplete
}

// GetSnapshot returns an alert's JPEG, or ErrNotFound or ErrIncomplete.
func (q *Query) GetSnapshot(ctx context.Context, alertID string) ([]byte, error) {
	return nil, ErrIncomplete
}

// Close ends the query's connections.
func (q *Query) Close() {}

// Filter selects the events of a subscription.
type Filter struct {
	Types   []cluster.EventType // empty selects none
	Cameras []string            // empty selects all; events without a camera always match
}

// Delivery is one event and the cursor that resumes after it.
type Delivery struct {
	Event  *cluster.Event // shared between consumers; read-only
	Cursor string
}

// Feed merges the events of all publishers on a gateway.
type Feed struct{}

// NewFeed starts following every capture and gateway node.
func NewFeed(env *node.Env, membership Membership) *Feed { return nil }

// Subscribe starts after cursor, or now when cursor is empty. Its error wraps ErrInvalidCursor.
func (f *Feed) Subscribe(filter Filter, cursor string) (*Subscription, error) { return nil, ErrClosed }

// Broadcast delivers an event that is not stored, such as health, to this gateway's consumers.
func (f *Feed) Broadcast(event cluster.Event) {}

// Close ends all subscriptions.
func (f *Feed) Close() {}

// Subscription is one consumer's bounded queue.
type Subscription struct{}

// GetCursor returns the cursor that resumes after everything that Drain has returned.
func (s *Subscription) GetCursor() string { return "" }

// Ready receives a value when Drain may have deliveries or an error.
func (s *Subscription) Ready() <-chan struct{} { return nil }

// Drain appends waiting deliveries to buffer without blocking. ErrOverflow and ErrClosed are final.
func (s *Subscription) Drain(buffer []Delivery) ([]Delivery, error) { return buffer, ErrClosed }

// Close ends the subscription.
func (s *Subscription) Close() {}
