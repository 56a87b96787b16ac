package sso

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// Identity is what the provider has asserted about a person.
type Identity struct {
	// Subject is unique among all providers, and is never given to another person, unlike Name.
	Subject string
	Name    string
	Groups  []string
}

type claimSet map[string]json.RawMessage

// readClaims adds the claims of the UserInfo endpoint, where a provider may keep them instead of in the ID token.
func (p *Provider) readClaims(ctx context.Context, discovered *oidc.Provider, token *oauth2.Token,
	idToken *oidc.IDToken) (claims claimSet, _ error) {
	_ = idToken.Claims(&claims) // Verify has decoded the same object.
	if claims[p.config.UsernameClaim] != nil && claims[p.config.GroupsClaim] != nil || discovered.UserInfoEndpoint() == "" {
		return claims, nil
	}
	info, err := discovered.UserInfo(ctx, oauth2.StaticTokenSource(token))
	if err != nil {
		return nil, fmt.Errorf("%w: its userinfo_endpoint failed: %.300s", ErrUnavailable, err.Error())
	} else if info.Subject != idToken.Subject {
		return nil, fmt.Errorf("%w: the userinfo_endpoint has sub %.100q and the id_token %.100q: check the provider",
			ErrRejected, info.Subject, idToken.Subject)
	}
	return claims, info.Claims(&claims)
}

func (p *Provider) parseIdentity(subject string, claims claimSet) (Identity, error) {
	identity := Identity{Subject: p.config.Issuer + " " + subject}
	newClaimError := func(name, expected, flag string) error {
		return fmt.Errorf("%w: the provider's claim %q is %.100q, expected %s: have it sent, or change %s or --oidc-scopes",
			ErrRejected, name, claims[name], expected, flag)
	}
	if json.Unmarshal(claims[p.config.UsernameClaim], &identity.Name) != nil || identity.Name == "" {
		return Identity{}, newClaimError(p.config.UsernameClaim, "a user name", "--oidc-username-claim")
	}
	// Providers omit an empty list, and some send a single group as a string.
	var group string
	if groups := claims[p.config.GroupsClaim]; groups == nil || json.Unmarshal(groups, &identity.Groups) == nil {
		return identity, nil
	} else if json.Unmarshal(groups, &group) != nil {
		return Identity{}, newClaimError(p.config.GroupsClaim, "a list of group names", "--oidc-groups-claim")
	}
	identity.Groups = []string{group}
	return identity, nil
}
