package apiclient

import (
	"context"
	"net/http"

	"github.com/faircam/faircam/internal/api"
)

// PutOutputIf creates or replaces an output if precondition holds. The reply has a webhook's secret only if it is new.
func (c *Client) PutOutputIf(ctx context.Context, precondition Precondition, name string,
	spec api.OutputSpec) (api.Output, error) {
	return putIf[api.Output](ctx, c, precondition, BuildPath("outputs", name), spec)
}

// ListOutputs returns every output with the state of its deliveries, ordered by name.
func (c *Client) ListOutputs(ctx context.Context) ([]api.Output, error) {
	return ListAll[api.Output](ctx, c, "/outputs", nil)
}

// DeleteOutput stops an output and drops its undelivered events.
func (c *Client) DeleteOutput(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, BuildPath("outputs", name), nil, nil, nil)
}

// TestOutput sends one message of type test and returns the receiver's failure.
func (c *Client) TestOutput(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodPost, BuildPath("outputs", name, "test"), nil, nil, nil)
}

// ListOutputRefusals returns the events that an output's receiver refused, oldest first.
func (c *Client) ListOutputRefusals(ctx context.Context, name string) ([]api.OutputRefusal, error) {
	return ListAll[api.OutputRefusal](ctx, c, BuildPath("outputs", name, "refusals"), nil)
}

// RetryOutputRefusals sends an output's refused events again, in the background.
func (c *Client) RetryOutputRefusals(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodPost, BuildPath("outputs", name, "refusals", "retry"), nil, nil, nil)
}

// DismissOutputRefusals gives up an output's refused events.
func (c *Client) DismissOutputRefusals(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, BuildPath("outputs", name, "refusals"), nil, nil, nil)
}

// DismissOutputRetries gives up the events that an output has been retrying for over a minute.
func (c *Client) DismissOutputRetries(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, BuildPath("outputs", name, "retries"), nil, nil, nil)
}
