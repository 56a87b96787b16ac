package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
	"github.com/faircam/faircam/internal/role/gateway/video"
	"github.com/faircam/faircam/internal/videolog"
)

// A gap that overlaps a requested interval is reported whole. The window that is read starts with
// initialWindowMargin on each side, and a side that cuts a gap grows by windowMarginFactor.
const (
	initialWindowMargin = time.Minute
	windowMarginFactor  = 60
	maxWindowMargin     = 100 * time.Hour
)

func (s *server) addGapRoutes() {
	addRoute(s, route{
		id: "list_gaps", method: http.MethodGet, path: "/cameras/{id}/gaps", role: auth.RoleViewer,
		servesRecordings: true,
		summary:          "List the gaps that overlap an interval, with their causes, in order",
	}, s.listGaps)
	addRoute(s, route{
		id: "get_timeline", method: http.MethodGet, path: "/cameras/{id}/timeline", role: auth.RoleViewer,
		servesRecordings: true,
		summary:          "Get the recorded intervals, gaps, holds and alerts that overlap an interval",
	}, s.getTimeline)
}

func (s *server) listGaps(call *request, input *cameraListInput) (*jsonReply[api.Page[api.Gap]], error) {
	interval, err := input.parseRemainingInterval(call)
	if err != nil {
		return nil, err
	}
	_, gaps, err := s.readCoverage(call, &call.camera, interval)
	if err != nil {
		return nil, err
	}
	page, err := selectPage(call, input.PageQuery, gaps, func(gap gapindex.Gap) clock.Time { return gap.End })
	if err != nil {
		return nil, err
	}
	return replyWithPage(page, func(gap gapindex.Gap) api.Gap { return convertGap(call.camera.ID, gap) })
}

type timelineInput struct {
	CameraPath
	RangeQuery
	AlertLimit int `query:"alert_limit" default:"1000" minimum:"1" maximum:"10000"`
}

func (s *server) getTimeline(call *request, input *timelineInput) (*jsonReply[api.Timeline], error) {
	interval, err := input.parseRecordedInterval(call)
	if err != nil {
		return nil, err
	}
	result := api.Timeline{Holds: listCameraHolds(&call.camera, interval)}
	start := max(interval.Start, call.camera.AdmittedAt)
	result.Interval = convertInterval(clock.Interval{Start: start, End: max(start, min(interval.End, s.env.Clock.Now()))})
	group, ctx := errgroup.WithContext(call)
	group.Go(func() error {
		recorded, gaps, err := s.readCoverage(ctx, &call.camera, interval)
		result.Recorded = convertSlice(recorded, convertInterval)
		result.Gaps = convertSlice(gaps, func(gap gapindex.Gap) api.Gap { return convertGap(call.camera.ID, gap) })
		return err
	})
	group.Go(func() error {
		alerts, next, err := s.readAlerts(ctx, eventlog.ListOptions{
			Cameras: []string{call.camera.ID}, Interval: interval, Descending: true, Limit: input.AlertLimit,
		})
		result.Alerts, result.AlertsTruncated = alerts, next != nil
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	s.markStaleAlerts(result.Alerts)
	return replyWith(result)
}

// readCoverage returns the recorded intervals, clipped to interval, and the whole gaps that overlap it.
func (s *server) readCoverage(ctx context.Context, camera *cluster.Camera, interval clock.Interval) ([]clock.Interval,
	[]gapindex.Gap, error) {
	facts := gapindex.Facts{Camera: *camera, Now: s.env.Clock.Now()}
	interval.Start = max(interval.Start, camera.AdmittedAt)
	if interval.Start >= min(interval.End, facts.Now) {
		return nil, nil, nil
	}
	getLiveCamera := sync.OnceValue(func() monitor.Camera { return s.cameras.GetStatus(ctx, camera) })
	if interval.End >= facts.Now.Add(-initialWindowMargin) {
		go getLiveCamera() // in parallel, so that a paused owner costs one timeout and not two
	}
	var err error
	if facts.Log, err = s.readLogAround(ctx, facts, interval); err != nil {
		return nil, nil, fmt.Errorf("list the video of camera %q: %w", camera.ID, err)
	}
	recorded := video.JoinRuns(facts.Log.Runs, interval)
	if facts.Log.Window.End > facts.Log.AcknowledgedUntil {
		if live := getLiveCamera(); live.IsReported {
			facts.Status = live.Status
		}
	}
	if eventInterval, needed := gapindex.FindEventInterval(facts, interval); needed {
		facts.Events, err = s.listAllEvents(ctx, eventlog.ListOptions{
			Type: cluster.EventGap, Cameras: []string{camera.ID}, Interval: eventInterval,
		})
		if err != nil {
			return nil, nil, fmt.Errorf("read the gap causes of camera %q: %w", camera.ID, err)
		}
		facts.Events = slices.DeleteFunc(facts.Events, func(event cluster.Event) bool { return event.Gap == nil })
	}
	return recorded, slices.DeleteFunc(gapindex.FindGaps(facts), func(gap gapindex.Gap) bool {
		return !gap.Overlaps(interval)
	}), nil
}

func (s *server) readLogAround(ctx context.Context, facts gapindex.Facts, interval clock.Interval) (gapindex.Log,
	error) {
	startMargin, endMargin := initialWindowMargin, initialWindowMargin
	for {
		window := clock.Interval{Start: facts.Camera.AdmittedAt, End: clock.MaxTime}
		if startMargin < maxWindowMargin {
			window.Start = max(window.Start, interval.Start.Add(-startMargin))
		}
		if endMargin < maxWindowMargin && interval.End < facts.Now.Add(-endMargin) {
			window.End = interval.End.Add(endMargin)
		}
		coverage, err := s.reader.ListRuns(ctx, facts.Camera.ID, window)
		if err != nil {
			return gapindex.Log{}, err
		}
		log := gapindex.Log{Window: window, Runs: coverage.Runs, AcknowledgedUntil: coverage.AcknowledgedUntil}
		log.Unreadable = convertSlice(coverage.Missing, func(missing videolog.MissingRange) gapindex.Gap {
			return gapindex.Gap{Interval: missing.Interval, Cause: missing.Cause}
		})
		log.Unreadable = gapindex.ApplyLosses(log.Unreadable, facts.Camera.Losses, s.control.GetSettings().ExpiryTime)
		startIsCut, endIsCut := log.FindCutEdges(facts.Camera, interval)
		if !startIsCut && !endIsCut {
			return log, nil
		}
		if startIsCut {
			startMargin *= windowMarginFactor
		}
		if endIsCut {
			endMargin *= windowMarginFactor
		}
	}
}

func convertGap(cameraID string, gap gapindex.Gap) api.Gap {
	converted := api.Gap{Camera: cameraID, Start: gap.Start.Std(), Cause: string(gap.Cause), Message: gap.Message}
	if !gap.IsOpen() {
		converted.End = api.ConvertOptionalTime(gap.End)
	}
	return converted
}

func convertInterval(interval clock.Interval) api.Interval {
	return api.Interval{Start: interval.Start.Std(), End: interval.End.Std()}
}
