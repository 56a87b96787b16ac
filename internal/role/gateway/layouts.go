package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

// maxLayoutCount applies to each user. controlclient.MaxDocumentBytes also limits the total size of a user's layouts.
const maxLayoutCount = 40

func (s *accountService) addLayoutRoutes(routes *router) {
	addRoute(routes, route{
		id: "list_layouts", method: http.MethodGet, path: "/session/layouts", servedBy: servedByHub, role: auth.RoleViewer,
		readsView: true,
		summary:   "List the caller's saved layouts of the video wall",
	}, func(call *request, _ *noInput) (*jsonReply[api.Page[api.Layout]], error) {
		layouts, _ := s.auth.GetLayouts(call.principal)
		return replyWithPage(api.Page[auth.Layout]{Items: layouts},
			func(layout auth.Layout) api.Layout { return api.Layout(layout) })
	})
	addRoute(routes, route{
		id: "put_layout", method: http.MethodPut, path: "/session/layouts", servedBy: servedByHub, role: auth.RoleViewer,
		summary: "Save a layout under its name; one without cameras is deleted",
	}, s.putLayout)
}

type putLayoutInput struct {
	Body api.Layout
}

func (s *accountService) putLayout(call *request, input *putLayoutInput) (*noContent, error) {
	layout := auth.Layout{Name: strings.TrimSpace(input.Body.Name), Cameras: input.Body.Cameras}
	if layout.Name == "" {
		return nil, newFieldProblem("body.name", input.Body.Name, "it is blank: enter a name")
	}
	for _, id := range layout.Cameras {
		if _, err := s.authorizer.findCamera(call, id); err != nil {
			return nil, err
		}
	}
	if err := s.control.SyncView(call); err != nil {
		return nil, err
	}
	layouts, revision := s.auth.GetLayouts(call.principal)
	layouts = slices.DeleteFunc(layouts, func(other auth.Layout) bool { return other.Name == layout.Name })
	if len(layout.Cameras) > 0 {
		layouts = append(layouts, layout)
	}
	if len(layouts) > maxLayoutCount {
		return nil, fmt.Errorf("%w: %s has %d layouts: delete one first", auth.ErrLimitReached, call.principal.Name,
			maxLayoutCount)
	}
	slices.SortFunc(layouts, func(a, b auth.Layout) int { return cmp.Compare(a.Name, b.Name) })
	call.auditDetail = fmt.Sprintf("layout %q with %d cameras", layout.Name, len(layout.Cameras))
	return nil, s.auth.PutLayouts(call, call.principal, layouts, revision)
}
