package apiclient

import (
	"context"
	"net/http"
	"net/url"
	"slices"

	"github.com/faircam/faircam/internal/api"
)

// PutCamera admits or updates a camera. A refusal is a problem with status 503 and a Resource.
func (c *Client) PutCamera(ctx context.Context, id string, spec api.CameraSpec) (api.Camera, error) {
	return Fetch[api.Camera](ctx, c, http.MethodPut, BuildPath("cameras", id), nil, spec)
}

// PutCameras admits or updates up to api.MaxBatchSize cameras. Each camera succeeds or fails by
// itself: check the Problem of every result.
func (c *Client) PutCameras(ctx context.Context, cameras []api.CameraInput) ([]api.CameraResult, error) {
	return c.putBatch(markConditional(ctx, cameras), cameras, nil)
}

// PutCamerasAtomically is PutCameras that applies no camera if one fails.
func (c *Client) PutCamerasAtomically(ctx context.Context, cameras []api.CameraInput) ([]api.CameraResult, error) {
	return c.putBatch(markConditional(ctx, cameras), cameras, url.Values{"atomic": {"true"}})
}

func markConditional(ctx context.Context, cameras []api.CameraInput) context.Context {
	if slices.ContainsFunc(cameras, func(camera api.CameraInput) bool { return camera.IfMatch != "" }) {
		return context.WithValue(ctx, conditionalKey{}, true)
	}
	return ctx
}

// ValidateCameras returns what PutCameras would, and changes nothing.
func (c *Client) ValidateCameras(ctx context.Context, cameras []api.CameraInput) ([]api.CameraResult, error) {
	return c.putBatch(ctx, cameras, url.Values{"dry_run": {"true"}})
}

func (c *Client) putBatch(ctx context.Context, cameras []api.CameraInput, query url.Values) ([]api.CameraResult,
	error) {
	page, err := Fetch[api.Page[api.CameraResult]](ctx, c, http.MethodPut, "/cameras", query,
		api.CameraBatch{Items: cameras})
	return page.Items, err
}

// GetCamera returns one camera with its stage statistics.
func (c *Client) GetCamera(ctx context.Context, id string) (api.Camera, error) {
	return Fetch[api.Camera](ctx, c, http.MethodGet, BuildPath("cameras", id), nil, nil)
}

// ListCameras returns every admitted camera, ordered by ID.
func (c *Client) ListCameras(ctx context.Context) ([]api.Camera, error) {
	return ListAll[api.Camera](ctx, c, "/cameras", nil)
}

// ListKnownCameras includes the removed cameras. At a hub, it names the cells that do not answer.
func (c *Client) ListKnownCameras(ctx context.Context) (api.Page[api.Camera], error) {
	return MergePages[api.Camera](ctx, c, "/cameras", url.Values{"include_removed": {"true"}, "partial": {"true"}})
}

// RemoveCamera stops recording a camera. Its video stays readable until it expires.
func (c *Client) RemoveCamera(ctx context.Context, id string) error {
	return c.Call(ctx, http.MethodDelete, BuildPath("cameras", id), nil, nil, nil)
}

// ProbeCamera connects to the streams of an admitted camera from a capture node.
func (c *Client) ProbeCamera(ctx context.Context, id string) ([]api.ProbeResult, error) {
	page, err := Fetch[api.Page[api.ProbeResult]](ctx, c, http.MethodPost, BuildPath("cameras", id, "probe"), nil, nil)
	return page.Items, err
}

// ProbeSpec is ProbeCamera for a camera that is not admitted.
func (c *Client) ProbeSpec(ctx context.Context, spec api.CameraSpec) ([]api.ProbeResult, error) {
	page, err := Fetch[api.Page[api.ProbeResult]](ctx, c, http.MethodPost, "/probe", nil, spec)
	return page.Items, err
}
