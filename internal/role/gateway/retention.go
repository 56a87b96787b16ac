package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

func (s *clusterService) addRetentionRoutes(routes *router) {
	addRoute(routes, route{
		id: "get_retention", method: http.MethodGet, path: "/retention", role: auth.RoleViewer,
		readsView: true,
		summary:   "Get the retention, the expiry time and what waits for a confirmation",
	}, func(call *request, _ *noInput) (*jsonReply[api.Retention], error) { return s.replyWithRetention(call) })
	addRoute(routes, route{
		id: "set_retention", method: http.MethodPut, path: "/retention", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Change the retention; one that can delete stored video sooner gets 409 unless it is confirmed",
	}, s.setRetention)
	addRoute(routes, route{
		id: "confirm_clock", method: http.MethodPost, path: "/clock/confirm", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Take a pending clock step, and let it and any downtime count toward the age of video",
	}, s.confirmClock)
	addRoute(routes, route{
		id: "list_losses", method: http.MethodGet, path: "/losses", role: auth.RoleViewer,
		readsView: true,
		summary:   "List video that was lost while held or unexpired, ordered by camera and start",
	}, s.listLosses)
	addRoute(routes, route{
		id: "acknowledge_losses", method: http.MethodPost, path: "/losses/acknowledge", role: auth.RoleAdmin,
		needsAllSites: true, summary: "End the problem video_lost; the losses stay listed",
	}, s.acknowledgeLosses)
}

func (s *clusterService) fetchRetention(ctx context.Context) (api.Retention, error) {
	status, err := s.control.GetStatus(ctx)
	result := api.Retention{
		RetentionSeconds: status.Settings.Retention.Seconds(), Frozen: status.Retention.IsFrozen,
		ShortageBytes: status.Retention.ShortageBytes, ExpiryTime: api.ConvertOptionalTime(status.Settings.ExpiryTime),
		Clock: api.Clock{
			Time: status.Time.Std(), PendingStepSeconds: status.Retention.PendingClockStep.Seconds(),
			UnconfirmedSeconds: status.Retention.UnconfirmedTime.Seconds(), ExpiringBytes: status.Retention.ClockStepBytes,
		},
	}
	if requested := status.Retention.Requested; requested != nil {
		result.RequestedSeconds = new(requested.Seconds())
	}
	return result, err
}

func (s *clusterService) replyWithRetention(call *request) (*jsonReply[api.Retention], error) {
	retention, err := s.fetchRetention(call)
	if err != nil {
		return nil, err
	}
	return replyWith(retention)
}

func (s *clusterService) setRetention(call *request, input *struct{ Body api.RetentionRequest }) (*jsonReply[api.Retention],
	error) {
	var retention cluster.Retention
	if retention.UnmarshalText([]byte(input.Body.Retention)) != nil {
		return nil, newFieldProblem("body.retention", input.Body.Retention, fmt.Sprintf(
			"use 1s to %s with a unit, such as 14d or 36h, or 0 to keep whatever the disks hold", cluster.MaxRetention))
	}
	call.auditDetail = fmt.Sprintf("retention %s, previously %s, confirm=%t", retention,
		cluster.Retention(s.control.GetSettings().Retention), input.Body.Confirm)
	if err := s.control.SetRetention(call, time.Duration(retention), input.Body.Confirm); err != nil {
		return nil, err
	}
	s.monitor.Refresh(call)
	return s.replyWithRetention(call)
}

func (s *clusterService) confirmClock(call *request, input *struct{ Body api.ClockConfirmation }) (*jsonReply[api.Retention],
	error) {
	before, err := s.fetchRetention(call)
	if err != nil {
		return nil, err
	}
	call.auditDetail = fmt.Sprintf("time %s, step %.0f s, downtime %.0f s, expiring %d bytes",
		input.Body.Time.Format(time.RFC3339), before.Clock.PendingStepSeconds, before.Clock.UnconfirmedSeconds,
		before.Clock.ExpiringBytes)
	if err := s.control.ConfirmClock(call, convertTime(input.Body.Time)); err != nil {
		return nil, err
	}
	s.monitor.Refresh(call)
	return s.replyWithRetention(call)
}

type listLossesInput struct {
	CameraFilter
	PageQuery
	PartialQuery
}

func (s *clusterService) listLosses(call *request, input *listLossesInput) (*jsonReply[api.Page[api.Loss]], error) {
	cameraIDs, err := s.authorizer.findFilterCameras(call)
	if err != nil {
		return nil, err
	}
	losses := []api.Loss{}
	for _, camera := range s.directory.selectCameras(call, func(camera *cluster.Camera) bool {
		return len(camera.Losses) > 0 && (len(cameraIDs) == 0 || slices.Contains(cameraIDs, camera.ID))
	}) {
		for _, loss := range camera.Losses {
			losses = append(losses, api.Loss{
				Camera: camera.ID, Interval: convertInterval(loss.Interval), Cause: string(loss.Cause),
				DetectedAt: loss.DetectedAt.Std(), AcknowledgedAt: api.ConvertOptionalTime(loss.AcknowledgedAt),
				Holds: convertSlice(listCameraHolds(call, camera, loss.Interval), func(hold api.Hold) string { return hold.ID }),
			})
		}
	}
	page, err := selectPage(call, input.PageQuery, losses, getLossSortKey)
	if err != nil {
		return nil, err
	}
	return cellList[api.Loss]{
		PageQuery: input.PageQuery, PartialQuery: input.PartialQuery, getKey: getLossSortKey,
		adopt: func(loss *api.Loss, _ string) string { return loss.Camera },
	}.addCells(s.proxy, call, page)
}

func getLossSortKey(loss api.Loss) string {
	return fmt.Sprintf("%s %019d", loss.Camera, loss.Start.UnixNano())
}

func (s *clusterService) acknowledgeLosses(call *request, input *struct{ Body api.LossAcknowledgement }) (*noContent, error) {
	detectedUntil := s.env.Clock.Now()
	if input.Body.DetectedUntil != nil {
		detectedUntil = convertTime(*input.Body.DetectedUntil)
	}
	call.auditDetail = fmt.Sprintf("losses detected until %s: %s", detectedUntil, input.Body.Note)
	if err := s.control.AcknowledgeLosses(call, detectedUntil); err != nil {
		return nil, err
	}
	var failures []error
	for _, problem := range s.proxy.hub.ListProblems() { // The hub lists its cells' losses too.
		if problem.Kind == "video_lost" {
			cellCall := *call
			cellCall.cell = problem.Cell
			_, _, err := repeatInCell[noContent](s.proxy, &cellCall, input.Body)
			failures = append(failures, err, s.proxy.hub.RefreshCameras(call, problem.Cell))
		}
	}
	s.monitor.Refresh(call)
	return nil, cmp.Or(failures...)
}
