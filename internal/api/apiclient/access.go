package apiclient

import (
	"context"
	"net/http"
	"time"

	"github.com/faircam/faircam/internal/api"
)

// GetSession returns the caller's name, role and sites.
func (c *Client) GetSession(ctx context.Context) (api.Session, error) {
	return Fetch[api.Session](ctx, c, http.MethodGet, "/session", nil, nil)
}

// PutUser creates or updates a user.
func (c *Client) PutUser(ctx context.Context, name string, spec api.UserSpec) (api.User, error) {
	return Fetch[api.User](ctx, c, http.MethodPut, BuildPath("users", name), nil, spec)
}

// ListUsers returns every user, ordered by name.
func (c *Client) ListUsers(ctx context.Context) ([]api.User, error) {
	return ListAll[api.User](ctx, c, "/users", nil)
}

// DeleteUser deletes a user with its tokens and sessions.
func (c *Client) DeleteUser(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, BuildPath("users", name), nil, nil, nil)
}

// CreateToken returns a new token. Its secret cannot be read again.
func (c *Client) CreateToken(ctx context.Context, request api.TokenRequest) (api.Token, error) {
	return Fetch[api.Token](ctx, c, http.MethodPost, "/tokens", nil, request)
}

// ListTokens returns every token, without its secret.
func (c *Client) ListTokens(ctx context.Context) ([]api.Token, error) {
	return ListAll[api.Token](ctx, c, "/tokens", nil)
}

// RevokeToken ends a token's access on every gateway.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	return c.Call(ctx, http.MethodDelete, BuildPath("tokens", id), nil, nil, nil)
}

// ListAuditEntries returns the audit log of [start, end), oldest first.
func (c *Client) ListAuditEntries(ctx context.Context, start, end time.Time) ([]api.AuditEntry, error) {
	return ListAll[api.AuditEntry](ctx, c, "/audit", BuildRangeQuery(start, end))
}
