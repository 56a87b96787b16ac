package auth

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// SessionLifetime is how long a console session lasts after it was created or renewed.
const SessionLifetime = 24 * time.Hour

// maxPrunedPerCall bounds the expired documents that a call deletes when it adds one. It exceeds one, so that their
// number falls, and is small, so that the call is quick.
const maxPrunedPerCall = 4

// These limits keep sign-outs from taking the control state's documents from users, tokens and each other.
const (
	maxRevokedSessionCount          = 15000
	maxRevokedSessionsPerCredential = 1000
)

// revokedSession is the document of a sign-out.
type revokedSession struct {
	Credential subject // without SessionID
	KeepUntil  time.Time
}

// UnmarshalJSON also reads the documents of earlier releases, which are only KeepUntil.
func (r *revokedSession) UnmarshalJSON(data []byte) error {
	type fields revokedSession
	if json.Unmarshal(data, &r.KeepUntil) == nil {
		return nil
	}
	return json.Unmarshal(data, (*fields)(r))
}

var errInvalidSession = fmt.Errorf("%w: the session has ended: sign in again", ErrUnauthenticated)

// GetCookieName returns the session cookie's name. Browsers share cookies between the ports of a
// host, so each cluster has its own name.
func (s *Service) GetCookieName() string {
	return "faircam_session_" + s.computeMAC(purposeCookieName, "")[:8]
}

// CreateSession returns a cookie value for principal. It renews the principal's session, if any, except one of single
// sign-on: only the provider knows whether that user still exists.
func (s *Service) CreateSession(principal Principal) string {
	credential := principal.subject
	if credential.SessionID == "" {
		credential.SessionID = rand.Text()
	}
	expiresAt := cmp.Or(credential.ProviderTime, s.now().UnixMilli()) + SessionLifetime.Milliseconds()
	return s.signClaims(purposeSession, claims{subject: credential, ExpiresAt: expiresAt})
}

// AuthenticateSession verifies a cookie value from CreateSession.
func (s *Service) AuthenticateSession(cookie string) (Principal, error) {
	verified, valid := s.verifyClaims(purposeSession, cookie)
	if !valid {
		return Principal{}, errInvalidSession
	}
	return s.resolveClaims(verified)
}

// RevokeSession ends the principal's session, and the links created in it, on every gateway.
func (s *Service) RevokeSession(ctx context.Context, principal Principal) error {
	if principal.subject.SessionID == "" {
		return nil
	}
	revoked := revokedSession{
		Credential: subject{TokenID: principal.subject.TokenID, User: principal.subject.User},
		KeepUntil:  s.now().Add(max(SessionLifetime, MaxLinkLifetime)),
	}
	totalCount, ownCount := s.pruneRevokedSessions(ctx, revoked.Credential)
	if totalCount >= maxRevokedSessionCount || ownCount >= maxRevokedSessionsPerCredential {
		return fmt.Errorf("%w: the cluster stores %d sign-outs, %d of them of this credential: change the password or "+
			"replace the token instead", ErrLimitReached, totalCount, ownCount)
	}
	return storeDocument(ctx, s.documents, revokedSessionKind, principal.subject.SessionID, revoked, 0)
}

// pruneRevokedSessions deletes some obsolete sign-outs, and counts the others and those of credential.
func (s *Service) pruneRevokedSessions(ctx context.Context, credential subject) (totalCount, ownCount int) {
	prunedCount := 0
	for _, key := range s.documents.ListKeys(revokedSessionKind) {
		revoked, _, found := loadDocument[revokedSession](s.documents, revokedSessionKind, key)
		if !found || !s.isObsolete(revoked) {
			if totalCount++; revoked.Credential == credential {
				ownCount++
			}
		} else if prunedCount++; prunedCount <= maxPrunedPerCall {
			_ = s.deleteDocument(ctx, revokedSessionKind, key) // The next sign-out repeats it.
		}
	}
	return totalCount, ownCount
}

// isObsolete is false while the session's token exists, because such a session can create links that never expire.
func (s *Service) isObsolete(revoked revokedSession) bool {
	if s.now().Before(revoked.KeepUntil) {
		return false
	}
	_, err := s.GetToken(revoked.Credential.TokenID)
	return errors.Is(err, ErrNotFound)
}
