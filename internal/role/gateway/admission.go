package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/cameraspec"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
)

const (
	maxBatchBodyBytes = 32 << 20
	batchTimeout      = 55 * time.Second
)

func (s *server) addAdmissionRoutes() {
	addRoute(s, route{
		id: "put_camera", method: http.MethodPut, path: "/cameras/{id}", role: auth.RoleAdmin, createsCamera: true,
		summary: "Admit or update a camera; a refusal is 503 with Retry-After and the exhausted resource",
	}, s.putCamera)
	addRoute(s, route{
		id: "put_cameras", method: http.MethodPut, path: "/cameras", role: auth.RoleAdmin,
		maxBodyBytes: maxBatchBodyBytes, timeout: batchTimeout,
		summary: "Admit or update many cameras, each with its own result",
	}, s.putCameras)
	addRoute(s, route{
		id: "remove_camera", method: http.MethodDelete, path: "/cameras/{id}", role: auth.RoleAdmin,
		summary: "Stop recording a camera; its video stays readable until it expires",
	}, func(call *request, _ *CameraPath) (*noContent, error) {
		return nil, s.control.RemoveCamera(call, call.camera.ID)
	})
}

type putCameraInput struct {
	CameraPath
	Body api.Camera
}

func (s *server) putCamera(call *request, input *putCameraInput) (*jsonReply[api.Camera], error) {
	if err := s.syncViewForSiteCheck(call); err != nil {
		return nil, err
	}
	put, err := s.prepareCameraPut(call, api.CameraInput{ID: input.ID, CameraSpec: input.Body.CameraSpec})
	if err != nil {
		return nil, err
	}
	call.auditDetail = cameraspec.DescribeChange(call.camera.Spec, put.Spec)
	results, err := s.control.PutCameras(call, []controlclient.CameraPut{put}, false)
	if err != nil {
		return nil, err
	}
	if results[0].Err != nil {
		return nil, results[0].Err
	}
	call.camera = *results[0].Camera
	if results[0].Created {
		return replyWith(s.convertCamera(monitor.NewUnreportedCamera(&call.camera)))
	}
	return replyWith(s.convertCamera(s.cameras.GetStatus(call, &call.camera)))
}

type putCamerasInput struct {
	DryRun bool `query:"dry_run" doc:"Validate and check admission, and change nothing."`
	Body   api.CameraBatch
}

func (s *server) putCameras(call *request, input *putCamerasInput) (*jsonReply[api.Page[api.CameraResult]], error) {
	if err := s.syncViewForSiteCheck(call); err != nil {
		return nil, err
	}
	results := make([]api.CameraResult, len(input.Body.Items))
	firstIndexes := make(map[string]int, len(results))
	puts := make([]controlclient.CameraPut, 0, len(results))
	for index, item := range input.Body.Items {
		results[index] = api.CameraResult{ID: item.ID, Outcome: api.OutcomeFailed}
		if firstIndex, isDuplicate := firstIndexes[item.ID]; isDuplicate {
			results[index].Problem = newFieldProblem("id", item.ID,
				fmt.Sprintf("the item at index %d has the same ID: give each camera its own ID", firstIndex))
			continue
		}
		firstIndexes[item.ID] = index
		if put, err := s.prepareCameraPut(call, item); err != nil {
			results[index].Problem = convertError(err)
		} else {
			puts = append(puts, put)
		}
	}
	putResults, err := s.control.PutCameras(call, puts, input.DryRun)
	for index, putResult := range putResults {
		results[firstIndexes[puts[index].ID]] = convertPutResult(puts[index].ID, putResult)
	}
	call.auditDetail = summarizeBatch(results, input.DryRun)
	if err != nil {
		return nil, fmt.Errorf("%d of %d cameras were processed; send the same batch again: %w", len(putResults), len(puts),
			err)
	}
	return replyWith(api.Page[api.CameraResult]{Items: results})
}

// syncViewForSiteCheck ensures that an admin of some sites cannot overwrite another site's camera
// that a stale view does not show.
func (s *server) syncViewForSiteCheck(call *request) error {
	if call.principal.HasAllSites() {
		return nil
	}
	return s.control.SyncView(call)
}

func (s *server) prepareCameraPut(call *request, input api.CameraInput) (controlclient.CameraPut, error) {
	stored, exists := s.control.GetCamera(input.ID)
	if exists && !call.principal.HasSite(stored.Spec.Site) {
		return controlclient.CameraPut{}, newSiteProblem(call.principal, input.ID)
	}
	spec, fieldErrors := cameraspec.Parse(input, stored.Spec)
	if len(fieldErrors) > 0 {
		return controlclient.CameraPut{}, newFieldsProblem(http.StatusUnprocessableEntity, fieldErrors)
	}
	if !call.principal.HasSite(spec.Site) {
		return controlclient.CameraPut{}, newFieldsProblem(http.StatusForbidden, []api.FieldError{{
			Location: "body.site", Value: spec.Site,
			Message: fmt.Sprintf("use one of the sites of %s, which are %q", call.principal.Name, call.principal.Sites),
		}})
	}
	keepsPassword := input.Password == nil && spec.Password != "" && spec.Password == stored.Spec.Password
	return controlclient.CameraPut{ID: input.ID, Spec: spec, KeepPassword: keepsPassword}, nil
}

func convertPutResult(id string, result controlclient.PutResult) api.CameraResult {
	switch {
	case result.Err != nil:
		return api.CameraResult{ID: id, Outcome: api.OutcomeFailed, Problem: convertError(result.Err)}
	case result.Created:
		return api.CameraResult{ID: id, Outcome: api.OutcomeCreated}
	case result.Changed:
		return api.CameraResult{ID: id, Outcome: api.OutcomeUpdated}
	default:
		return api.CameraResult{ID: id, Outcome: api.OutcomeUnchanged}
	}
}

func summarizeBatch(results []api.CameraResult, isDryRun bool) string {
	if isDryRun {
		return fmt.Sprintf("dry run of %d cameras", len(results))
	}
	ids := map[string][]string{}
	for _, result := range results {
		ids[result.Outcome] = append(ids[result.Outcome], result.ID)
	}
	created, updated := ids[api.OutcomeCreated], ids[api.OutcomeUpdated]
	return fmt.Sprintf("%d updated, %d created, %d failed; updated: [%s]; created: [%s]",
		len(updated), len(created), len(ids[api.OutcomeFailed]), strings.Join(updated, " "), strings.Join(created, " "))
}
