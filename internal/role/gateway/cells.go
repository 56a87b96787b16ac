package gateway

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation"
	"github.com/faircam/faircam/internal/role/gateway/federation/cell"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
)

// enrollmentContactTimeout is how long the reply to an enrollment waits for the new link.
const enrollmentContactTimeout = 3 * time.Second

// cellService serves the enrollment of cells, at a hub and in a cell.
type cellService struct {
	control *controlclient.Client
	hub     *hub.Service
	// ownCell is nil unless this cluster is a cell.
	ownCell *cell.Service
}

func (s *cellService) addRoutes(routes *router) {
	declare := func(id, method, path, summary string) route {
		return route{id: id, method: method, path: path, summary: summary, role: auth.RoleAdmin, needsAllSites: true}
	}
	addRoute(routes, route{
		id: "list_cells", method: http.MethodGet, path: "/cells", role: auth.RoleViewer, readsView: true,
		summary: "List a hub's cells with the state of their links, in the order of their cameras' IDs",
	}, s.listCells)
	addRoute(routes, declare("put_cell", http.MethodPut, "/cells/{name}", "Enroll a cell at this cluster, which becomes its hub"),
		s.putCell)
	addRoute(routes, declare("remove_cell", http.MethodDelete, "/cells/{name}", "Forget a cell; its alerts stay listed"),
		func(call *request, input *CellPath) (*noContent, error) {
			return nil, s.hub.RemoveCell(call, input.Name)
		})
	addRoute(routes, declare("resync_cell", http.MethodPost, "/cells/{name}/resync", "Copy a cell's events again from a time"),
		s.resyncCell)
	addRoute(routes, declare("allow_cell_site", http.MethodPut, "/cells/{name}/sites/{site}",
		"Let the users of a site sign in at a cell, which gets their password hashes"),
		func(call *request, input *allowSiteInput) (*noContent, error) {
			return nil, s.hub.AllowSite(call, input.Name, input.Site)
		})
	addRoute(routes, declare("create_cell_token", http.MethodPost, "/cell/token",
		"In a cell, create the token with which one hub can enroll it"), s.createToken)
	addRoute(routes, declare("revoke_hub", http.MethodDelete, "/cell/hub", "In a cell, end its hub's access"), s.revokeHub)
}

// CellPath names one cell.
type CellPath struct {
	Name string `path:"name" maxLength:"64" doc:"Cell name."`
}

func (s *cellService) listCells(call *request, input *PageQuery) (*jsonReply[api.Page[api.Cell]], error) {
	page, err := selectPage(call, *input, s.hub.ListCells(call.principal.Grant), func(listed api.Cell) string {
		return listed.Name + "."
	})
	if err != nil {
		return nil, err
	}
	return replyWith(page)
}

type putCellInput struct {
	CellPath
	Body api.CellEnrollment
}

func (s *cellService) putCell(call *request, input *putCellInput) (*jsonReply[api.Cell], error) {
	token, err := federation.ParseToken(input.Body.Token)
	if err != nil {
		return nil, newFieldProblem("body.token", nil, err.Error())
	}
	if name := token.GetCellName(); name != input.Name {
		return nil, newFieldProblem("path.name", input.Name, fmt.Sprintf("the token is that of cell %q: use that name", name))
	}
	call.auditDetail = fmt.Sprintf("gateways %q, replace=%t", token.Addresses, input.Body.Replace)
	if err := s.hub.AddCell(call, token, input.Body.Replace); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(call, enrollmentContactTimeout)
	defer cancel()
	added, err := s.hub.WaitForContact(ctx, input.Name)
	return &jsonReply[api.Cell]{Body: added}, err
}

type allowSiteInput struct {
	CellPath
	Site string `path:"site" maxLength:"200"`
}

type resyncCellInput struct {
	CellPath
	Body api.CellResync
}

func (s *cellService) resyncCell(call *request, input *resyncCellInput) (*noContent, error) {
	since := convertTime(input.Body.Since)
	call.auditDetail = "since " + since.String()
	return nil, s.hub.ResyncCell(call, input.Name, since)
}

func newNoCellProblem() error {
	return newProblem(http.StatusConflict, "this cluster is no cell: call a cluster that `faircam init --cell NAME` has created")
}

func (s *cellService) createToken(call *request, _ *noInput) (*jsonReply[api.CellToken], error) {
	if s.ownCell == nil {
		return nil, newNoCellProblem()
	}
	if err := checkTokenCreator(call.principal); err != nil {
		return nil, err
	}
	token, err := s.ownCell.CreateToken(call)
	return &jsonReply[api.CellToken]{Body: token}, err
}

func (s *cellService) revokeHub(call *request, _ *noInput) (*noContent, error) {
	if s.ownCell == nil {
		return nil, newNoCellProblem()
	}
	return nil, confirmRevocation(call, s.control, s.ownCell.RevokeHub(call))
}
