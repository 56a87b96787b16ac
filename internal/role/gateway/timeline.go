package gateway

import (
	"cmp"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
	"github.com/faircam/faircam/internal/role/gateway/video"
)

// timelineService lists a camera's segments, gaps and timeline.
type timelineService struct {
	env        *node.Env
	control    *controlclient.Client
	reader     limitedReader
	library    *video.Library
	lists      *listLimiter
	directory  *cameraDirectory
	recordings *recordingIndex
	alerts     *alertService
}

func (s *timelineService) addRoutes(routes *router) {
	s.addSegmentRoutes(routes)
	s.addGapRoutes(routes)
	s.addUnreachableVideoRoutes(routes)
}

func (s *timelineService) addGapRoutes(routes *router) {
	addRoute(routes, route{
		id: "list_gaps", method: http.MethodGet, path: "/cameras/{id}/gaps", role: auth.RoleViewer,
		servesRecordings: true,
		summary:          "List the gaps that overlap an interval, with their causes, in order",
	}, s.listGaps)
	addRoute(routes, route{
		id: "get_timeline", method: http.MethodGet, path: "/cameras/{id}/timeline", role: auth.RoleViewer,
		servesRecordings: true,
		summary:          "Get the recorded intervals, gaps, holds and alerts that overlap an interval",
	}, s.getTimeline)
}

func (s *timelineService) listGaps(call *request, input *cameraListInput) (*jsonReply[api.Page[api.Gap]], error) {
	interval, err := input.parseRemainingInterval(call)
	if err != nil {
		return nil, err
	}
	covered, err := s.recordings.readCoverage(call, &call.camera, interval, input.Limit+1)
	if err != nil {
		return nil, err
	}
	page, err := selectPage(call, input.PageQuery, covered.gaps, func(gap gapindex.Gap) clock.Time { return gap.End })
	if err != nil {
		return nil, err
	}
	if page.NextCursor == "" && covered.truncatedAt != 0 {
		page.NextCursor = encodeCursor(call, covered.truncatedAt)
	}
	return replyWithPage(page, func(gap gapindex.Gap) api.Gap { return convertGap(call.camera.ID, gap) })
}

type timelineInput struct {
	CameraPath
	RangeQuery
	AlertLimit    int `query:"alert_limit" default:"1000" minimum:"1" maximum:"10000"`
	RecordedLimit int `query:"recorded_limit" minimum:"1" maximum:"100000" doc:"Most recorded intervals; with more, the reply has next_start. Without it the reply is complete, or 422 above 200,000."`
}

func (s *timelineService) getTimeline(call *request, input *timelineInput) (*jsonReply[api.Timeline], error) {
	interval, err := input.parseRecordedInterval(call)
	if err != nil {
		return nil, err
	}
	result := api.Timeline{Holds: listCameraHolds(call, &call.camera, interval)}
	start := max(interval.Start, call.camera.AdmittedAt)
	result.Interval = convertInterval(clock.Interval{Start: start, End: max(start, min(interval.End, s.env.Clock.Now()))})
	group, ctx := errgroup.WithContext(call)
	group.Go(func() error {
		covered, err := s.recordings.readCoverage(ctx, &call.camera, interval, cmp.Or(input.RecordedLimit, maxUnpagedRunCount))
		if err == nil && input.RecordedLimit == 0 && covered.truncatedAt != 0 {
			return newProblem(http.StatusUnprocessableEntity, "the interval has more than %d recorded intervals: "+
				"move start and end closer together, or set recorded_limit and follow next_start", maxUnpagedRunCount)
		}
		result.Recorded = convertSlice(covered.recorded, convertInterval)
		result.Unverified = convertSlice(covered.unverified, convertInterval)
		result.Gaps = convertSlice(covered.gaps, func(gap gapindex.Gap) api.Gap { return convertGap(call.camera.ID, gap) })
		result.NextStart = api.ConvertOptionalTime(covered.truncatedAt)
		return err
	})
	group.Go(func() error {
		alerts, next, err := s.alerts.readAlerts(ctx, call, eventlog.ListOptions{
			Cameras: []string{call.camera.ID}, Interval: interval, Descending: true, Limit: input.AlertLimit,
		})
		result.Alerts, result.AlertsTruncated = alerts, next != nil
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	s.alerts.markStaleAlerts(result.Alerts)
	return replyWith(result)
}
