package gateway

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/viewcheck"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/cameraspec"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
)

const (
	listCamerasID = "list_cameras"
	logEndTimeout = 500 * time.Millisecond
)

// cameraService serves the declarations of cameras, zones and sites.
type cameraService struct {
	env        *node.Env
	control    *controlclient.Client
	reader     limitedReader
	cameras    *monitor.Cameras
	auth       *auth.Service
	authorizer *authorizer
	auditor    *auditor
	viewCheck  *viewcheck.Checker
	directory  *cameraDirectory
	lists      *listLimiter
	proxy      *cellProxy
	// schemas validates the items of a batch.
	schemas huma.Registry
}

func (s *cameraService) addRoutes(routes *router) {
	s.addCameraRoutes(routes)
	s.addAdmissionRoutes(routes)
	s.addImportRoutes(routes)
	s.addProbeRoutes(routes)
	s.addDiscoveryRoutes(routes)
	s.addZoneRoutes(routes)
	s.addSiteRoutes(routes)
}

func (s *cameraService) addCameraRoutes(routes *router) {
	addRoute(routes, route{
		id: listCamerasID, method: http.MethodGet, path: "/cameras", role: auth.RoleViewer,
		readsView: true,
		summary:   "List cameras with their live state, ordered by ID",
	}, s.listCameras)
	addRoute(routes, route{
		id: "get_camera", method: http.MethodGet, path: "/cameras/{id}", role: auth.RoleViewer,
		summary: "Get a camera with its live state and its queue at each stage",
	}, s.getCamera)
}

type listCamerasInput struct {
	PageQuery
	PartialQuery
	Site           string `query:"site"`
	WithoutSite    bool   `query:"without_site" doc:"List only the cameras that have no site."`
	Camera         string `query:"camera" doc:"Camera IDs, separated by commas. Unknown ones are omitted."`
	Search         string `query:"search" maxLength:"200" doc:"Words that the site, name or ID must each contain, in any case and without regard to accents."`
	Stages         bool   `query:"stages" doc:"Include each camera's stage statistics."`
	IncludeRemoved bool   `query:"include_removed" doc:"Include removed cameras whose video has not expired. One that has left the caller's sites is removed with cause site_changed."`
}

func (s *cameraService) listCameras(call *request, input *listCamerasInput) (*jsonReply[api.Page[api.Camera]], error) {
	ids, search := call.getQueryList("camera"), cameraspec.ParseSearch(input.Search)
	matches := func(camera *cluster.Camera) bool {
		_, hasID := slices.BinarySearch(ids, camera.ID)
		return (camera.RemovedAt == 0 || input.IncludeRemoved) && (input.Site == "" || camera.Spec.Site == input.Site) &&
			(!input.WithoutSite || camera.Spec.Site == "") && (len(ids) == 0 || hasID) &&
			(len(search) == 0 || search.IsMatch(cameraspec.BuildSearchText(camera.ID, camera.Spec.Site, camera.Spec.Name)))
	}
	cameras := s.addFormerCameras(call, s.directory.selectCameras(call, matches), matches)
	page, err := selectPage(call, input.PageQuery, cameras, func(camera *cluster.Camera) string { return camera.ID })
	if err != nil {
		return nil, err
	}
	if err := s.lists.reserveListItems(call, len(page.Items)); err != nil {
		return nil, err
	}
	items := convertSlice(s.cameras.GetStatuses(call, page.Items, input.Stages), s.convertCamera)
	s.markFormerCameras(items)
	return cellList[api.Camera]{
		PageQuery: input.PageQuery, PartialQuery: input.PartialQuery, site: input.Site,
		filter: hub.CameraFilter{Search: search, IsWithoutSite: input.WithoutSite},
		getKey: func(camera api.Camera) string { return camera.ID },
		adopt: func(camera *api.Camera, cellName string) string {
			camera.Cell = cellName
			return camera.ID
		},
	}.addCells(s.proxy, call, api.Page[api.Camera]{Items: items, NextCursor: page.NextCursor})
}

func (s *cameraService) getCamera(call *request, _ *CameraPath) (*taggedReply[api.Camera], error) {
	// Unlike a list, it asks no leader, so that a client can read thousands of cameras in turn.
	if !s.control.IsConnected() && !s.viewCheck.ConfirmWithPeers() && !s.viewCheck.WaitForLeaderAfterOutage() {
		return nil, newOutdatedViewProblem()
	}
	camera := s.convertCamera(s.cameras.GetStatus(call, &call.camera))
	if camera.AcknowledgedUntil == nil && len(call.camera.Epochs) > 0 {
		// The owner is down or has acknowledged nothing yet, so the record nodes know more.
		ctx, cancel := context.WithTimeout(call, logEndTimeout)
		defer cancel()
		if coverage,
			err := s.reader.ListRuns(ctx, camera.ID, clock.Interval{Start: s.env.Clock.Now(), End: clock.MaxTime}); err == nil {
			camera.AcknowledgedUntil = api.ConvertOptionalTime(coverage.AcknowledgedUntil)
		}
	}
	return replyWithCamera(camera)
}

func replyWithCamera(camera api.Camera) (*taggedReply[api.Camera], error) {
	return &taggedReply[api.Camera]{ETag: camera.ETag, Body: camera}, nil
}

// computeCameraETag covers what administrators declare, so a failover or a hold does not change it.
func (s *cameraService) computeCameraETag(camera *cluster.Camera) string {
	if camera.ID == "" {
		return ""
	}
	return s.auth.ComputeETag([]any{camera.ID, controlclient.GetDeclaration(camera)})
}

func (s *cameraService) convertCamera(live monitor.Camera) api.Camera {
	status := live.Status
	if status.IsProvisional {
		status.AcknowledgedUntil = 0
	}
	camera := api.Camera{
		ID: live.ID, Cell: s.directory.cellName, CameraSpec: cameraspec.Format(live.Spec), Owner: live.Owner, Standby: live.Standby,
		LastMove:   api.NewCameraMove(live.LastMove),
		ETag:       s.computeCameraETag(live.Camera),
		AdmittedAt: live.AdmittedAt.Std(), DisarmedZones: listDisarmedZones(live.Camera, s.env.Clock.Now()),
		State: string(status.State), Cause: string(status.Cause), Message: status.Message,
		Warnings: status.Warnings, CredentialsPending: status.HasPendingCredentials,
		StateSince:        api.ConvertOptionalTime(status.Since),
		AcknowledgedUntil: api.ConvertOptionalTime(status.AcknowledgedUntil),
		RecordingLagMS:    api.ConvertToMilliseconds(status.RecordingLag), MeasuredMbps: status.MeasuredMbps,
		AnalysisState: live.GetAnalysisState(), AnalysisMessage: status.Analysis.Message,
		SamplingFPS: status.Analysis.SamplingFPS, NewestAnalyzed: api.ConvertOptionalTime(status.Analysis.NewestAnalyzed),
		FramesAnalyzed: status.Analysis.FramesAnalyzed, FramesSkipped: status.Analysis.FramesSkipped,
		UnscheduledZones: s.cameras.ListUnscheduledZones(&live.Spec, s.env.Clock.Now()),
		BlindCause:       string(status.Analysis.BlindCause),
	}
	for _, stage := range slices.Concat(status.Stages, status.Analysis.Stages) {
		camera.Stages = append(camera.Stages, api.Stage{
			Stage: stage.Stage, QueueDepth: stage.QueueDepth, InFlight: stage.InFlight,
			WaitMS: api.ConvertToMilliseconds(stage.Wait), Skips: stage.Skips,
		})
	}
	return camera
}
