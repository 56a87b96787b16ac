package auth

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// BootstrapTokenID is the ID and the name of the admin token that was created with the cluster.
	BootstrapTokenID = "bootstrap"
	// MaxTokenCount is the largest number of tokens.
	MaxTokenCount = 10000

	tokenTextPrefix = "fct_"
	tokenNamePrefix = "token:"
	tokenIDLength   = 12
)

var errInvalidToken = fmt.Errorf("%w: the token is unknown, expired or revoked: use a current API token",
	ErrUnauthenticated)

// Token is a revocable API credential. Only the hash of its text is stored.
type Token struct {
	ID   string
	Name string
	// User is the user as whom the token acts, or empty for a token that acts under its own name.
	User string
	// Owner is the user who created a token without User, directly or through another token.
	Owner string
	// UserID is the ID of the user that GetOwner returns.
	UserID string
	Grant
	Hash      []byte
	CreatedBy string
	CreatedAt time.Time
	ExpiresAt time.Time // zero means never
}

// GetOwner returns the user with whom the token ends, and whose current access it never exceeds. It is empty for a
// token that descends from the bootstrap token and has no User.
func (t Token) GetOwner() string {
	if owner := cmp.Or(t.User, t.Owner); owner != "" || strings.HasPrefix(t.CreatedBy, tokenNamePrefix) {
		return owner
	}
	return t.CreatedBy // A token of an earlier release has no Owner.
}

// belongsTo distinguishes the token's owner from a later user of the same name.
func (t Token) belongsTo(user User) bool {
	return t.UserID == user.ID || t.UserID == "" && !user.CreatedAt.After(t.CreatedAt)
}

func (t Token) isExpired(now time.Time) bool {
	return !t.ExpiresAt.IsZero() && !now.Before(t.ExpiresAt)
}

// CreateToken stores a token with the Name, User, Grant and ExpiresAt of template, and returns it with its text.
// The token inherits the role and the sites that template omits from its owner.
func (s *Service) CreateToken(ctx context.Context, caller Principal, template Token) (Token, string, error) {
	if err := s.reserveTokenCapacity(ctx); err != nil {
		return Token{}, "", err
	}
	token := template
	token.CreatedBy = caller.Name
	if token.User == "" {
		token.Owner = caller.Owner
	}
	if token.GetOwner() != "" {
		if err := s.bindToUser(&token); err != nil {
			return Token{}, "", err
		}
	}
	token.ID, token.CreatedAt = strings.ToLower(rand.Text()[:tokenIDLength]), s.now()
	text := tokenTextPrefix + token.ID + "_" + rand.Text()
	hash := sha256.Sum256([]byte(text))
	token.Hash = hash[:]
	return token, text, storeDocument(ctx, s.documents, tokenKind, token.ID, token, 0)
}

