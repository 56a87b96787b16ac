package eventlog

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	defaultPageSize = 1000
	maxPageSize     = 10000
	// An alert is on the feed before it is stored, so a lookup that finds nothing is repeated.
	lookupAttemptCount = 3
	lookupInterval     = 50 * time.Millisecond
)

// Key is an event's position in query order.
type Key struct {
	Time   clock.Time `cbor:"Time"`
	Camera string     `cbor:"Camera"`
	ID     string     `cbor:"ID"`
}

func getKey(event *cluster.Event) Key { return Key{event.Time, event.Camera, event.ID} }

// ListOptions selects a page of events.
type ListOptions struct {
	Type       cluster.EventType `cbor:"Type"`
	Cameras    []string          `cbor:"Cameras"`  // empty selects all
	Interval   clock.Interval    `cbor:"Interval"` // of Event.Time; a zero End is unbounded
	Descending bool              `cbor:"Descending"`
	Limit      int               `cbor:"Limit"` // zero means 1,000; at most 10,000
	After      *Key              `cbor:"After"` // Page.Next of the previous page

	// The fields below only reduce what is read. A record node with format version 1 ignores them, so the
	// caller must accept any event that the fields above select.

	// StateIndex, if set, skips the alerts that are not in it.
	StateIndex StateIndex `cbor:"StateIndex,omitempty"`
	// Windows, if set, skips the events outside these short, disjoint parts of Interval.
	Windows []clock.Interval `cbor:"Windows,omitempty"`
}

func (o ListOptions) getLimit() int {
	if o.Limit <= 0 {
		return defaultPageSize
	}
	return min(o.Limit, maxPageSize)
}

func (o ListOptions) compareRecords(a, b record) int {
	order := cmp.Or(cmp.Compare(a.Event.Time, b.Event.Time),
		strings.Compare(a.Event.Camera, b.Event.Camera), strings.Compare(a.Event.ID, b.Event.ID))
	if o.Descending {
		return -order
	}
	return order
}

// IsOnEarlierPage reports whether event is at or before After, which must be set, in the query's order.
func (o ListOptions) IsOnEarlierPage(event *cluster.Event) bool {
	return o.compareRecords(record{Event: *event},
		record{Event: cluster.Event{Time: o.After.Time, Camera: o.After.Camera, ID: o.After.ID}}) <= 0
}

// Page is a list of events in Key order.
type Page struct {
	Events []cluster.Event
	Next   *Key // nil on the last page
}

// Query reads stored events.
type Query struct {
	client     *rpc.Client
	membership Membership
	locator    *gapLocator // nil when every query asks all nodes
	feed       *Feed       // nil outside a gateway
}

// NewQuery returns a reader of all the record nodes in membership.
func NewQuery(env *node.Env, membership Membership) *Query {
	return &Query{client: env.Client.Clone(), membership: membership}
}

// NewLocatingQuery is NewQuery with a stream from each record node, with which a list of some cameras'
// gap events asks only the nodes that hold any. Such a list has an event once one of its two holders'
// announcements has arrived, and at the latest maxAnnouncementAge after it was stored.
func NewLocatingQuery(env *node.Env, membership Membership) *Query {
	q := NewQuery(env, membership)
	q.locator = startGapLocator(env, q.client, membership)
	return q
}

// SetFeed makes lists omit the alerts that feed withholds, even before their marks are stored. Call it
// before the first List.
func (q *Query) SetFeed(feed *Feed) { q.feed = feed }

// Close ends the query's connections.
func (q *Query) Close() {
	if q.locator != nil {
		q.locator.close()
	}
	q.client.Close()
}

// List returns one page, or an error that wraps ErrIncomplete.
func (q *Query) List(ctx context.Context, options ListOptions) (Page, error) {
	nodes, limit := q.membership.ListNodes(cluster.RoleRecord), options.getLimit()
	options.Limit = limit
	if len(options.Cameras) == 0 {
		// A node holds 2/len(nodes) of a page on average. Ask for three times that, then for more.
		options.Limit = min(limit, 8+6*limit/max(len(nodes), 1))
	} else if options.Type == cluster.EventGap && q.locator != nil {
		nodes = q.locator.selectNodes(nodes, options, q.locator.env.Clock.Now())
	}
	var page Page
	listed := map[identity]bool{} // two analyzers can store one alert with slightly different times
	for {
		responses, err := gatherResponses(ctx, q.client, nodes, listMethod, options)
		if err != nil {
			return Page{}, err
		}
		records, more := mergeResponses(responses, options.compareRecords)
		if options.Type == cluster.EventAlert && q.feed != nil {
			q.feed.markSupersededAlerts(responses)
		}
		if responses, err = q.appendReplacements(ctx, nodes, responses); err != nil {
			return Page{}, err
		}
		hidden := findSupersededAlerts(responses)
		for index := range records {
			event := &records[index].Event
			if !listed[getIdentity(event)] && !hidden[event.ID] {
				if len(page.Events) == limit {
					more = true
					break
				}
				listed[getIdentity(event)] = true
				page.Events = append(page.Events, *event)
			}
			options.After = new(getKey(event))
		}
		if !more {
			return page, nil
		}
		if len(page.Events) == limit {
			page.Next = options.After
			return page, nil
		}
		options.Limit = min(limit, 4*options.Limit)
	}
}

// Get returns the event with the given ID, or ErrNotFound or ErrIncomplete.
func (q *Query) Get(ctx context.Context, eventType cluster.EventType, id string) (cluster.Event, error) {
	return q.findEvent(ctx, getRequest{Type: eventType, ID: id})
}

// GetSnapshot returns an alert's JPEG, or ErrNotFound or ErrIncomplete.
func (q *Query) GetSnapshot(ctx context.Context, alertID string) ([]byte, error) {
	event, err := q.findEvent(ctx, getRequest{Type: cluster.EventAlert, ID: alertID, WithSnapshot: true})
	return event.Snapshot, err
}

func (q *Query) findEvent(ctx context.Context, request getRequest) (cluster.Event, error) {
	for attempt := 1; ; attempt++ {
		responses, err := gatherResponses(ctx, q.client, q.membership.ListNodes(cluster.RoleRecord), getMethod, request)
		for _, response := range responses {
			if len(response.Records) > 0 {
				return response.Records[0].Event, nil
			}
		}
		if err != nil {
			return cluster.Event{}, err
		}
		if attempt == lookupAttemptCount || !concurrency.Sleep(ctx, lookupInterval) {
			return cluster.Event{}, ErrNotFound
		}
	}
}

// replayEvents passes the selected events to receive, page by page in position order, until receive
// returns false. complete is false for a page that may lack events; replay then ends with an error.
func (q *Query) replayEvents(ctx context.Context, request *replayRequest,
	receive func(records []record, complete bool) bool) error {
	for {
		responses, err := gatherResponses(ctx, q.client, q.membership.ListNodes(cluster.RoleRecord), replayMethod, *request)
		records, more := mergeResponses(responses, comparePositions)
		if !receive(records, err == nil) || err != nil || !more {
			return err
		}
		last := records[len(records)-1]
		request.LastPosition, request.LastSource = last.Position, last.Source
	}
}
