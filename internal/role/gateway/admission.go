package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/cameraspec"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
)

const (
	maxBatchBodyBytes = 32 << 20
	batchTimeout      = 55 * time.Second
)

func (s *cameraService) addAdmissionRoutes(routes *router) {
	addRoute(routes, route{
		id: "put_camera", method: http.MethodPut, path: "/cameras/{id}", role: auth.RoleAdmin, createsCamera: true,
		timeout: probeTimeout,
		summary: "Admit or update a camera; a refusal is 503 with Retry-After and the exhausted resource",
	}, s.putCamera)
	addRoute(routes, route{
		id: "put_cameras", method: http.MethodPut, path: "/cameras", role: auth.RoleAdmin,
		maxBodyBytes: maxBatchBodyBytes, timeout: batchTimeout, validatesBody: true,
		summary: "Admit or update many cameras, each with its own result",
	}, s.putCameras)
	addRoute(routes, route{
		id: "remove_camera", method: http.MethodDelete, path: "/cameras/{id}", role: auth.RoleAdmin,
		summary: "Stop recording a camera; its video stays readable until it expires",
	}, s.removeCamera)
}

type removeCameraInput struct {
	CameraPath
	Preconditions
}

func (s *cameraService) removeCamera(call *request, input *removeCameraInput) (*noContent, error) {
	expected, err := s.checkCameraPreconditions(call, input.Preconditions)
	if err != nil {
		return nil, err
	}
	return nil, s.control.RemoveCamera(call, call.camera.ID, expected)
}

// checkCameraPreconditions returns the declaration that the control leader must still find, or nil for any.
func (s *cameraService) checkCameraPreconditions(call *request, preconditions Preconditions) (*controlclient.CameraDeclaration,
	error) {
	if !preconditions.isConditional() {
		return nil, nil
	}
	if err := s.control.SyncView(call); err != nil {
		return nil, err
	}
	stored, _ := s.control.GetCamera(call.camera.ID)
	return new(controlclient.GetDeclaration(&stored)),
		preconditions.checkETag(fmt.Sprintf("camera %q", call.camera.ID), s.computeCameraETag(&stored))
}

type putCameraInput struct {
	CameraPath
	Preconditions
	Body api.Camera
}

func (s *cameraService) putCamera(call *request, input *putCameraInput) (*taggedReply[api.Camera], error) {
	items := []api.CameraInput{{ID: input.ID, CameraSpec: input.Body.CameraSpec}}
	names, err := s.prepareCameraChecks(call, items, input.isConditional())
	if err != nil {
		return nil, err
	}
	put, err := s.prepareCameraPut(call, items[0], input.Preconditions, names)
	if err != nil {
		return nil, err
	}
	warnings, err := s.readStreams(call, &put.Spec)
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
	live := monitor.NewUnreportedCamera(&call.camera)
	if !results[0].Created {
		live = s.cameras.GetStatus(call, &call.camera)
	}
	camera := s.convertCamera(live)
	camera.Warnings = slices.Concat(camera.Warnings, warnings)
	return replyWithCamera(camera)
}

type putCamerasInput struct {
	DryRun bool `query:"dry_run" doc:"Validate and check admission, and change nothing."`
	Atomic bool `query:"atomic" doc:"Change nothing if an item fails, and set not_applied in every result."`
	Body   cameraBatchBody
}

func (s *cameraService) putCameras(call *request, input *putCamerasInput) (*jsonReply[api.Page[api.CameraResult]], error) {
	items, err := s.decodeCameras(input.Body.Items)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(items, func(item api.CameraInput) bool { return s.proxy.hub.FindCell(item.ID) != "" }) {
		return s.putCamerasOfCells(call, input, items)
	}
	return s.putOwnCameras(call, input, items)
}

