package apiclient

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/faircam/faircam/internal/api"
)

// GetStatus returns the nodes, the control leader and the cluster's totals.
func (c *Client) GetStatus(ctx context.Context) (api.Status, error) {
	return Fetch[api.Status](ctx, c, http.MethodGet, "/status", nil, nil)
}

// GetCoverage returns the cameras that are not recorded or not analyzed, by site and cause.
func (c *Client) GetCoverage(ctx context.Context) (api.Coverage, error) {
	return Fetch[api.Coverage](ctx, c, http.MethodGet, "/coverage", nil, nil)
}

// DrainNode starts to move a node's work away and returns at once. The node is drained when its
// CameraCount in GetStatus is zero.
func (c *Client) DrainNode(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodPost, BuildPath("nodes", name, "drain"), nil, nil, nil)
}

// UndrainNode lets a drained node take work again.
func (c *Client) UndrainNode(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodPost, BuildPath("nodes", name, "undrain"), nil, nil, nil)
}

// DecommissionNode starts to copy a node's data to other nodes, after which the node is removed.
func (c *Client) DecommissionNode(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodPost, BuildPath("nodes", name, "decommission"), nil, nil, nil)
}

// ForceDecommissionNode is DecommissionNode even if the other nodes lack the capacity for the admitted cameras, or need it as their witness.
func (c *Client) ForceDecommissionNode(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodPost, BuildPath("nodes", name, "decommission"), url.Values{"force": {"true"}}, nil, nil)
}

// RevokeNode invalidates every certificate issued so far for a node, and every join token. A name that has
// never registered needs allowUnregistered.
func (c *Client) RevokeNode(ctx context.Context, name string, allowUnregistered bool) error {
	query := url.Values{"unregistered": {strconv.FormatBool(allowUnregistered)}}
	return c.Call(ctx, http.MethodPost, BuildPath("nodes", name, "revoke"), query, nil, nil)
}

// RevokeJoinTokens invalidates every join token issued so far.
func (c *Client) RevokeJoinTokens(ctx context.Context) error {
	return c.Call(ctx, http.MethodDelete, "/join-tokens", nil, nil, nil)
}
