package apiclient

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/faircam/faircam/internal/api"
)

// Precondition is the request header that makes a change conditional. A change whose precondition does not hold is a
// problem with status 412.
type Precondition http.Header

// RequireETag holds while the resource has etag.
func RequireETag(etag string) Precondition { return Precondition{"If-Match": {etag}} }

// RequireAbsence holds while the resource does not exist.
func RequireAbsence() Precondition { return Precondition{"If-None-Match": {"*"}} }

// PutCameraIf is PutCamera with a precondition.
func (c *Client) PutCameraIf(ctx context.Context, precondition Precondition, id string,
	spec api.CameraSpec) (api.Camera, error) {
	return putIf[api.Camera](ctx, c, precondition, BuildPath("cameras", id), spec)
}

// PutUserIf is PutUser with a precondition.
func (c *Client) PutUserIf(ctx context.Context, precondition Precondition, name string,
	spec api.UserSpec) (api.User, error) {
	return putIf[api.User](ctx, c, precondition, BuildPath("users", name), spec)
}

func putIf[T any](ctx context.Context, c *Client, precondition Precondition, path string, spec any) (reply T,
	err error) {
	body, err := json.Marshal(spec)
	if err != nil {
		return reply, fmt.Errorf("encode the body of PUT %s: %w", path, err)
	}
	response, err := c.send(ctx, http.MethodPut, path, http.Header(precondition), body)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
		return reply, fmt.Errorf("read the reply of PUT %s: %w", path, err)
	}
	return reply, nil
}
