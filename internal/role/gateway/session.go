package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
	"github.com/faircam/faircam/internal/role/gateway/sso"
)

// accountService serves sessions, users, tokens and saved layouts.
type accountService struct {
	env        *node.Env
	control    *controlclient.Client
	auth       *auth.Service
	cookieName string
	authorizer *authorizer
	view       *viewGuard
	directory  *cameraDirectory
	lists      *listLimiter
	hub        *hub.Service
	// provider is nil without single sign-on.
	provider *sso.Provider
}

func (s *accountService) addRoutes(routes *router) {
	s.addSessionRoutes(routes)
	s.addLayoutRoutes(routes)
	s.addProviderRoutes(routes)
	s.addUserRoutes(routes)
	s.addGroupRoutes(routes)
	s.addTokenRoutes(routes)
}

func (s *accountService) addSessionRoutes(routes *router) {
	addRoute(routes, route{
		id: "sign_in", method: http.MethodPost, path: "/session", servedBy: servedByHub, public: true, maxBodyBytes: 16 << 10,
		summary: "Sign in with a password, a token or the identity provider's code, and set the session cookie",
	}, s.signIn)
	addRoute(routes, route{
		id: "get_session", method: http.MethodGet, path: "/session", servedBy: servedByHub, role: auth.RoleViewer,
		summary: "Describe the caller, and renew the session cookie if there is one",
	}, s.getSession)
	addRoute(routes, route{
		id: "sign_out", method: http.MethodDelete, path: "/session", servedBy: servedByHub, role: auth.RoleViewer,
		summary: "End the caller's session on every gateway",
	}, s.signOut)
	addRoute(routes, route{
		id: "change_password", method: http.MethodPut, path: "/session/password", servedBy: servedByHub, role: auth.RoleViewer,
		summary: "Change the caller's own password, which ends the user's other sessions",
	}, s.changePassword)
}

type signInInput struct {
	Body api.SignIn
}

func (s *accountService) signIn(call *request, input *signInInput) (_ *jsonReply[api.Session], err error) {
	switch body := input.Body; {
	case body.Token != "":
		call.principal, err = s.authorizer.authenticateToken(body.Token)
	case body.Authorization != nil:
		call.principal, err = s.authenticateWithProvider(call, body.Authorization)
	case body.Username == "":
		return nil, newFieldProblem("body.username", "", "send username and password, or token")
	default:
		attempt := auth.Login{
			User: normalizeUserName(body.Username), Password: body.Password, ClientAddress: call.getClientAddress(),
		}
		// An unknown name is not logged: it is often a password typed into the wrong field.
		if _, err := s.auth.GetUser(attempt.User); err == nil {
			call.auditDetail = "user " + attempt.User
		}
		call.principal, err = s.auth.AuthenticatePassword(call, attempt)
	}
	if err != nil {
		return nil, err
	}
	s.setSessionCookie(call, s.auth.CreateSession(call.principal))
	return replyWith(convertPrincipal(call.principal))
}

func (s *accountService) getSession(call *request, _ *noInput) (*jsonReply[api.Session], error) {
	if call.httpRequest.Header.Get("Authorization") == "" {
		s.setSessionCookie(call, s.auth.CreateSession(call.principal))
	}
	return replyWith(convertPrincipal(call.principal))
}

func (s *accountService) signOut(call *request, _ *noInput) (*noContent, error) {
	s.setSessionCookie(call, "")
	if err := s.auth.RevokeSession(call, call.principal); err != nil {
		return nil, fmt.Errorf("the cookie is deleted, but a copy of it stays valid until it expires: %w", err)
	}
	return nil, confirmRevocation(call, s.control, nil)
}

type changePasswordInput struct {
	Body api.PasswordChange
}

func (s *accountService) changePassword(call *request, input *changePasswordInput) (*noContent, error) {
	if call.principal.User == "" {
		return nil, newProblem(http.StatusConflict, "%s belongs to no user: use PUT /users/{name} to set a user's password",
			call.principal.Name)
	}
	attempt := auth.Login{
		User: call.principal.User, Password: input.Body.CurrentPassword, ClientAddress: call.getClientAddress(),
	}
	principal, err := s.auth.ChangePassword(call, attempt, input.Body.NewPassword)
	if errors.Is(err, auth.ErrUnauthenticated) {
		return nil, newFieldProblem("body.current_password", nil, "it is wrong: enter the current password")
	}
	s.hub.SendUsers(call, principal.Sites)
	if err == nil && call.principal.GetTokenID() == "" {
		s.setSessionCookie(call, s.auth.CreateSession(principal))
	}
	return nil, confirmRevocation(call, s.control, err)
}

// setSessionCookie deletes the cookie when value is empty.
func (s *accountService) setSessionCookie(call *request, value string) {
	cookie := &http.Cookie{
		Name: s.cookieName, Value: value, Path: api.BasePath, MaxAge: int(auth.SessionLifetime.Seconds()),
		HttpOnly: true, Secure: call.isHTTPS(), SameSite: http.SameSiteStrictMode,
	}
	if value == "" {
		cookie.MaxAge = -1
	}
	http.SetCookie(call.writer, cookie)
	// The request does not show whether the caller has used the proxy's prefix, or the gateway's own address.
	if public, err := url.Parse(call.getPublicURL()); err == nil && public.Path != "" {
		cookie.Path = public.EscapedPath() + api.BasePath
		http.SetCookie(call.writer, cookie)
	}
}

func convertPrincipal(principal auth.Principal) api.Session {
	return api.Session{
		IsSingleSignOn: principal.IsSingleSignOn(),
		Name:           principal.Name, User: principal.User, Role: string(principal.Role), Sites: formatSites(principal.Grant),
	}
}
