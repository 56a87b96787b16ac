package gateway

import (
	"fmt"
	"net/http"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

func (s *accountService) addTokenRoutes(routes *router) {
	addRoute(routes, route{
		id: "list_tokens", method: http.MethodGet, path: "/tokens", role: auth.RoleAdmin, needsAllSites: true,
		readsView: true,
		summary:   "List API tokens without their secrets",
	}, s.listTokens)
	addRoute(routes, route{
		id: "create_token", method: http.MethodPost, path: "/tokens", role: auth.RoleAdmin, needsAllSites: true,
		status:  http.StatusCreated,
		summary: "Create an API token; only this reply has its secret",
	}, s.createToken)
	addRoute(routes, route{
		id: "revoke_token", method: http.MethodDelete, path: "/tokens/{token_id}", role: auth.RoleAdmin, needsAllSites: true,
		summary: "Revoke a token, with the sessions, links and streams that use it",
	}, s.revokeToken)
}

func (s *accountService) listTokens(call *request, input *PageQuery) (*jsonReply[api.Page[api.Token]], error) {
	if err := s.lists.reserveListItems(call, auth.MaxTokenCount); err != nil {
		return nil, err
	}
	page, err := selectPage(call, *input, s.auth.ListTokens(), func(token auth.Token) string { return token.ID })
	if err != nil {
		return nil, err
	}
	return replyWithPage(page, s.convertToken)
}

type createTokenInput struct {
	Body api.TokenRequest
}

// checkTokenCreator refuses a forwarded caller, since a cell cannot end a token with the hub's account of its creator.
func checkTokenCreator(caller auth.Principal) error {
	if caller.IsForwarded() {
		return newProblem(http.StatusForbidden, "caller %q cannot create a cell's token through the hub, because it would "+
			"outlive the caller's account: create it at the cell's own API as a local admin, or use a token of the hub", caller.Name)
	}
	return nil
}

func (s *accountService) createToken(call *request, input *createTokenInput) (*jsonReply[api.Token], error) {
	if err := checkTokenCreator(call.principal); err != nil {
		return nil, err
	}
	body := input.Body
	template := auth.Token{Name: body.Name, User: normalizeUserName(body.User)}
	if template.User == "" && body.Role == "" {
		return nil, newFieldProblem("body.role", "", "a token without user needs a role: use viewer, operator, ptz_operator or admin")
	}
	if body.TTLSeconds != 0 {
		template.ExpiresAt = s.env.Clock.Now().Add(time.Duration(body.TTLSeconds) * time.Second).Std()
	}
	var err error
	if template.Grant, err = s.parseGrant(body.Role, body.Sites); err != nil {
		return nil, err
	}
	if err := s.control.SyncView(call); err != nil {
		return nil, err
	}
	token, secret, err := s.auth.CreateToken(call, call.principal, template)
	if err != nil {
		return nil, err
	}
	call.auditDetail = describeToken(token)
	created := s.convertToken(token)
	created.Token = secret
	return replyWith(created)
}

type revokeTokenInput struct {
	TokenID string `path:"token_id" maxLength:"16" doc:"The token's id, not its secret."`
}

func (s *accountService) revokeToken(call *request, input *revokeTokenInput) (*noContent, error) {
	if err := s.control.SyncView(call); err != nil {
		return nil, err
	}
	token, err := s.auth.GetToken(input.TokenID)
	if err != nil {
		return nil, fmt.Errorf("%w: use an ID from GET /tokens", err)
	}
	if token.ID == auth.BootstrapTokenID && call.principal.GetTokenID() == token.ID {
		return nil, newProblem(http.StatusConflict,
			"the bootstrap token cannot revoke itself: create another admin, and revoke it as that admin")
	}
	call.auditDetail = describeToken(token)
	return nil, confirmRevocation(call, s.control, s.auth.RevokeToken(call, call.principal, token))
}

func describeToken(token auth.Token) string {
	return fmt.Sprintf("token %s named %q of user %q, %s", token.ID, token.Name, token.GetOwner(),
		describeGrant(token.Grant))
}

func (s *accountService) convertToken(token auth.Token) api.Token {
	converted := api.Token{
		ID: token.ID, Name: token.Name, User: token.User, Role: string(token.Role), Sites: formatSites(token.Grant),
		Owner: token.GetOwner(), CreatedBy: token.CreatedBy, CreatedAt: token.CreatedAt,
		ExpiresAt:     api.ConvertOptionalTime(clock.FromStd(token.ExpiresAt)),
		CurrentAccess: &api.Access{Role: "none", Sites: formatSites(token.Grant)},
	}
	if grant, isValid := s.auth.GetCurrentGrant(token.ID); isValid {
		converted.CurrentAccess = &api.Access{Role: string(grant.Role), Sites: formatSites(grant)}
	}
	return converted
}
