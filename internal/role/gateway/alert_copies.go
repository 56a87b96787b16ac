package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// maxCopyOffset bounds the difference between the capture times at which two nodes raise one alert ID.
// An ID covers 2 s of first detections, and the rest allows for a later confirmation.
const maxCopyOffset = 5 * time.Second

// getCopyInterval contains every copy and update of the alerts with capture times from first to last.
func getCopyInterval(first, last clock.Time) clock.Interval {
	return clock.Interval{
		Start: min(first, last).Add(-maxCopyOffset),
		End:   min(max(first, last), clock.MaxTime.Add(-maxCopyOffset)).Add(maxCopyOffset),
	}
}

// dropListedCopies removes from a page of alerts those of which an earlier page had a copy.
func (s *server) dropListedCopies(ctx context.Context, options eventlog.ListOptions,
	alerts []cluster.Event) ([]cluster.Event, error) {
	if options.After == nil {
		return alerts, nil
	}
	// A list has the first copy in its order, so this one needs the order of the pages.
	boundary := eventlog.ListOptions{
		Type: cluster.EventAlert, Descending: options.Descending,
		Interval: getCopyInterval(options.After.Time, options.After.Time),
	}
	for _, alert := range alerts {
		if boundary.Interval.Contains(alert.Time) {
			boundary.Cameras = append(boundary.Cameras, alert.Camera)
		}
	}
	if len(boundary.Cameras) == 0 {
		return alerts, nil
	}
	slices.Sort(boundary.Cameras)
	boundary.Interval = clock.Interval{
		Start: max(boundary.Interval.Start, options.Interval.Start), End: min(boundary.Interval.End, options.Interval.End),
	}
	nearby, err := s.listAllEvents(ctx, boundary)
	listed := map[string]bool{}
	for index, alert := range nearby {
		listed[alert.ID] = listed[alert.ID] || options.IsOnEarlierPage(&nearby[index])
	}
	return slices.DeleteFunc(alerts, func(alert cluster.Event) bool { return listed[alert.ID] }), err
}
