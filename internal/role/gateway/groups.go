package gateway

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

func (s *accountService) addGroupRoutes(routes *router) {
	addRoute(routes, route{
		id: "list_groups", method: http.MethodGet, path: "/groups", role: auth.RoleAdmin, needsAllSites: true, readsView: true,
		summary: "List the identity provider's groups that have access, ordered by name",
	}, s.listGroups)
	addRoute(routes, route{
		id: "put_group", method: http.MethodPut, path: "/groups/{name}", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Give a group of the identity provider a role on some sites",
	}, s.putGroup)
	addRoute(routes, route{
		id: "delete_group", method: http.MethodDelete, path: "/groups/{name}", role: auth.RoleAdmin, needsAllSites: true,
		summary: "End the access of a group, also in its members' sessions",
	}, s.deleteGroup)
}

// GroupPath names a group.
type GroupPath struct {
	Name string `path:"name" maxLength:"200" doc:"The group exactly as the provider's claim has it."`
}

func convertGroup(group auth.Group) api.Group {
	return api.Group{Name: group.Name, Role: string(group.Role), Sites: formatSites(group.Grant)}
}

func (s *accountService) listGroups(call *request, input *PageQuery) (*jsonReply[api.Page[api.Group]], error) {
	if err := s.lists.reserveListItems(call, auth.MaxGroupCount); err != nil {
		return nil, err
	}
	page, err := selectPage(call, *input, s.auth.ListGroups(), func(group auth.Group) string { return group.Name })
	if err != nil {
		return nil, err
	}
	return replyWithPage(page, convertGroup)
}

type putGroupInput struct {
	GroupPath
	Body api.GroupSpec
}

func (s *accountService) putGroup(call *request, input *putGroupInput) (*jsonReply[api.Group], error) {
	if strings.TrimSpace(input.Name) != input.Name {
		return nil, newFieldProblem("path.name", input.Name, "remove the space at its start or end")
	}
	grant, err := s.parseGrant(input.Body.Role, input.Body.Sites)
	if err != nil {
		return nil, err
	}
	call.auditDetail = fmt.Sprintf("group %s: %s", input.Name, describeGrant(grant))
	if err := s.control.SyncView(call); err != nil {
		return nil, err
	} else if err := s.control.RequireClusterVersion(cluster.FormatVersion3, "single sign-on"); err != nil {
		return nil, err
	}
	group := auth.Group{Name: input.Name, Grant: grant}
	if err := confirmRevocation(call, s.control, s.auth.PutGroup(call, group)); err != nil {
		return nil, err
	}
	return replyWith(convertGroup(group))
}

func (s *accountService) deleteGroup(call *request, input *GroupPath) (*noContent, error) {
	call.auditDetail = "group " + input.Name
	if err := s.control.SyncView(call); err != nil {
		return nil, err
	}
	return nil, confirmRevocation(call, s.control, s.auth.DeleteGroup(call, input.Name))
}
