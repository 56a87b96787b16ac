package gateway

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/sso"
)

func (s *accountService) addProviderRoutes(routes *router) {
	addRoute(routes, route{
		id: "get_identity_provider", method: http.MethodGet, path: "/session/provider", servedBy: servedByHub, public: true,
		summary: "Name the OpenID Connect provider, if there is one",
	}, s.getProvider)
	addRoute(routes, route{
		id: "start_single_sign_on", method: http.MethodGet, path: "/session/provider/authorization", servedBy: servedByHub,
		public: true, summary: "Start a sign-in at the provider, whose code POST /session accepts",
	}, s.startAuthorization)
}

func (s *accountService) getProvider(*request, *noInput) (*jsonReply[api.IdentityProvider], error) {
	if s.provider == nil {
		return replyWith(api.IdentityProvider{})
	}
	return replyWith(api.IdentityProvider{Issuer: s.provider.GetIssuer()})
}

type startAuthorizationInput struct {
	RedirectURI string `query:"redirect_uri" required:"true" maxLength:"2000" doc:"The console's URL, as the provider has registered it."`
}

func (s *accountService) startAuthorization(call *request, input *startAuthorizationInput) (*jsonReply[api.Authorization], error) {
	if s.provider == nil {
		return nil, newNoProviderProblem()
	}
	started, err := s.provider.StartAuthorization(call, input.RedirectURI)
	if err != nil {
		return nil, convertProviderError(err)
	}
	return replyWith(api.Authorization(started))
}

func (s *accountService) authenticateWithProvider(call *request, code *api.AuthorizationCode) (auth.Principal, error) {
	if s.provider == nil {
		return auth.Principal{}, newNoProviderProblem()
	}
	return s.auth.AuthenticateWithProvider(call, call.getClientAddress(), func() (string, auth.ProviderAccount, error) {
		identity, err := s.provider.RedeemCode(call, code.Code, code.CodeVerifier, code.RedirectURI)
		name := normalizeUserName(identity.Name)
		if err == nil && !userNamePattern.MatchString(name) {
			err = fmt.Errorf("%w: the user name %.100q is not 1 to 64 letters, digits and . _ @ + -: change --oidc-username-claim",
				sso.ErrRejected, identity.Name)
		}
		if err != nil {
			return "", auth.ProviderAccount{}, convertProviderError(err)
		}
		call.auditDetail = "single sign-on of user " + name
		_ = s.view.syncView() // Without a leader, a gateway accepts the users and groups that it knew.
		return name, auth.ProviderAccount{Subject: identity.Subject, Groups: identity.Groups}, nil
	})
}

func newNoProviderProblem() error {
	return newProblem(http.StatusConflict, "this gateway has no single sign-on: start it with --oidc-issuer and --oidc-client-id")
}

func convertProviderError(err error) error {
	if !errors.Is(err, sso.ErrUnavailable) {
		return newProblem(http.StatusForbidden, "%v", err)
	}
	// A proxy would repeat a 503 at another gateway, and use up the code.
	problem := newProblem(http.StatusFailedDependency, "%v", err)
	problem.Resource = "identity_provider"
	return problem
}
