// Package auth authenticates API callers and says what they may do. Users and tokens are documents
// in the control state, which every gateway caches. Sessions and playback links are signed rather
// than stored, so signing in works on any gateway and with every control node down.
package auth

import (
	"errors"
	"slices"
	"strings"
)

// Role is a level of access. Each role includes the ones before it.
type Role string

// Roles.
const (
	RoleViewer   Role = "viewer"
	RoleOperator Role = "operator"
	// RolePTZOperator also steers cameras, which takes them from their zones. It needs cluster.FormatVersion3.
	RolePTZOperator Role = "ptz_operator"
	RoleAdmin       Role = "admin"
)

// Errors that callers distinguish with errors.Is.
var (
	ErrUnauthenticated = errors.New("authentication failed")
	ErrThrottled       = errors.New("too many failed sign-in attempts")
	ErrNotFound        = errors.New("not found")
	ErrLimitReached    = errors.New("limit reached")
	ErrExceedsUser     = errors.New("a token cannot have more access than its user")
	ErrLastAdmin       = errors.New("the cluster would have no admin of all sites")
	ErrSuspended       = errors.New("the cluster was restored from a backup, and refuses all users and tokens until " +
		"most record machines have returned later revocations: start or rejoin them or, if they are lost, run " +
		"`faircam accept-credentials` on a control machine")
)

var roleOrder = []Role{RoleViewer, RoleOperator, RolePTZOperator, RoleAdmin}

// Includes reports whether r may do everything that other may. An unknown role includes nothing.
func (r Role) Includes(other Role) bool {
	otherIndex := slices.Index(roleOrder, other)
	return otherIndex >= 0 && slices.Index(roleOrder, r) >= otherIndex
}

// Grant is a role on a set of sites.
type Grant struct {
	Role  Role
	Sites []string // empty means every site
}

// HasAllSites reports whether the grant is not limited by site.
func (g Grant) HasAllSites() bool { return len(g.Sites) == 0 }

// HasSite reports whether the grant applies to the cameras of site.
func (g Grant) HasSite(site string) bool { return g.HasAllSites() || slices.Contains(g.Sites, site) }

func (g Grant) isClusterAdmin() bool { return g.Includes(Grant{Role: RoleAdmin}) }

// Includes reports whether g allows everything that other does.
func (g Grant) Includes(other Grant) bool {
	lacksSite := func(site string) bool { return !g.HasSite(site) }
	return g.Role.Includes(other.Role) && (g.HasAllSites() || !other.HasAllSites()) &&
		!slices.ContainsFunc(other.Sites, lacksSite)
}

// intersect returns what both grants allow, and false when they share no site.
func (g Grant) intersect(other Grant) (Grant, bool) {
	if g.Role.Includes(other.Role) {
		g.Role = other.Role
	}
	if g.HasAllSites() {
		return Grant{Role: g.Role, Sites: other.Sites}, true
	}
	g.Sites = slices.DeleteFunc(slices.Clone(g.Sites), func(site string) bool { return !other.HasSite(site) })
	return g, len(g.Sites) > 0
}

// Principal is an authenticated caller.
type Principal struct {
	// Name identifies the caller in the audit log: a user name or "token:NAME".
	Name string
	// User is the caller's user name. It is empty for a token that belongs to no user.
	User string
	// Owner is the user on whose account the credential depends: User, or the user who created the token.
	Owner string
	Grant
	subject subject
	// expiresAt is that of the cookie or link, in Unix milliseconds. It is zero for other credentials.
	expiresAt int64
}

// forwardedNamePrefix starts no other principal's name, since a user name has no colon.
const forwardedNamePrefix = "hub:"

// NewForwardedPrincipal returns a caller that a cell's hub has authenticated. It depends on no user of the cell.
func NewForwardedPrincipal(name string, grant Grant) Principal {
	return Principal{Name: forwardedNamePrefix + name, Grant: grant}
}

// IsForwarded reports whether the principal is from NewForwardedPrincipal.
func (p Principal) IsForwarded() bool { return strings.HasPrefix(p.Name, forwardedNamePrefix) }

// IsSingleSignOn reports whether the identity provider has authenticated the principal.
func (p Principal) IsSingleSignOn() bool { return p.subject.ProviderTime != 0 }

// GetTokenID returns the ID of the API token behind the principal, or "" for a password sign-in.
func (p Principal) GetTokenID() string { return p.subject.TokenID }

// subject names the stored credential behind a principal. It is resolved again for each request, so
// revoking the credential also ends the sessions and links that were derived from it.
type subject struct {
	TokenID string `json:"t,omitempty"`
	User    string `json:"u,omitempty"`
	// PasswordID changes with the user's password.
	PasswordID string `json:"p,omitempty"`
	SessionID  string `json:"s,omitempty"`
	// ProviderTime is when the identity provider confirmed the user, in Unix milliseconds. It is zero for other credentials.
	ProviderTime int64 `json:"o,omitempty"`
}
