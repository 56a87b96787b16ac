package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/api/cameracsv"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

func (s *cameraService) addImportRoutes(routes *router) {
	addRoute(routes, route{
		id: "import_cameras", method: http.MethodPost, path: "/camera-imports", role: auth.RoleAdmin, readsView: true,
		maxBodyBytes: maxBatchBodyBytes, timeout: 2 * batchTimeout,
		summary: "Admit or update the cameras of a CSV file; the result has each error with its row and column",
	}, s.importCameras)
}

func (s *cameraService) importCameras(call *request, input *struct{ Body cameracsv.ImportRequest }) (*jsonReply[*cameracsv.ImportResult], error) {
	table, err := cameracsv.Read(bytes.NewReader(input.Body.File), input.Body.Encoding)
	if err != nil {
		return nil, newFieldProblem("body.file", nil, err.Error())
	}
	result, err := table.Import(call, importTarget{s, call}, input.Body.ImportOptions)
	if err != nil {
		return nil, err
	}
	return replyWith(result)
}

// importTarget is a cameracsv.Cluster that calls the handlers of /cameras with the access of call.
type importTarget struct {
	service *cameraService
	call    *request
}

// deriveCall returns a copy of the call whose method and URL are those that a hub repeats in its cells.
func (t importTarget) deriveCall(method string, query url.Values) *request {
	derived := *t.call
	derived.httpRequest = &http.Request{
		Method: method, URL: &url.URL{Path: api.BasePath + "/cameras", RawQuery: query.Encode()}, RemoteAddr: t.call.httpRequest.RemoteAddr,
	}
	return &derived
}

func (t importTarget) ListKnownCameras(context.Context) (api.Page[api.Camera], error) {
	return apiclient.MergeFetchedPages(func(cursor string) (api.Page[api.Camera], error) {
		call := t.deriveCall(http.MethodGet, url.Values{"include_removed": {"true"}, "cursor": {cursor}})
		call.route = &route{id: listCamerasID} // A cursor is valid for one route.
		defer t.service.lists.releaseLists(call)
		reply, err := t.service.listCameras(call, &listCamerasInput{
			PageQuery: PageQuery{Cursor: cursor, Limit: api.MaxPageSize}, PartialQuery: PartialQuery{Partial: true}, IncludeRemoved: true,
		})
		if err != nil {
			return api.Page[api.Camera]{}, err
		}
		return reply.Body, nil
	})
}

func (t importTarget) ValidateCameras(_ context.Context, cameras []api.CameraInput) ([]api.CameraResult, error) {
	return t.putBatch(cameras, &putCamerasInput{DryRun: true})
}

func (t importTarget) PutCameras(_ context.Context, cameras []api.CameraInput) ([]api.CameraResult, error) {
	return t.putBatch(cameras, &putCamerasInput{})
}

func (t importTarget) PutCamerasAtomically(_ context.Context, cameras []api.CameraInput) ([]api.CameraResult, error) {
	return t.putBatch(cameras, &putCamerasInput{Atomic: true})
}

func (t importTarget) putBatch(cameras []api.CameraInput, input *putCamerasInput) ([]api.CameraResult, error) {
	input.Body.Items = convertSlice(cameras, func(camera api.CameraInput) json.RawMessage {
		encoded, _ := json.Marshal(camera) // An item that cannot be encoded is empty, which putCameras refuses.
		return encoded
	})
	call := t.deriveCall(http.MethodPut, url.Values{"dry_run": {fmt.Sprint(input.DryRun)}, "atomic": {fmt.Sprint(input.Atomic)}})
	reply, err := t.service.putCameras(call, input)
	t.call.auditDetail, t.call.hasAuditedParts = call.auditDetail, call.hasAuditedParts
	if err != nil {
		return nil, err
	}
	return reply.Body.Items, nil
}
