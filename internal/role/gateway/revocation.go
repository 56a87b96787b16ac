package gateway

import (
	"net/http"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

type revokeNodeInput struct {
	Name         string `path:"name" maxLength:"256" doc:"Node name."`
	Unregistered bool   `query:"unregistered" doc:"Accept the name of a node that has never registered."`
}

func (s *clusterService) addRevocationRoutes(routes *router) {
	addRoute(routes, route{
		id: "revoke_node", method: http.MethodPost, path: "/nodes/{name}/revoke", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Invalidate every certificate issued so far for a node, and every join token",
	}, s.revokeNode)
	addRoute(routes, route{
		id: "revoke_join_tokens", method: http.MethodDelete, path: "/join-tokens", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Invalidate every join token issued so far",
	}, func(call *request, _ *noInput) (*noContent, error) {
		return nil, confirmRevocation(call, s.control, s.control.RevokeJoinTokens(call))
	})
}

// confirmRevocation takes the result of a change that may have ended some access. If that is nil, it waits until the
// change would survive the loss of all control nodes.
func confirmRevocation(call *request, control *controlclient.Client, changeError error) error {
	if changeError != nil {
		return changeError
	}
	if err := control.WaitForAccessCopies(call); err != nil {
		problem := convertError(err)
		problem.Resource = "record_nodes" // The console shows the detail only of a 503 that has a Resource.
		return problem
	}
	return nil
}

func (s *clusterService) revokeNode(call *request, input *revokeNodeInput) (*noContent, error) {
	if err := s.control.SyncView(call); err != nil {
		return nil, err
	}
	switch node, isRegistered := s.control.GetNode(input.Name); {
	case !isRegistered && !input.Unregistered:
		return nil, newProblem(http.StatusNotFound,
			"node %q does not exist: use a name from GET /status, or add unregistered=true", input.Name)
	case input.Name == s.env.Config.Name:
		return nil, newProblem(http.StatusConflict,
			"node %q is the gateway that received this request: send it to another gateway", input.Name)
	// An etcd member could be elected as a leader to which no node connects.
	case node.Role == cluster.RoleControl && node.State != cluster.NodeRemoved &&
		node.State != cluster.NodeDecommissioning:
		return nil, newProblem(http.StatusConflict, "control node %q is %s: run `faircam decommission %[1]s` first",
			node.Name, node.State)
	}
	return nil, confirmRevocation(call, s.control, s.control.RevokeNode(call, input.Name))
}
