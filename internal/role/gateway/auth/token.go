package auth

import (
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
	tokenIDLength   = 12
)

var errInvalidToken = fmt.Errorf("%w: the token is unknown, expired or revoked: use a current API token",
	ErrUnauthenticated)

// Token is a revocable API credential. Only the hash of its text is stored.
type Token struct {
	ID   string
	Name string
	// User and UserID are empty for a token that belongs to no user. Otherwise the token never
	// allows more than its user currently may do.
	User   string
	UserID string
	Grant
	Hash      []byte
	CreatedBy string
	CreatedAt time.Time
	ExpiresAt time.Time // zero means never
}

// CreateToken stores a token with the Name, User, Grant, CreatedBy and ExpiresAt of template, and
// returns it with its text. A token of a user inherits the role and the sites that template omits.
func (s *Service) CreateToken(ctx context.Context, template Token) (Token, string, error) {
	if err := s.checkCount(tokenKind, MaxTokenCount); err != nil {
		return Token{}, "", err
	}
	token := template
	if token.User != "" {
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

func (s *Service) bindToUser(token *Token) error {
	user, err := s.GetUser(token.User)
	if err != nil {
		return err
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
	_, revision := s.documents.Get(revokedBootstrapKind, hex.EncodeToString(s.bootstrapTokenHash))
	return Token{ID: BootstrapTokenID, Name: BootstrapTokenID, Grant: Grant{Role: RoleAdmin}, Hash: s.bootstrapTokenHash},
		revision == 0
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
func (s *Service) RevokeToken(ctx context.Context, id string) error {
	if id == BootstrapTokenID {
		return storeDocument(ctx, s.documents, revokedBootstrapKind, hex.EncodeToString(s.bootstrapTokenHash), s.now(), 0)
	}
	return s.documents.Delete(ctx, tokenKind, id)
}

// AuthenticateToken verifies the text of a bearer token.
func (s *Service) AuthenticateToken(text string) (Principal, error) {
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

func (s *Service) resolveToken(credential subject) (Principal, error) {
	token, err := s.GetToken(credential.TokenID)
	if err != nil || !token.ExpiresAt.IsZero() && !s.now().Before(token.ExpiresAt) {
		return Principal{}, errInvalidToken
	}
	if token.User == "" {
		return Principal{Name: "token:" + token.Name, Grant: token.Grant, subject: credential}, nil
	}
	user, err := s.GetUser(token.User)
	grant, overlaps := token.intersect(user.Grant)
	if err != nil || user.ID != token.UserID || !overlaps {
		return Principal{}, errInvalidToken
	}
	return Principal{Name: user.Name, User: user.Name, Grant: grant, subject: credential}, nil
}
