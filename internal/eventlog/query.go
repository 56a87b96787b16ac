package eventlog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	defaultPageSize = 1000
	maxPageSize     = 10000
	// An alert is on the feed before it is stored, so a lookup that finds nothing is repeated.
	lookupAttemptCount = 3
	// selectionWindow bounds the positions that one call of a selective replay examines, since its page may never fill.
	// At 1,000 events a second, that takes about a second.
	selectionWindow = time.Hour
	// maxSelectionAge exceeds every retention of events.
	maxSelectionAge = time.Duration(cluster.MaxRetention) + 24*time.Hour
)

// Key is an event's position in query order.
type Key struct {
	Time   clock.Time `cbor:"Time"`
	Camera string     `cbor:"Camera"`
	ID     string     `cbor:"ID"`
	// Listed is set only in a cursor; see AdvanceCursor.
	Listed string `cbor:"-" json:",omitempty"`
}

// GetKey returns the key of event.
func GetKey(event *cluster.Event) Key {
	return Key{Time: event.Time, Camera: event.Camera, ID: event.ID}
}

// ListOptions selects a page of events.
type ListOptions struct {
	Type       cluster.EventType `cbor:"Type"`
	Cameras    []string          `cbor:"Cameras"`  // empty selects all
	Interval   clock.Interval    `cbor:"Interval"` // of Event.Time; a zero End is unbounded
	Descending bool              `cbor:"Descending"`
	Limit      int               `cbor:"Limit"` // zero means 1,000; at most 10,000
	After      *Key              `cbor:"After"` // Page.Next of the previous page

	// The fields below only reduce what is read. A member's state labels can lag, so the caller must check each event.

	// Labels selects the events that have at least one label of each list.
	Labels [][]Label `cbor:"Labels,omitempty"`
	// CameraWindows limits cameras in Cameras to ascending, disjoint parts of Interval.
	CameraWindows map[string][]clock.Interval `cbor:"CameraWindows,omitempty"`
	// PackGaps says that the caller needs only the key and the Gap of one camera's gap events.
	PackGaps bool `cbor:"PackGaps,omitempty"`
}

// GetLimit returns the page size.
func (o ListOptions) GetLimit() int {
	if o.Limit <= 0 {
		return defaultPageSize
	}
	return min(o.Limit, maxPageSize)
}

// HasPackedReply reports whether a store may answer with ReadResponse.PackedGaps.
func (o ListOptions) HasPackedReply() bool {
	return o.PackGaps && o.Type == cluster.EventGap && len(o.Cameras) == 1
}

func (o ListOptions) compareRecords(a, b Record) int {
	order := cmp.Compare(a.Event.Time, b.Event.Time)
	if order == 0 {
		order = cmp.Or(strings.Compare(a.Event.Camera, b.Event.Camera), strings.Compare(a.Event.ID, b.Event.ID))
	}
	if o.Descending {
		return -order
	}
	return order
}

// Page is a list of events in Key order.
type Page struct {
	Events []cluster.Event
	Next   *Key // nil on the last page
}

// List returns one page, or an error that wraps ErrIncomplete. A page of large events can be shorter than the limit.
func (c *Client) List(ctx context.Context, options ListOptions) (Page, error) {
	responses, err := readQuorum(ctx, c, ListMethod, func(group *cluster.EventGroup) ListRequest {
		request := ListRequest{ListOptions: options, GroupVersion: group.Version}
		if group.MayReadPairs() {
			request.Labels = addEarlierStates(options.Labels)
		}
		return request
	})
	if err == nil && options.HasPackedReply() {
		responses, err = unpackResponses(responses, options.Cameras[0])
	}
	if err != nil {
		return Page{}, err
	}
	records, more := mergeResponses(responses, options.compareRecords)
	if limit := options.GetLimit(); len(records) > limit {
		records, more = records[:limit], true
	}
	page, isListed := Page{Events: make([]cluster.Event, 0, len(records))}, map[Identity]bool{}
	for index := range records {
		if event := &records[index].Event; event.Type == cluster.EventGap { // Its ID includes its time.
			page.Events = append(page.Events, *event)
		} else if !isListed[GetIdentity(event)] && !hasListed(options.After, event) {
			isListed[GetIdentity(event)] = true
			page.Events = append(page.Events, *event)
		}
	}
	if more {
		page.Next = options.After
		for index := max(len(records)-maxListedCount, 0); index < len(records); index++ {
			page.Next = AdvanceCursor(page.Next, &records[index].Event)
		}
	}
	return page, nil
}

