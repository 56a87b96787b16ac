package apiclient

import (
	"context"
	"net/http"
	"time"

	"github.com/faircam/faircam/internal/api"
)

// GetRetention returns the retention, the expiry time and what waits for a confirmation.
func (c *Client) GetRetention(ctx context.Context) (api.Retention, error) {
	return Fetch[api.Retention](ctx, c, http.MethodGet, "/retention", nil, nil)
}

// SetRetention changes the retention. It fails with 409 if the change needs request.Confirm.
func (c *Client) SetRetention(ctx context.Context, request api.RetentionRequest) (api.Retention, error) {
	return Fetch[api.Retention](ctx, c, http.MethodPut, "/retention", nil, request)
}

// ConfirmClock lets clock steps and downtime count toward the age of video, if the cluster agrees with trueTime.
func (c *Client) ConfirmClock(ctx context.Context, trueTime time.Time) (api.Retention, error) {
	return Fetch[api.Retention](ctx, c, http.MethodPost, "/clock/confirm", nil, api.ClockConfirmation{Time: trueTime})
}

// ListLosses returns all losses, ordered by camera and start.
func (c *Client) ListLosses(ctx context.Context) ([]api.Loss, error) {
	return ListAll[api.Loss](ctx, c, "/losses", nil)
}

// AcknowledgeLosses ends the problem video_lost.
func (c *Client) AcknowledgeLosses(ctx context.Context, request api.LossAcknowledgement) error {
	return c.Call(ctx, http.MethodPost, "/losses/acknowledge", nil, request, nil)
}
