package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/feed"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
)

// maxJoinedEvents bounds the events that one request reads in order to explain or annotate others.
const maxJoinedEvents = 500_000

// maxConcurrentEventReads bounds the cores that one request takes on each member of the event group.
const maxConcurrentEventReads = 4

// eventReader lists stored events for a caller.
type eventReader struct {
	env        *node.Env
	control    *controlclient.Client
	events     *eventlog.Client
	feed       *feed.Feed
	authorizer *authorizer
	directory  *cameraDirectory
	lists      *listLimiter
}

// EventQuery selects a page of stored events.
type EventQuery struct {
	CameraFilter
	RangeQuery
	PageQuery
	Site  string `query:"site" doc:"The camera's site at the time of the event."`
	Order string `query:"order" enum:"asc,desc" default:"asc" doc:"desc lists the newest first."`
}

// eventQuery is a list of events that is limited to sites.
type eventQuery struct {
	eventlog.ListOptions
	sites []string // empty selects all
}

func makeLabels(field eventlog.LabelField, values ...string) []eventlog.Label {
	return convertSlice(values, func(value string) eventlog.Label { return eventlog.MakeLabel(field, value) })
}

// requireLabel has no effect for an empty value.
func (q *eventQuery) requireLabel(field eventlog.LabelField, value string) {
	if value != "" {
		q.Labels = append(q.Labels, makeLabels(field, value))
	}
}

// parseEventQuery limits a query to the caller's sites.
func (r *eventReader) parseEventQuery(call *request, eventType cluster.EventType, input EventQuery) (eventQuery, error) {
	query := eventQuery{
		ListOptions: eventlog.ListOptions{Type: eventType, Descending: input.Order == "desc", Limit: input.Limit},
	}
	var err error
	if query.Interval, err = input.parseInterval(); err != nil {
		return query, err
	}
	if query.After, err = decodeCursor[eventlog.Key](call, input.Cursor); err != nil {
		return query, err
	}
	if query.Cameras, err = r.authorizer.findFilterCameras(call); err != nil {
		return query, err
	}
	if err := r.checkEventsReachable(call, query.Interval); err != nil {
		return query, err
	}
	switch {
	case input.Site != "" && !call.principal.HasSite(input.Site):
		query.Interval.End = query.Interval.Start
	case input.Site != "":
		query.sites = []string{input.Site}
	case !call.principal.HasAllSites():
		query.sites = call.principal.Sites
	}
	if len(query.sites) > 0 {
		query.Labels = append(query.Labels, r.directory.addCamerasWithoutOrigin(makeLabels(eventlog.SiteField, query.sites...),
			func(camera *cluster.Camera) bool {
				return slices.ContainsFunc(camera.ListSitePeriods(), func(period cluster.SitePeriod) bool {
					return slices.Contains(query.sites, period.Site)
				})
			}))
	}
	return query, nil
}

// checkEventsReachable refuses the time since this gateway lost control, every capture node and half of the event group.
// The rest of the cluster may have continued.
func (r *eventReader) checkEventsReachable(call *request, interval clock.Interval) error {
	if r.control.IsConnected() {
		return nil
	}
	lastContact := r.feed.GetLastContact()
	if interval.End <= lastContact || r.env.Clock.Now().Sub(lastContact) < eventlog.StreamTimeout {
		return nil
	}
	if err := r.events.ConfirmPair(call); err != nil {
		return fmt.Errorf("this gateway reaches no control or capture node: use another gateway, or an earlier end: %w", err)
	}
	return nil
}

// readEventPage returns query.Limit items, or fewer on the last page, and the key after which the next page starts.
// convert returns an item for each event, or nil for one that does not match. Only a page that turns out to be
// longer than unreservedItemCount waits for the list budget, so short alert lists never wait behind long replies.
func readEventPage[Item any](ctx context.Context, r *eventReader, call *request, query eventQuery,
	convert func([]cluster.Event) ([]*Item, error)) (items []Item, next *eventlog.Key, err error) {
	items, limit := []Item{}, query.Limit
	cursor := query.After
	isReserved := false
	defer func() {
		if err == nil && !isReserved {
			err = r.lists.reserveShortList(call, len(items))
		}
	}()
	// One more match shows that the next page is not empty.
	for query.Limit = min(limit, unreservedItemCount) + 1; ; {
		page, err := r.listEvents(ctx, query.ListOptions)
		if err != nil {
			return nil, nil, err
		}
		events := slices.DeleteFunc(page.Events, func(event cluster.Event) bool {
			return len(query.sites) > 0 && !slices.Contains(query.sites, r.directory.getEventSite(&event))
		})
		converted, err := convert(events)
		if err != nil {
			return nil, nil, err
		}
		for index, item := range converted {
			if item != nil && len(items) == limit {
				return items, cursor, nil
			} else if item != nil {
				items, cursor = append(items, *item), eventlog.AdvanceCursor(cursor, &events[index])
			}
		}
		if query.After = page.Next; page.Next == nil {
			if isReserved {
				r.lists.releaseListItems(call, limit-len(items))
			}
			return items, nil, nil
		}
		query.Limit = min(2*query.Limit, api.MaxPageSize)
		if !isReserved && limit > unreservedItemCount {
			if err := r.lists.reserveListItems(call, limit); err != nil {
				return nil, nil, err
			}
			isReserved, query.Limit = true, min(limit+1-len(items), api.MaxPageSize)
		}
	}
}

// listEvents returns one page. An empty interval has no events.
func (r *eventReader) listEvents(ctx context.Context, options eventlog.ListOptions) (eventlog.Page, error) {
	if options.Interval.Start >= options.Interval.End {
		return eventlog.Page{}, nil
	}
	return r.events.List(ctx, options)
}

func (r *eventReader) listAllEvents(ctx context.Context, options eventlog.ListOptions) ([]cluster.Event, error) {
	var events []cluster.Event
	for options.Limit = api.MaxPageSize; len(events) < maxJoinedEvents; {
		page, err := r.listEvents(ctx, options)
		if events == nil {
			events = page.Events
		} else {
			events = append(events, page.Events...)
		}
		if err != nil || page.Next == nil {
			return events, err
		}
		options.After = page.Next
	}
	return nil, newTooManyEventsProblem(options.Type)
}

// listGapEvents is listAllEvents for gap events in ascending order. It divides options.Interval at the ascending
// boundaries, and reads the parts concurrently.
func (r *eventReader) listGapEvents(ctx context.Context, options eventlog.ListOptions,
	boundaries []clock.Time) ([]gapindex.Event, error) {
	edges := slices.Concat([]clock.Time{options.Interval.Start}, boundaries, []clock.Time{options.Interval.End})
	parts := make([][]gapindex.Event, len(edges)-1)
	var eventCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentEventReads)
	for index := range parts {
		part := options
		part.Interval = clock.Interval{
			Start: max(edges[index], options.Interval.Start), End: min(edges[index+1], options.Interval.End),
		}
		group.Go(func() error {
			events, err := r.listAllEvents(ctx, part)
			parts[index] = gapindex.ConvertEvents(events)
			if eventCount.Add(int64(len(events))) > maxJoinedEvents {
				return newTooManyEventsProblem(options.Type)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(parts...), nil
}

func newTooManyEventsProblem(eventType cluster.EventType) error {
	return newProblem(http.StatusUnprocessableEntity,
		"the interval has more than %d %s events: move start and end closer together", maxJoinedEvents, eventType)
}

func encodeEventCursor(call *request, next *eventlog.Key) string {
	if next == nil {
		return ""
	}
	return encodeCursor(call, *next)
}
