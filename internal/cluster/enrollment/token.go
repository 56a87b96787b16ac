// Package enrollment lets a new machine obtain node credentials from a control node.
//
// A join token names the control nodes, pins the cluster's root certificate and carries a grant
// that the cluster has authenticated. The new machine sends it only after the server has proved, by
// a certificate under the pinned root, that it is a control node of that cluster. Tokens are not
// stored, so any control node accepts them and any number of machines can join at once. They are
// revoked all together, by raising the credential version that a token must have.
package enrollment

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
)

// MaxTokenLifetime is the longest validity of a join token.
const MaxTokenLifetime = 7 * 24 * time.Hour

// A token is a prefix and its CBOR in base64. The prefix of version 1 implies credential version zero, and that of
// version 2 states the credential version.
const (
	tokenPrefix            = "fcjoin1_"
	generationPrefixFormat = "fcjoin2_%d_"
)

var tokenPattern = regexp.MustCompile(`(?s)^fcjoin(?:1|2_(\d+))_(.+)$`)

var errMalformedToken = errors.New(
	"the join token is incomplete or mistyped: copy the whole token that `faircam init` or `faircam join-token` printed")

var errRevokedToken = errors.New("the join token is revoked: run `faircam join-token` on a control machine")

// Grant is what a join token allows.
type Grant struct {
	_ struct{} `cbor:",toarray"`
	// Servers are the join addresses of control nodes.
	Servers []string
	// Roles are the roles that the token may obtain. Empty means all.
	Roles     []cluster.Role
	ExpiresAt time.Time
	// CredentialVersion is the cluster's current credential version of join tokens.
	CredentialVersion pki.CredentialVersion `cbor:"-"`
}

// getPrefix uses version 1 where it suffices, because releases without revocation read only that.
func (g Grant) getPrefix() string {
	if g.CredentialVersion == 0 {
		return tokenPrefix
	}
	return fmt.Sprintf(generationPrefixFormat, g.CredentialVersion)
}

type token struct {
	_        struct{} `cbor:",toarray"`
	Grant    Grant
	RootHash [sha256.Size]byte
	MAC      []byte
}

// IssueToken returns a join token for grant.
func IssueToken(authority *pki.Authority, grant Grant) (string, error) {
	root, err := authority.Root.Parse()
	if err != nil {
		return "", fmt.Errorf("parse root certificate: %w", err)
	}
	issued := token{Grant: grant, RootHash: sha256.Sum256(root.Leaf.Raw), MAC: computeMAC(authority, grant)}
	data, err := cbor.Marshal(issued)
	return grant.getPrefix() + base64.RawURLEncoding.EncodeToString(data), err
}

func parseToken(text string) (token, error) {
	var parsed token
	match := tokenPattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return token{}, errMalformedToken
	}
	data, err := base64.RawURLEncoding.DecodeString(match[2])
	if err != nil || cbor.Unmarshal(data, &parsed) != nil || len(parsed.Grant.Servers) == 0 {
		return token{}, errMalformedToken
	}
	parsed.Grant.CredentialVersion = pki.ParseCredentialVersion(match[1])
	return parsed, nil
}

// verifyToken returns an error unless text lets its holder obtain roles at now. The caller checks its credential version.
func verifyToken(authority *pki.Authority, text string, roles []cluster.Role, now time.Time) error {
	parsed, err := parseToken(text)
	if err != nil || !hmac.Equal(parsed.MAC, computeMAC(authority, parsed.Grant)) {
		return errMalformedToken
	}
	grant := parsed.Grant
	if !now.Before(grant.ExpiresAt) {
		return fmt.Errorf("the join token expired at %s: run `faircam join-token` on a control machine",
			grant.ExpiresAt.UTC().Format(time.RFC3339))
	}
	for _, role := range roles {
		if len(grant.Roles) > 0 && !slices.Contains(grant.Roles, role) {
			return fmt.Errorf(
				"--roles has %s but the join token allows only %v: run `faircam join-token --roles %[1]s` on a control machine",
				role, grant.Roles)
		}
	}
	return nil
}

// computeMAC uses the root's private key, which only control nodes have, so no other node can issue
// itself a token.
func computeMAC(authority *pki.Authority, grant Grant) []byte {
	mac := hmac.New(sha256.New, []byte(authority.Root.PrivateKey))
	_, _ = fmt.Fprintf(mac, "%s %q %q %d", grant.getPrefix(), grant.Servers, grant.Roles, grant.ExpiresAt.Unix())
	return mac.Sum(nil)
}
