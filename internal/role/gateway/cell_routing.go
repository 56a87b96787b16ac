package gateway

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"

	"github.com/faircam/faircam/internal/role/gateway/federation"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
)

// servingCluster says which cluster answers a call to a hub. The zero value is the cell of the camera in the path, and
// otherwise the hub. A call under /cells/NAME/api/v1 goes to that cell, unless its route is servedByHub.
type servingCluster int

const (
	// servedByQueriedCell is the one cell of the cameras in the camera parameter.
	servedByQueriedCell servingCluster = iota + 1
	// servedByHub routes are never forwarded as they are. Their handlers get a cell's camera with request.cell set.
	servedByHub
)

type (
	// addressedCellKey has the NAME of a call under /cells/NAME.
	addressedCellKey struct{}
	// forwardedCallerKey has the federation.Caller of a call that a cell's hub has forwarded.
	forwardedCallerKey struct{}
)

// serveAddressedCall passes a call under /cells/NAME to the hub's own route for the rest of its path. The hub therefore
// authorizes and audits it like any other, and forwards only the routes that it knows.
func (r *router) serveAddressedCall(writer http.ResponseWriter, httpRequest *http.Request) {
	name := httpRequest.PathValue("cell")
	addressed := httpRequest.WithContext(context.WithValue(httpRequest.Context(), addressedCellKey{}, name))
	http.StripPrefix("/cells/"+name, r.mux).ServeHTTP(writer, addressed)
}

// serveForwardedCall serves, in a cell, a call whose caller the hub has authenticated.
func (r *router) serveForwardedCall(writer http.ResponseWriter, httpRequest *http.Request, caller federation.Caller) {
	forwarded := httpRequest.WithContext(context.WithValue(httpRequest.Context(), forwardedCallerKey{}, caller))
	if caller.Address != "" {
		forwarded.RemoteAddr = net.JoinHostPort(caller.Address, "0")
	}
	r.ServeHTTP(writer, forwarded)
}

func (r *request) getAddressedCell() string {
	name, _ := r.httpRequest.Context().Value(addressedCellKey{}).(string)
	return name
}

func (r *request) isServedByCell() bool { return r.cell != "" && r.route.servedBy != servedByHub }

// selectCell sets the call's cell, if it is for one.
func (a *authorizer) selectCell(call *request) (err error) {
	switch addressed := call.getAddressedCell(); {
	case addressed != "" && !a.hub.HasCell(addressed):
		return hub.NewUnknownCellProblem(addressed)
	case addressed != "" && call.route.servedBy != servedByHub:
		call.cell = addressed
	case call.route.servedBy == servedByQueriedCell:
		call.cell, err = a.findCommonCell("query.camera", call.getQueryList("camera"))
	case strings.HasPrefix(call.route.path, cameraPathPrefix):
		call.cell = a.hub.FindCell(call.httpRequest.PathValue("id"))
	}
	return err
}

// findCommonCell returns the cell of all cameraIDs, which is empty for the hub's own cameras.
func (a *authorizer) findCommonCell(location string, cameraIDs []string) (name string, _ error) {
	for index, id := range cameraIDs {
		if cell := a.hub.FindCell(id); index == 0 {
			name = cell
		} else if cell != name {
			return "", newFieldProblem(location, id, fmt.Sprintf(
				"it is not in the cell of %.64q, and each cell signs and keeps its own video: send one request for each cell",
				cameraIDs[0]))
		}
	}
	return name, nil
}
