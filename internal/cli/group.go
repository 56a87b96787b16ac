package cli

import (
	"context"
	"net/http"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

// GroupCommand is `faircam group`.
type GroupCommand struct {
	Set     groupSetCommand    `cmd:"" aliases:"add" help:"Give a group a role, in place of its present access."`
	List    groupListCommand   `cmd:"" help:"List the groups that have access."`
	Remove  groupRemoveCommand `cmd:"" help:"End a group's access, also in its members' sessions."`
	Options `embed:""`
}

type groupSetCommand struct {
	Name     string   `arg:"" help:"The group exactly as the provider's claim has it."`
	Role     string   `required:"" help:"viewer, operator, ptz_operator or admin."`
	Site     []string `xor:"sites" required:"" sep:"none" help:"Limit the group to this site. Repeat it for several."`
	AllSites bool     `xor:"sites" required:"" help:"Give it every site."`
}

// Validate is called by kong.
func (c *groupSetCommand) Validate() error { return checkSites(c.Site) }

func (c *groupSetCommand) Run(ctx context.Context, s *Session) error {
	group, err := apiclient.Fetch[api.Group](ctx, s.Client, http.MethodPut, apiclient.BuildPath("groups", c.Name), nil,
		api.GroupSpec{Role: c.Role, Sites: c.Site})
	if err != nil {
		return err
	}
	return s.printResult(group, "%s has role %s at %s.", group.Name, group.Role, formatSites(group.Sites))
}

type groupListCommand struct{}

func (*groupListCommand) Run(ctx context.Context, s *Session) error {
	groups, err := apiclient.ListAll[api.Group](ctx, s.Client, "/groups", nil)
	if err != nil {
		return err
	}
	return printList(s, groups, "NAME ROLE SITES", func(group api.Group) []any {
		return []any{group.Name, group.Role, formatSites(group.Sites)}
	})
}

type groupRemoveCommand struct {
	Name string `arg:"" help:"Group name."`
}

func (c *groupRemoveCommand) Run(ctx context.Context, s *Session) error {
	if err := s.Call(ctx, http.MethodDelete, apiclient.BuildPath("groups", c.Name), nil, nil, nil); err != nil {
		return err
	}
	return s.printResult(removal{c.Name}, "%s has no access.", c.Name)
}
