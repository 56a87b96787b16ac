package gateway

import (
	"context"
	"net/http"

	"github.com/faircam/faircam/internal/role/gateway/auth"
)

type nodeInput struct {
	Name string `path:"name" maxLength:"256" doc:"Node name."`
}

type decommissionInput struct {
	Name    string `path:"name" maxLength:"256" doc:"Node name."`
	Force   bool   `query:"force" doc:"Proceed although the other nodes lack the capacity for the admitted cameras, or need this witness."`
	IfAlive bool   `query:"if_alive" doc:"Answer 409 instead of declaring a node dead that is down."`
}

func (s *clusterService) decommissionNode(call *request, input *decommissionInput) (*noContent, error) {
	decommission := s.control.Decommission
	if input.IfAlive {
		decommission = func(ctx context.Context, name string) error {
			return s.control.DecommissionIfAlive(ctx, name, input.Force)
		}
	} else if input.Force {
		decommission = s.control.ForceDecommission
	}
	if err := decommission(call, input.Name); err != nil {
		return nil, err
	}
	s.monitor.Refresh(call)
	return nil, nil
}

func (s *clusterService) addNodeRoutes(routes *router) {
	addRoute(routes, route{
		id: "decommission_node", method: http.MethodPost, path: "/nodes/{name}/decommission",
		role: auth.RoleAdmin, needsAllSites: true,
		summary: "Drain a node for good and copy its data away; it is done when the node's state is removed",
	}, s.decommissionNode)
	for _, action := range []struct {
		name, summary string
		apply         func(ctx context.Context, nodeName string) error
	}{
		{
			"drain", "Move a node's work away without losing a frame; it is done when the node's camera_count is 0",
			s.control.Drain,
		},
		{"undrain", "Let a drained or decommissioning node take work again", s.control.Undrain},
	} {
		addRoute(routes, route{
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
