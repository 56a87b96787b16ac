package gateway

import (
	"context"
	"net/http"
	"slices"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	// maxJoinedEvents bounds the events that one request reads in order to explain or annotate others.
	maxJoinedEvents = 500_000
	// A query by camera costs one index seek for each camera on each record node. Above
	// maxIndexedCameras, a scan by time of scanPageFactor pages is tried first.
	maxIndexedCameras = 200
	scanPageFactor    = 4
)

// EventQuery selects a page of stored events.
type EventQuery struct {
	CameraFilter
	RangeQuery
	PageQuery
	Order string `query:"order" enum:"asc,desc" default:"asc" doc:"desc lists the newest first."`
}

// parseEventQuery limits a query to the caller's sites and to the cameras that match, where nil
// matches all. When no camera remains, the options have an empty interval.
func (s *server) parseEventQuery(call *request, query EventQuery,
	matches func(*cluster.Camera) bool) (options eventlog.ListOptions, err error) {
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
	options.Cameras = convertSlice(cameras, func(camera *cluster.Camera) string { return camera.ID })
	if len(cameras) == 0 {
		options.Interval = clock.Interval{}
	}
	return options, nil
}

// listEvents returns one page. An empty interval has no events.
func (s *server) listEvents(ctx context.Context, options eventlog.ListOptions) (eventlog.Page, error) {
	if options.Interval.Start >= options.Interval.End {
		return eventlog.Page{}, nil
	}
	if len(options.Cameras) > maxIndexedCameras && options.Windows == nil {
		if page, isComplete, err := s.scanEvents(ctx, options); isComplete || err != nil {
			return page, err
		}
	}
	return s.events.List(ctx, options)
}

// scanEvents filters one larger page of all cameras' events by options.Cameras, which is sorted.
// isComplete is false when too few of them match to fill the page.
func (s *server) scanEvents(ctx context.Context, options eventlog.ListOptions) (page eventlog.Page, isComplete bool,
	err error) {
	scan := options
	scan.Cameras, scan.Limit = nil, min(options.Limit*scanPageFactor, api.MaxPageSize)
	if page, err = s.events.List(ctx, scan); err != nil {
		return page, false, err
	}
	page.Events = slices.DeleteFunc(page.Events, func(event cluster.Event) bool {
		_, isListed := slices.BinarySearch(options.Cameras, event.Camera)
		return !isListed
	})
	if len(page.Events) <= options.Limit {
		return page, page.Next == nil, nil
	}
	return eventlog.Page{Events: page.Events[:options.Limit], Next: new(getEventKey(&page.Events[options.Limit-1]))}, true,
		nil
}

func getEventKey(event *cluster.Event) eventlog.Key {
	return eventlog.Key{Time: event.Time, Camera: event.Camera, ID: event.ID}
}

func (s *server) listAllEvents(ctx context.Context, options eventlog.ListOptions) ([]cluster.Event, error) {
	var events []cluster.Event
	for options.Limit = api.MaxPageSize; len(events) < maxJoinedEvents; {
		page, err := s.listEvents(ctx, options)
		events = append(events, page.Events...)
		if err != nil || page.Next == nil {
			return events, err
		}
		options.After = page.Next
	}
	return nil, newProblem(http.StatusUnprocessableEntity,
		"the interval has more than %d %s events: move start and end closer together",
		maxJoinedEvents, options.Type)
}

func encodeEventCursor(call *request, next *eventlog.Key) string {
	if next == nil {
		return ""
	}
	return encodeCursor(call, *next)
}
