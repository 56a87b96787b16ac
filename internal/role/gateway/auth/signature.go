package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// A purpose is part of the signed bytes, so a link is never accepted as a session. It also carries
// the version of the claims.
const (
	purposeSession    = "session/1"
	purposeLink       = "link/1"
	purposeCookieName = "cookie-name/1"
	purposeETag       = "etag/1"
)

// etagLength is in base64 characters, which gives 96 bits.
const etagLength = 16

// MaxLinkLifetime is the longest validity of a signed link.
const MaxLinkLifetime = 24 * time.Hour

// LinkScope is the video that a signed link may read.
type LinkScope struct {
	Camera   string         `json:"c"`
	Interval clock.Interval `json:"i"`
}

type claims struct {
	subject
	ExpiresAt int64     `json:"e"` // Unix milliseconds
	Scope     LinkScope `json:"l,omitzero"`
}

// SignLink returns a signature that lets anybody read scope in the name of principal until expiresAt.
func (s *Service) SignLink(principal Principal, scope LinkScope, expiresAt time.Time) string {
	return s.signClaims(purposeLink, claims{subject: principal.subject, ExpiresAt: expiresAt.UnixMilli(), Scope: scope})
}

// AuthenticateLink verifies a signature from SignLink. The caller must enforce the scope.
func (s *Service) AuthenticateLink(signature string) (Principal, LinkScope, error) {
	verified, valid := s.verifyClaims(purposeLink, signature)
	if !valid {
		return Principal{}, LinkScope{}, fmt.Errorf("%w: the link is incomplete or has expired: create a new one",
			ErrUnauthenticated)
	}
	principal, err := s.resolveClaims(verified)
	return principal, verified.Scope, err
}

// Refresh returns the current access of an earlier principal. Long responses call it periodically,
// so that they end when their credential is revoked or expires.
func (s *Service) Refresh(principal Principal) (Principal, error) {
	if principal.IsForwarded() { // The hub ends the call.
		return principal, nil
	}
	if principal.expiresAt != 0 && s.now().UnixMilli() >= principal.expiresAt {
		return Principal{}, fmt.Errorf("%w: the link or the session cookie has expired", ErrUnauthenticated)
	}
	return s.resolveClaims(claims{subject: principal.subject, ExpiresAt: principal.expiresAt})
}

func (s *Service) resolveClaims(verified claims) (Principal, error) {
	principal, err := s.resolveSubject(verified.subject)
	principal.expiresAt = verified.ExpiresAt
	return principal, err
}

// resolveSubject checks the suspension on both sides of its reads, because one update of the cache can start or end it.
func (s *Service) resolveSubject(credential subject) (Principal, error) {
	wasSuspended := s.documents.IsSuspended()
	principal, err := s.loadPrincipal(credential)
	if wasSuspended || s.documents.IsSuspended() {
		return Principal{}, ErrSuspended
	}
	return principal, err
}

func (s *Service) loadPrincipal(credential subject) (Principal, error) {
	if credential.SessionID != "" {
		if _, revision := s.documents.Get(revokedSessionKind, credential.SessionID); revision != 0 {
			return Principal{}, errInvalidSession
		}
	}
	if credential.TokenID != "" {
		return s.resolveToken(credential)
	}
	return s.resolveUser(credential)
}

// ComputeETag returns a strong entity tag of value. It is keyed, so it discloses no password in value.
func (s *Service) ComputeETag(value any) string {
	data, _ := json.Marshal(value) // users and camera declarations hold only strings, times and finite numbers
	return `"` + s.computeMAC(purposeETag, string(data))[:etagLength] + `"`
}

func (s *Service) signClaims(purpose string, content claims) string {
	data, _ := json.Marshal(content) // claims holds only strings and integers
	payload := base64.RawURLEncoding.EncodeToString(data)
	return payload + "." + s.computeMAC(purpose, payload)
}

func (s *Service) verifyClaims(purpose, signed string) (content claims, valid bool) {
	payload, mac, _ := strings.Cut(signed, ".")
	if !hmac.Equal([]byte(mac), []byte(s.computeMAC(purpose, payload))) {
		return claims{}, false
	}
	data, err := base64.RawURLEncoding.DecodeString(payload)
	if err != nil || json.Unmarshal(data, &content) != nil {
		return claims{}, false
	}
	return content, s.now().UnixMilli() < content.ExpiresAt
}

func (s *Service) computeMAC(purpose, payload string) string {
	mac := hmac.New(sha256.New, s.signingKey)
	mac.Write([]byte(purpose + "\x00" + payload))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}
