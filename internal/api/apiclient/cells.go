package apiclient

import (
	"context"
	"net/http"

	"github.com/faircam/faircam/internal/api"
)

// CreateCellToken returns a token with which one hub can enroll this cluster, which must be a cell.
func (c *Client) CreateCellToken(ctx context.Context) (api.CellToken, error) {
	return Fetch[api.CellToken](context.WithValue(ctx, idempotentKey{}, true), c, http.MethodPost, "/cell/token", nil, nil)
}

// AddCell enrolls the named cell at this cluster.
func (c *Client) AddCell(ctx context.Context, name string, enrollment api.CellEnrollment) (api.Cell, error) {
	return Fetch[api.Cell](ctx, c, http.MethodPut, BuildPath("cells", name), nil, enrollment)
}

// ListCells returns the enrolled cells.
func (c *Client) ListCells(ctx context.Context) ([]api.Cell, error) {
	return ListAll[api.Cell](ctx, c, "/cells", nil)
}
