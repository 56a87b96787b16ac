package gateway

import (
	"context"
	"net/http"
	"slices"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// maxJoinedEvents bounds the events that one request reads in order to explain or annotate others.
const maxJoinedEvents = 500_000

// EventQuery selects a page of stored events.
type EventQuery struct {
	CameraFilter
	RangeQuery
	PageQuery
	Order string `query:"order" enum:"asc,desc" default:"asc" doc:"desc lists the newest first."`
}

// parseEventQuery limits a query to the caller's sites and to the cameras that match, where nil
// matches all. When no camera remains, the options have an empty interval.
func (s *server) parseEventQuery(call *request, query EventQuery, matches func(*cluster.Camera) bool) (options eventlog.ListOptions, err error) {
	options = eventlog.ListOptions{Descending: query.Order == "desc", Limit: query.Limit}
	if options.Interval, err = query.parseInterval(); err != nil {
		return options, err
	}
	if options.After, err = decodeCursor[eventlog.Key](call, query.Cursor); err != nil {
		return options, err
	}
	if options.Cameras, err = s.findFilterCameras(call); err != nil || matches == nil && call.principal.HasAllSites() {
		return options, err
	}
	cameras := s.selectCameras(call, func(camera *cluster.Camera) bool {
		_, isListed := slices.BinarySearch(options.Cameras, camera.ID)
		return (isListed || len(options.Cameras) == 0) && (matches == nil || matches(camera))
	})
	if options.Cameras = convertSlice(cameras, func(camera *cluster.Camera) string { return camera.ID }); len(cameras) == 0 {
		options.Interval = clock.Interval{}
	}
	return options, nil
}

// listEvents returns one page. An empty interval has no events.
func (s *server) listEvents(ctx context.Context, options eventlog.ListOptions) (eventlog.Page, error) {
	if options.Interval.Start >= options.Interval.End {
		return eventlog.Page{}, nil
	}
	return s.events.List(ctx, options)
}

func (s *server) listAllEvents(ctx context.Context, options eventlog.ListOptions) ([]cluster.Event, error) {
	var events []cluster.Event
	for options.Limit = api.MaxPageSize; len(events) < maxJoinedEvents; {
		page, err := s.listEvents(ctx, options)
		if events = append(events, page.Events...); err != nil || page.Next == nil {
			return events, err
		}
		options.After = page.Next
	}
	return nil, newProblem(http.StatusUnprocessableEntity, "the interval has more than %d %s events: move start and end closer together",
		maxJoinedEvents, options.Type)
}

func encodeEventCursor(call *request, next *eventlog.Key) string {
	if next == nil {
		return ""
	}
	return encodeCursor(call, *next)
}