func (s *cameraService) putOwnCameras(call *request, input *putCamerasInput,
	items []api.CameraInput) (*jsonReply[api.Page[api.CameraResult]], error) {
	names, err := s.prepareCameraChecks(call, items,
		slices.ContainsFunc(items, func(item api.CameraInput) bool { return item.IfMatch != "" }))
	if err != nil {
		return nil, err
	}
	results := make([]api.CameraResult, len(items))
	firstIndexes := make(map[string]int, len(results))
	puts := make([]controlclient.CameraPut, 0, len(results))
	for index, item := range items {
		results[index] = api.CameraResult{ID: item.ID, Outcome: api.OutcomeFailed}
		if firstIndex, isDuplicate := firstIndexes[item.ID]; isDuplicate {
			results[index].Problem = newFieldProblem("id", item.ID,
				fmt.Sprintf("the item at index %d has the same ID: give each camera its own ID", firstIndex))
			continue
		}
		firstIndexes[item.ID] = index
		if put, err := s.prepareCameraPut(call, item, Preconditions{IfMatch: item.IfMatch}, names); err != nil {
			results[index].Problem = convertError(err)
		} else {
			puts = append(puts, put)
		}
	}
	puts, warnings := s.readStreamsOfBatch(call, puts, func(id string, err error) { results[firstIndexes[id]].Problem = convertError(err) })
	changes := convertSlice(puts, func(put controlclient.CameraPut) string {
		stored, _ := s.control.GetCamera(put.ID)
		return cameraspec.DescribeChange(stored.Spec, put.Spec)
	})
	var putResults []controlclient.PutResult
	isDryRun := input.DryRun || input.Atomic && len(puts) < len(items)
	if input.Atomic && !isDryRun {
		putResults, err = s.control.PutCamerasAtomically(call, puts)
		isDryRun = len(putResults) > 0 && putResults[0].IsNotApplied
	} else {
		putResults, err = s.control.PutCameras(call, puts, isDryRun)
	}
	for index, putResult := range putResults {
		result := convertPutResult(puts[index].ID, putResult)
		_, isRead := warnings[result.ID]
		if mainURL := puts[index].Spec.MainURL; isRead && cameraspec.RedactURL(mainURL) == mainURL {
			result.MainURL = mainURL
		}
		results[firstIndexes[puts[index].ID]] = result
		if !isDryRun && putResult.Err == nil && (putResult.Created || putResult.Changed) {
			cameraCall := *call
			cameraCall.camera = cluster.Camera{ID: puts[index].ID, Spec: puts[index].Spec}
			cameraCall.auditDetail = changes[index]
			s.auditor.recordPart(call, &cameraCall, http.StatusOK)
		}
	}
	for index := range results {
		results[index].NotApplied, results[index].Warnings = isDryRun && !input.DryRun, warnings[results[index].ID]
	}
	call.auditDetail = summarizeBatch(results, isDryRun)
	if err != nil {
		return nil, fmt.Errorf("%d of %d cameras were processed; send the same batch again: %w", len(putResults), len(puts),
			err)
	}
	return replyWith(api.Page[api.CameraResult]{Items: results})
}

// prepareCameraChecks brings the view up to date for a conditional request, and for an admin of some sites, who must
// not overwrite another site's camera that a stale view does not show.
func (s *cameraService) prepareCameraChecks(call *request, items []api.CameraInput, isConditional bool) (*cameraNames, error) {
	if isConditional || !call.principal.HasAllSites() {
		if err := s.control.SyncView(call); err != nil {
			return nil, err
		}
	}
	names := &cameraNames{cameras: s.cameras.List(), requestedSites: make(map[string]string, len(items))}
	names.hasModel, names.classCount = s.control.HasModel(), s.control.GetClassCount()
	for _, item := range items {
		names.requestedSites[item.ID] = strings.TrimSpace(item.Site)
	}
	return names, nil
}

func (s *cameraService) prepareCameraPut(call *request, input api.CameraInput, preconditions Preconditions,
	names *cameraNames) (controlclient.CameraPut, error) {
	if err := s.directory.checkCameraID(input.ID); err != nil {
		return controlclient.CameraPut{}, err
	}
	stored, exists := s.control.GetCamera(input.ID)
	if exists && !call.principal.HasSite(stored.Spec.Site) {
		return controlclient.CameraPut{}, newSiteProblem(call.principal, input.ID)
	}
	if err := preconditions.checkETag(fmt.Sprintf("camera %q", input.ID), s.computeCameraETag(&stored)); err != nil {
		return controlclient.CameraPut{}, err
	}
	if strings.TrimSpace(input.Detector) == "" {
		input.Detector = string(cameraspec.ChooseDefaultDetector(stored.Spec.Detector, names.hasModel))
	}
	spec, fieldErrors := cameraspec.Parse(input, stored.Spec)
	fieldErrors = append(fieldErrors, cameraspec.CheckClasses(spec, stored.Spec, names.classCount)...)
	if len(fieldErrors) > 0 {
		return controlclient.CameraPut{}, newFieldsProblem(http.StatusUnprocessableEntity, fieldErrors)
	}
	if !call.principal.HasSite(spec.Site) {
		return controlclient.CameraPut{}, newFieldsProblem(http.StatusForbidden, []api.FieldError{{
			Location: "body.site", Value: spec.Site,
			Message: fmt.Sprintf("use one of the sites of %s, which are %q", call.principal.Name, call.principal.Sites),
		}})
	}
	if err := s.control.CheckSpecFormat(&spec); err != nil {
		return controlclient.CameraPut{}, err
	}
	if err := s.checkSiteTimeZone(call, &spec); err != nil {
		return controlclient.CameraPut{}, err
	}
	if err := names.checkCamera(input.ID, spec.Site, &stored); err != nil {
		return controlclient.CameraPut{}, err
	}
	keepsPassword := input.Password == nil && spec.Password != "" && spec.Password == stored.Spec.Password
	put := controlclient.CameraPut{
		ID: input.ID, Spec: spec, KeepPassword: keepsPassword, KeepRetention: input.Retention == nil, IsConfirmed: input.Confirm,
	}
	if preconditions.isConditional() {
		put.Expected = new(controlclient.GetDeclaration(&stored))
	}
	return put, nil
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
