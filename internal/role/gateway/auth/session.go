package auth

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"
)

// SessionLifetime is how long a console session lasts after it was created or renewed.
const SessionLifetime = 24 * time.Hour

// maxPrunedPerCall bounds the expired documents that a call deletes when it adds one. It exceeds one, so that their
// number falls, and is small, so that the call is quick.
const maxPrunedPerCall = 4

var errInvalidSession = fmt.Errorf("%w: the session has ended: sign in again", ErrUnauthenticated)

// GetCookieName returns the session cookie's name. Browsers share cookies between the ports of a
// host, so each cluster has its own name.
func (s *Service) GetCookieName() string {
	return "faircam_session_" + s.computeMAC(purposeCookieName, "")[:8]
}

// CreateSession returns a cookie value for principal. It renews the principal's session, if any.
func (s *Service) CreateSession(principal Principal) string {
	credential := principal.subject
	if credential.SessionID == "" {
		credential.SessionID = rand.Text()
	}
	return s.signClaims(purposeSession, claims{subject: credential, ExpiresAt: s.now().Add(SessionLifetime).UnixMilli()})
}

// AuthenticateSession verifies a cookie value from CreateSession.
func (s *Service) AuthenticateSession(cookie string) (Principal, error) {
	verified, valid := s.verifyClaims(purposeSession, cookie)
	if !valid {
		return Principal{}, errInvalidSession
	}
	return s.resolveSubject(verified.subject)
}

// RevokeSession ends the principal's session, and the links created in it, on every gateway.
func (s *Service) RevokeSession(ctx context.Context, principal Principal) error {
	if principal.subject.SessionID == "" {
		return nil
	}
	keepUntil := s.now().Add(max(SessionLifetime, MaxLinkLifetime))
	if err := storeDocument(ctx, s.documents, revokedSessionKind, principal.subject.SessionID, keepUntil, 0); err != nil {
		return err
	}
	s.pruneRevokedSessions(ctx)
	return nil
}

// pruneRevokedSessions stops at the first error: the next sign-out continues.
func (s *Service) pruneRevokedSessions(ctx context.Context) {
	prunedCount := 0
	for _, key := range s.documents.ListKeys(revokedSessionKind) {
		if keepUntil, _, found := loadDocument[time.Time](s.documents, revokedSessionKind, key); !found ||
			s.now().Before(keepUntil) {
			continue
		}
		prunedCount++
		if s.deleteDocument(ctx, revokedSessionKind, key) != nil || prunedCount == maxPrunedPerCall {
			return
		}
	}
}
