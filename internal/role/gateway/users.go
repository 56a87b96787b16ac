package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/cameraspec"
)

const minPasswordLength = 8

// userNamePattern has no colon, so a user cannot be mistaken for "token:NAME" in the audit log.
var userNamePattern = regexp.MustCompile(`^[\pL\pN][\pL\pN._@+-]{0,63}$`)

func (s *accountService) addUserRoutes(routes *router) {
	addRoute(routes, route{
		id: "list_users", method: http.MethodGet, path: "/users", role: auth.RoleAdmin, needsAllSites: true,
		readsView: true,
		summary:   "List users, ordered by name",
	}, s.listUsers)
	addRoute(routes, route{
		id: "get_user", method: http.MethodGet, path: "/users/{name}", role: auth.RoleAdmin, needsAllSites: true,
		readsView: true,
		summary:   "Get a user with its ETag",
	}, s.getUser)
	addRoute(routes, route{
		id: "put_user", method: http.MethodPut, path: "/users/{name}", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Create or update a user",
	}, s.putUser)
	addRoute(routes, route{
		id: "delete_user", method: http.MethodDelete, path: "/users/{name}", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Delete a user with its sessions, and the tokens that it has or created",
	}, s.deleteUser)
}

// UserPath names a user.
type UserPath struct {
	Name string `path:"name" maxLength:"128" doc:"User name. Letter case is ignored."`
}

func (s *accountService) listUsers(call *request, input *PageQuery) (*jsonReply[api.Page[api.User]], error) {
	if err := s.lists.reserveListItems(call, auth.MaxUserCount); err != nil {
		return nil, err
	}
	page, err := selectPage(call, *input, s.auth.ListUsers(), func(user auth.User) string { return user.Name })
	if err != nil {
		return nil, err
	}
	return replyWithPage(page, s.convertUser)
}

func (s *accountService) getUser(_ *request, input *UserPath) (*taggedReply[api.User], error) {
	syncError := s.view.syncView()
	user, err := s.auth.GetUser(normalizeUserName(input.Name))
	if err != nil {
		return nil, cmp.Or(syncError, err)
	}
	return s.replyWithUser(user)
}

type putUserInput struct {
	UserPath
	Preconditions
	Body api.UserSpec
}

func (s *accountService) putUser(call *request, input *putUserInput) (*taggedReply[api.User], error) {
	name, password := normalizeUserName(input.Name), input.Body.Password
	if !userNamePattern.MatchString(name) {
		return nil, newFieldProblem("path.name", input.Name,
			"use 1 to 64 letters, digits and . _ @ + -, starting with a letter or digit")
	}
	if password != nil && *password != "" && utf8.RuneCountInString(*password) < minPasswordLength {
		return nil, newFieldProblem("body.password", nil,
			fmt.Sprintf("it is too short: use at least %d characters", minPasswordLength))
	}
	grant, err := s.parseGrant(input.Body.Role, input.Body.Sites)
	if err != nil {
		return nil, err
	}
	call.auditDetail = fmt.Sprintf("user %s: %s", name, describeGrant(grant))
	if password != nil {
		call.auditDetail += ", password changed"
	}
	var user auth.User
	formerSites, err := s.changeUser(call, name, input.Preconditions, func(change auth.UserChange) (err error) {
		user, err = s.auth.PutUser(call, change, grant, password)
		return err
	})
	if err != nil {
		return nil, err
	}
	reply, err := s.replyWithUser(user)
	reply.Body.PendingCells = s.hub.SendUsers(call, slices.Concat(formerSites, user.Sites))
	return reply, err
}

type deleteUserInput struct {
	UserPath
	Preconditions
}

func (s *accountService) deleteUser(call *request, input *deleteUserInput) (*noContent, error) {
	name := normalizeUserName(input.Name)
	call.auditDetail = "user " + name
	formerSites, err := s.changeUser(call, name, input.Preconditions, func(change auth.UserChange) error {
		return s.auth.DeleteUser(call, change)
	})
	if pendingCells := s.hub.SendUsers(call, formerSites); len(pendingCells) > 0 {
		call.writer.Header().Set(api.PendingCellsHeader, strings.Join(pendingCells, ","))
	}
	return nil, err
}

// changeUser calls apply on a current view. After a concurrent write, it evaluates the preconditions again.
func (s *accountService) changeUser(call *request, name string, preconditions Preconditions,
	apply func(auth.UserChange) error) (formerSites []string, _ error) {
	isNew := false
	change := auth.UserChange{Caller: call.principal, Name: name, Check: func(current auth.User) error {
		isNew, formerSites = current.ID == "", current.Sites
		return preconditions.checkETag(fmt.Sprintf("user %q", name), s.computeUserETag(current))
	}}
	for {
		if err := s.control.SyncView(call); err != nil {
			return nil, err
		}
		switch err := apply(change); {
		case errors.Is(err, controlclient.ErrConflict):
		case isNew:
			return nil, err
		default:
			return formerSites, confirmRevocation(call, s.control, err)
		}
	}
}

func (s *accountService) computeUserETag(user auth.User) string {
	if user.ID == "" {
		return ""
	}
	return s.auth.ComputeETag([]any{user.ID, user.PasswordID, user.Role, formatSites(user.Grant)})
}

func (s *accountService) replyWithUser(user auth.User) (*taggedReply[api.User], error) {
	converted := s.convertUser(user)
	return &taggedReply[api.User]{ETag: converted.ETag, Body: converted}, nil
}

func normalizeUserName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// parseGrant refuses an empty site name, because dropping it could leave the list that means all sites.
func (s *accountService) parseGrant(role string, sites []string) (auth.Grant, error) {
	if auth.Role(role) == auth.RolePTZOperator {
		if err := s.control.RequireClusterVersion(cluster.FormatVersion3, "role "+role); err != nil {
			return auth.Grant{}, err
		}
	}
	sites = convertSlice(sites, strings.TrimSpace)
	for index, site := range sites {
		if site == "" || utf8.RuneCountInString(site) > cameraspec.MaxTextLength {
			return auth.Grant{}, newFieldProblem(fmt.Sprintf("body.sites[%d]", index), site,
				fmt.Sprintf("use a site of 1 to %d characters, or omit sites for every site", cameraspec.MaxTextLength))
		}
	}
	if err := s.directory.checkGrantSites(sites); err != nil {
		return auth.Grant{}, err
	}
	slices.Sort(sites)
	return auth.Grant{Role: auth.Role(role), Sites: slices.Compact(sites)}, nil
}

func describeGrant(grant auth.Grant) string {
	if grant.HasAllSites() {
		return fmt.Sprintf("role %s on all sites", grant.Role)
	}
	return fmt.Sprintf("role %s on sites %q", grant.Role, grant.Sites)
}

// formatSites never returns nil, which would be encoded as null.
func formatSites(grant auth.Grant) []string { return append([]string{}, grant.Sites...) }

func (s *accountService) convertUser(user auth.User) api.User {
	var groups []string
	if user.Provider != nil {
		groups = user.Provider.Groups
	}
	return api.User{
		IsSingleSignOn: user.Provider != nil, Groups: groups,
		Name: user.Name, Role: cmp.Or(string(user.Role), "none"), Sites: formatSites(user.Grant), HasPassword: user.PasswordHash != "",
		CreatedAt: user.CreatedAt, ETag: s.computeUserETag(user), ManagedByHub: user.IsManagedByHub,
	}
}