// ConfirmPair returns ErrIncomplete if the group has two members and only one answers. That one serves reads alone, but
// may be cut off from a group that has grown.
func (c *Client) ConfirmPair(ctx context.Context) error {
	group := c.getGroup()
	if group.Version == 0 || group.Current.ReadCount > 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
	defer cancel()
	err := c.callMembers(ctx, group.Current.Members, group.Current.HasWriteQuorum, func(address string) error {
		_, err := GetGroupMethod.Call(ctx, c.client, address, rpc.Empty{})
		return err
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	return nil
}

// addEarlierStates widens the state labels in lists, for stores that can have an alert without its updates.
func addEarlierStates(lists [][]Label) [][]Label {
	lists = slices.Clone(lists)
	for index := range lists {
		for rank := len(AlertStates) - 1; rank > 0; rank-- {
			if slices.Contains(lists[index], MakeLabel(StateField, AlertStates[rank])) {
				lists[index] = append(slices.Clip(lists[index]), MakeLabel(StateField, AlertStates[rank-1]))
			}
		}
	}
	return lists
}

// GetAlert returns the alert with the given ID, or ErrNotFound or ErrIncomplete.
func (c *Client) GetAlert(ctx context.Context, id string) (cluster.Event, error) {
	for attempt := 1; ; attempt++ {
		responses, err := readQuorum(ctx, c, GetMethod, func(group *cluster.EventGroup) GetRequest {
			return GetRequest{GroupVersion: group.Version, Type: cluster.EventAlert, ID: id}
		})
		if records, _ := mergeResponses(responses, ListOptions{}.compareRecords); len(records) > 0 {
			return records[0].Event, nil
		}
		if err != nil {
			return cluster.Event{}, err
		}
		if attempt == lookupAttemptCount || !concurrency.Sleep(ctx, RetryInterval) {
			return cluster.Event{}, ErrNotFound
		}
	}
}

// Replay passes the selected events to receive, page by page in position order, until receive returns false.
// isComplete is false for a page that may lack events; Replay then ends with an error.
func (c *Client) Replay(ctx context.Context, request *ReplayRequest,
	receive func(records []Record, isComplete bool) bool) error {
	if request.Selection == nil {
		return c.replayPages(ctx, request, receive)
	}
	positions := request.Others
	for _, source := range request.Sources {
		if source.After < source.Through {
			positions = PositionRange{After: min(positions.After, source.After), Through: max(positions.Through, source.Through)}
		}
	}
	request.LastPosition = max(request.LastPosition, positions.After, positions.Through.Add(-maxSelectionAge))
	for isContinued := true; isContinued && request.LastPosition <= positions.Through; {
		// Calls to the members beyond the quorum can still be reading the previous selection.
		window := *request.Selection
		window.Through = request.LastPosition.Add(selectionWindow)
		request.Selection = &window
		if err := c.replayPages(ctx, request, func(records []Record, isComplete bool) bool {
			isContinued = receive(records, isComplete)
			return isContinued
		}); err != nil {
			return err
		}
		request.LastPosition, request.LastSource = window.Through+1, ""
	}
	return nil
}

func (c *Client) replayPages(ctx context.Context, request *ReplayRequest, receive func([]Record, bool) bool) error {
	for {
		responses, err := readQuorum(ctx, c, ReplayMethod, func(group *cluster.EventGroup) ReplayRequest {
			request.GroupVersion = group.Version
			return *request
		})
		records, more := mergeResponses(responses, ComparePositions)
		if !receive(records, err == nil) || err != nil || !more {
			return err
		}
		last := records[len(records)-1]
		request.LastPosition, request.LastSource = last.Position, last.Source
	}
}
