package apiclient

import (
	"context"
	"crypto/rand"
	"net/http"
	"time"

	"github.com/faircam/faircam/internal/api"
)

// ListAlerts returns the alerts captured in [start, end), oldest first, of one camera or of every
// camera when camera is empty.
func (c *Client) ListAlerts(ctx context.Context, camera string, start, end time.Time) ([]api.Alert, error) {
	query := BuildRangeQuery(start, end)
	query.Set("camera", camera)
	return ListAll[api.Alert](ctx, c, "/alerts", query)
}

// AcknowledgeAlert tells the other operators that the caller is handling an alert.
func (c *Client) AcknowledgeAlert(ctx context.Context, id, note string) (api.Alert, error) {
	return c.updateAlert(ctx, id, "acknowledge", api.AlertNote{Note: note})
}

// ReopenAlert makes an acknowledged or resolved alert open again.
func (c *Client) ReopenAlert(ctx context.Context, id, note string) (api.Alert, error) {
	return c.updateAlert(ctx, id, "reopen", api.AlertNote{Note: note})
}

// AnnotateAlert adds a note and leaves the alert's state.
func (c *Client) AnnotateAlert(ctx context.Context, id, note string) (api.Alert, error) {
	return c.updateAlert(ctx, id, "annotate", api.AlertNote{Note: note})
}

// updateAlert sends an idempotency key, so that a retry on another gateway stores no second update.
func (c *Client) updateAlert(ctx context.Context, id, action string, body api.AlertNote) (api.Alert, error) {
	ctx, body.IdempotencyKey = context.WithValue(ctx, idempotentKey{}, true), rand.Text()
	return Fetch[api.Alert](ctx, c, http.MethodPost, BuildPath("alerts", id, action), nil, body)
}

// ResolveFalseAlarm closes an alert for which nothing had entered the zone.
func (c *Client) ResolveFalseAlarm(ctx context.Context, id, note string) (api.Alert, error) {
	return c.updateAlert(ctx, id, "resolve", api.AlertNote{Note: note, FalseAlarm: true})
}

// ResolveAlert closes an alert.
func (c *Client) ResolveAlert(ctx context.Context, id, note string) (api.Alert, error) {
	return c.updateAlert(ctx, id, "resolve", api.AlertNote{Note: note})
}