// reserveTokenCapacity deletes expired tokens when the cluster has MaxTokenCount. Below that they stay listed.
func (s *Service) reserveTokenCapacity(ctx context.Context) error {
	if s.checkCount(tokenKind, MaxTokenCount) == nil {
		return nil
	}
	expired := slices.DeleteFunc(s.ListTokens(), func(token Token) bool { return !token.isExpired(s.now()) })
	if len(expired) == 0 {
		return s.checkCount(tokenKind, MaxTokenCount)
	}
	for _, token := range expired[:min(len(expired), maxPrunedPerCall)] {
		if err := s.deleteToken(ctx, token.ID); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) bindToUser(token *Token) error {
	user, err := s.GetUser(token.GetOwner())
	if err != nil {
		return err
	}
	if user.Provider != nil { // The token would outlive the account at the provider.
		return fmt.Errorf("user %q: %w: create the token for a local user", user.Name, ErrManagedByProvider)
	}
	token.UserID = user.ID
	if token.Role == "" {
		token.Role = user.Role
	}
	if token.HasAllSites() {
		token.Sites = user.Sites
	}
	if !user.Includes(token.Grant) {
		return fmt.Errorf("%w: role %s on sites %q was requested, and user %q has role %s on sites %q",
			ErrExceedsUser, token.Role, token.Sites, user.Name, user.Role, user.Sites)
	}
	return nil
}

// GetToken returns the token with the given ID.
func (s *Service) GetToken(id string) (Token, error) {
	token, _, found := loadDocument[Token](s.documents, tokenKind, id)
	if id == BootstrapTokenID {
		token, found = s.getBootstrapToken()
	}
	if !found {
		return Token{}, fmt.Errorf("token %q: %w", id, ErrNotFound)
	}
	return token, nil
}

// getBootstrapToken returns false once the token is revoked. Its hash is in the node's credentials
// and the revocation is stored under that hash, so replacing the hash restores access to a cluster.
func (s *Service) getBootstrapToken() (Token, bool) {
	return Token{ID: BootstrapTokenID, Name: BootstrapTokenID, Grant: Grant{Role: RoleAdmin}, Hash: s.bootstrapTokenHash},
		s.getTokenVersion(BootstrapTokenID).Revision == 0
}

// getTokenVersion returns the document that changes when the token is revoked.
func (s *Service) getTokenVersion(id string) Version {
	if id == BootstrapTokenID {
		return s.getVersion(revokedBootstrapKind, hex.EncodeToString(s.bootstrapTokenHash))
	}
	return s.getVersion(tokenKind, id)
}

// ListTokens returns every token, ordered by ID.
func (s *Service) ListTokens() []Token {
	tokens := listDocuments[Token](s.documents, tokenKind)
	if token, found := s.getBootstrapToken(); found {
		tokens = append(tokens, token)
	}
	slices.SortFunc(tokens, func(a, b Token) int { return strings.Compare(a.ID, b.ID) })
	return tokens
}

// RevokeToken ends a token, and the sessions and links derived from it.
func (s *Service) RevokeToken(ctx context.Context, caller Principal, token Token) (err error) {
	var guards []Version
	if token.isClusterAdmin() {
		if guards, err = s.guardRemainingAdmin(caller, "", token.ID); err != nil {
			return err
		}
	}
	if token.ID == BootstrapTokenID {
		return storeDocument(ctx, s.documents, revokedBootstrapKind, s.getTokenVersion(token.ID).Key, s.now(), 0, guards...)
	}
	return s.deleteToken(ctx, token.ID, guards...)
}

func (s *Service) deleteToken(ctx context.Context, id string, guards ...Version) error {
	if err := s.deleteDocument(ctx, tokenKind, id, guards...); err != nil {
		return err
	}
	if version := s.getVersion(layoutsKind, tokenNamePrefix+id); version.Revision != 0 {
		return s.documents.Delete(ctx, version, nil)
	}
	return nil
}

// AuthenticateToken verifies the text of a bearer token.
func (s *Service) AuthenticateToken(text string) (Principal, error) {
	if s.documents.IsSuspended() {
		return Principal{}, ErrSuspended
	}
	id := BootstrapTokenID
	if rest, hasID := strings.CutPrefix(text, tokenTextPrefix); hasID {
		id, _, _ = strings.Cut(rest, "_")
	}
	hash := sha256.Sum256([]byte(text))
	token, err := s.GetToken(id)
	if err != nil || subtle.ConstantTimeCompare(hash[:], token.Hash) != 1 {
		return Principal{}, errInvalidToken
	}
	return s.resolveSubject(subject{TokenID: id})
}

// GetCurrentGrant returns the access that a token has now, or false if it has none.
func (s *Service) GetCurrentGrant(tokenID string) (Grant, bool) {
	principal, err := s.resolveToken(subject{TokenID: tokenID})
	return principal.Grant, err == nil
}

func (s *Service) resolveToken(credential subject) (Principal, error) {
	token, err := s.GetToken(credential.TokenID)
	if err != nil || token.isExpired(s.now()) {
		return Principal{}, errInvalidToken
	}
	principal := Principal{
		Name: cmp.Or(token.User, tokenNamePrefix+token.Name), User: token.User, Owner: token.GetOwner(),
		Grant: token.Grant, subject: credential,
	}
	if principal.Owner == "" {
		return principal, nil
	}
	user, err := s.GetUser(principal.Owner)
	grant, overlaps := token.intersect(user.Grant)
	if err != nil || !token.belongsTo(user) || !overlaps {
		return Principal{}, errInvalidToken
	}
	principal.Grant = grant
	return principal, nil
}
