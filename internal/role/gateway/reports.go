package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/availability"
	"github.com/faircam/faircam/internal/role/gateway/escalation"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
)

const (
	reportTimeout           = time.Minute
	maxSummarizedAlertCount = 200_000
)

// reportService serves the reports of availability and of response times.
type reportService struct {
	env         *node.Env
	source      availability.Source
	alerts      *alertService
	eventReader *eventReader
	lists       *listLimiter
	proxy       *cellProxy
}

// buildReports also builds the tasks that store what the reports read.
func (s *server) buildReports() {
	source := availability.Source{ListCameras: s.cameras.List, ReadGaps: s.recordings.readGaps, ListEvents: s.eventReader.listEvents}
	(&reportService{env: s.env, source: source, alerts: s.alerts, eventReader: s.eventReader, lists: s.lists, proxy: s.proxy}).addRoutes(s.router)
	archiver := &availability.Archiver{
		Source: source, GatewayName: s.env.Config.Name, Control: s.control, Logger: s.env.Logger, GetTime: s.env.Clock.Now,
		Store: func(ctx context.Context, event cluster.Event) error { return s.publisher.Store(ctx, event) },
	}
	escalator := &escalation.Escalator{
		Control: s.control, Logger: s.env.Logger, GetTime: s.env.Clock.Now,
		ListEvents: s.eventReader.listAllEvents, JoinUpdates: s.alerts.joinUpdates, Publish: s.publisher.Publish,
	}
	s.backgroundTasks = append(s.backgroundTasks, archiver.Run, escalator.Run)
}

func (s *reportService) addRoutes(routes *router) {
	addRoute(routes, route{
		id: "view_availability", method: http.MethodGet, path: "/reports/availability", role: auth.RoleViewer,
		servesRecordings: true, auditsView: true, timeout: reportTimeout,
		summary: "List each camera's recorded time and its gaps by cause, also after the video has expired",
	}, s.listAvailability)
	addRoute(routes, route{
		id: "view_response_times", method: http.MethodGet, path: "/reports/response-times", role: auth.RoleViewer,
		servesRecordings: true, auditsView: true, summary: "List who first acted on each alert, and how soon",
	}, s.listResponseTimes)
	addRoute(routes, route{
		id: "view_response_summary", method: http.MethodGet, path: "/reports/response-summary", role: auth.RoleViewer,
		servesRecordings: true, auditsView: true, timeout: reportTimeout,
		summary: "Get the response times by site and operator, and the cameras with the most false alarms",
	}, s.summarizeResponses)
}

type availabilityInput struct {
	CameraFilter
	RangeQuery
	PageQuery
	PartialQuery
	Site string `query:"site"`
}

func (s *reportService) listAvailability(call *request, input *availabilityInput) (*jsonReply[api.Page[api.Availability]], error) {
	interval, err := input.parseInterval()
	if err != nil {
		return nil, err
	}
	after, err := decodeCursor[string](call, input.Cursor)
	if err != nil {
		return nil, err
	}
	cameraIDs, err := s.eventReader.authorizer.findFilterCameras(call)
	if err != nil {
		return nil, err
	}
	if err := s.lists.reserveListItems(call, input.Limit); err != nil {
		return nil, err
	}
	interval.End = min(interval.End, s.env.Clock.Now())
	items, hasMore, err := s.source.ReadReport(call, availability.Query{
		Interval: interval, After: *cmp.Or(after, new("")), Limit: input.Limit,
		IsSelected: func(cameraID, site string) bool {
			_, isListed := slices.BinarySearch(cameraIDs, cameraID)
			return call.principal.HasSite(site) && (input.Site == "" || site == input.Site) && (isListed || len(cameraIDs) == 0)
		},
	})
	if err != nil {
		return nil, err
	}
	page := api.Page[api.Availability]{Items: items}
	if hasMore {
		page.NextCursor = encodeCursor(call, availability.GetKey(items[len(items)-1]))
	}
	return cellList[api.Availability]{
		PageQuery: input.PageQuery, PartialQuery: input.PartialQuery, site: input.Site, getKey: availability.GetKey,
		adopt: func(item *api.Availability, cellName string) string {
			item.Cell = cellName
			return item.Camera
		},
	}.addCells(s.proxy, call, page)
}

// readGaps implements availability.Source.
func (x *recordingIndex) readGaps(ctx context.Context, camera *cluster.Camera,
	interval clock.Interval) (gaps []gapindex.Gap, knownUntil clock.Time, err error) {
	for {
		covered, err := x.readCoverage(ctx, camera, interval, api.MaxPageSize)
		if err != nil {
			return nil, 0, err
		}
		if gaps = append(gaps, covered.gaps...); len(gaps) > 0 {
			knownUntil = max(knownUntil, gaps[len(gaps)-1].End)
		}
		if last := len(covered.recorded) - 1; last >= 0 {
			knownUntil = max(knownUntil, covered.recorded[last].End)
		}
		if covered.truncatedAt <= interval.Start {
			return gaps, knownUntil, nil
		}
		interval.Start = covered.truncatedAt
	}
}

func (s *reportService) listResponseTimes(call *request, input *EventQuery) (*jsonReply[api.Page[api.ResponseTime]], error) {
	incompleteCells := s.proxy.hub.ListIncompleteCells(call.principal.Grant)
	query, err := s.eventReader.parseEventQuery(call, cluster.EventAlert, *input)
	if err != nil {
		return nil, err
	}
	alerts, next, err := s.alerts.readMatchingAlerts(call, call, query, func(*api.Alert) bool { return true })
	if err != nil {
		return nil, err
	}
	return replyWith(api.Page[api.ResponseTime]{
		Items: convertSlice(alerts, computeResponseTime), NextCursor: encodeEventCursor(call, next), IncompleteCells: incompleteCells,
	})
}

func computeResponseTime(alert api.Alert) api.ResponseTime {
	return escalation.ComputeResponseTime(&alert, disarmUser)
}

type responseSummaryInput struct {
	CameraFilter
	RangeQuery
	Site string `query:"site"`
}

func (s *reportService) summarizeResponses(call *request, input *responseSummaryInput) (*jsonReply[api.ResponseSummary], error) {
	incompleteCells := s.proxy.hub.ListIncompleteCells(call.principal.Grant)
	query, err := s.eventReader.parseEventQuery(call, cluster.EventAlert, EventQuery{
		RangeQuery: input.RangeQuery, Site: input.Site, PageQuery: PageQuery{Limit: api.MaxPageSize},
	})
	if err != nil {
		return nil, err
	}
	var responses []api.ResponseTime
	for hasMore := true; hasMore; hasMore = query.After != nil {
		if len(responses) >= maxSummarizedAlertCount {
			return nil, newProblem(http.StatusUnprocessableEntity,
				"the interval has more than %d alerts: move start and end closer together, or name a site", maxSummarizedAlertCount)
		}
		var alerts []api.Alert
		alerts, query.After, err = s.alerts.readMatchingAlerts(call, call, query, func(alert *api.Alert) bool { return !escalation.IsDuplicate(alert) })
		if err != nil {
			return nil, err
		}
		responses = append(responses, convertSlice(alerts, computeResponseTime)...)
		s.lists.releaseLists(call)
	}
	summary := escalation.SummarizeResponses(responses)
	summary.IncompleteCells = incompleteCells
	return replyWith(summary)
}
