package gateway

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/cameraspec"
)

const minPasswordLength = 8

// userNamePattern has no colon, so a user cannot be mistaken for "token:NAME" in the audit log.
var userNamePattern = regexp.MustCompile(`^[\pL\pN][\pL\pN._@+-]{0,63}$`)

func (s *server) addUserRoutes() {
	addRoute(s, route{
		id: "list_users", method: http.MethodGet, path: "/users", role: auth.RoleAdmin, needsAllSites: true,
		summary: "List users, ordered by name",
	}, s.listUsers)
	addRoute(s, route{
		id: "put_user", method: http.MethodPut, path: "/users/{name}", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Create or update a user",
	}, s.putUser)
	addRoute(s, route{
		id: "delete_user", method: http.MethodDelete, path: "/users/{name}", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Delete a user with its tokens and sessions",
	}, func(call *request, input *UserPath) (*noContent, error) {
		return nil, s.auth.DeleteUser(call, normalizeUserName(input.Name))
	})
}

// UserPath names a user.
type UserPath struct {
	Name string `path:"name" maxLength:"128" doc:"User name. Letter case is ignored."`
}

func (s *server) listUsers(call *request, input *PageQuery) (*jsonReply[api.Page[api.User]], error) {
	page, err := selectPage(call, *input, s.auth.ListUsers(), func(user auth.User) string { return user.Name })
	if err != nil {
		return nil, err
	}
	return replyWithPage(page, convertUser)
}

type putUserInput struct {
	UserPath
	Body api.UserSpec
}

func (s *server) putUser(call *request, input *putUserInput) (*jsonReply[api.User], error) {
	name, password := normalizeUserName(input.Name), input.Body.Password
	if !userNamePattern.MatchString(name) {
		return nil, newFieldProblem("path.name", input.Name,
			"use 1 to 64 letters, digits and . _ @ + -, starting with a letter or digit")
	}
	if password != nil && *password != "" && utf8.RuneCountInString(*password) < minPasswordLength {
		return nil, newFieldProblem("body.password", nil,
			fmt.Sprintf("it is too short: use at least %d characters", minPasswordLength))
	}
	grant, err := parseGrant(input.Body.Role, input.Body.Sites)
	if err != nil {
		return nil, err
	}
	call.auditDetail = describeGrant(grant)
	if password != nil {
		call.auditDetail += ", password changed"
	}
	if err := s.control.SyncView(call); err != nil {
		return nil, err
	}
	user, err := s.auth.PutUser(call, name, grant, password)
	if err != nil {
		return nil, err
	}
	return replyWith(convertUser(user))
}

func normalizeUserName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// parseGrant refuses an empty site name, because dropping it could leave the list that means all sites.
func parseGrant(role string, sites []string) (auth.Grant, error) {
	sites = convertSlice(sites, strings.TrimSpace)
	for index, site := range sites {
		if site == "" || utf8.RuneCountInString(site) > cameraspec.MaxTextLength {
			return auth.Grant{}, newFieldProblem(fmt.Sprintf("body.sites[%d]", index), site,
				fmt.Sprintf("use a site of 1 to %d characters, or omit sites for every site", cameraspec.MaxTextLength))
		}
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

func convertUser(user auth.User) api.User {
	return api.User{
		Name: user.Name, Role: string(user.Role), Sites: formatSites(user.Grant), HasPassword: user.PasswordHash != "",
		CreatedAt: user.CreatedAt,
	}
}
