package gateway

import (
	"context"
	"net/http"

	"github.com/faircam/faircam/internal/role/gateway/auth"
)

type nodeInput struct {
	Name string `path:"name" maxLength:"256" doc:"Node name."`
}

func (s *server) addNodeRoutes() {
	for _, action := range []struct {
		name, summary string
		apply         func(ctx context.Context, nodeName string) error
	}{
		{
			"drain", "Move a node's work away without losing a frame; it is done when the node's camera_count is 0",
			s.control.Drain,
		},
		{"undrain", "Let a drained or decommissioning node take work again", s.control.Undrain},
		{
			"decommission", "Drain a node for good and copy its data away; it is done when the node's state is removed",
			s.control.Decommission,
		},
	} {
		addRoute(s, route{
			id: action.name + "_node", method: http.MethodPost, path: "/nodes/{name}/" + action.name,
			role: auth.RoleAdmin, needsAllSites: true, summary: action.summary,
		}, func(call *request, input *nodeInput) (*noContent, error) {
			if err := action.apply(call, input.Name); err != nil {
				return nil, err
			}
			s.monitor.Refresh(call)
			return nil, nil
		})
	}
}
