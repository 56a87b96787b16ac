package cell

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

const (
	accessKey = "hub"
	// tokenLifetime covers the time between the installation of a station and that of its link.
	tokenLifetime = 7 * 24 * time.Hour
)

// hubAccess is the one document of controlclient.HubAccessKind. A new token leaves the enrolled hub's access as it is,
// until a hub uses that token.
type hubAccess struct {
	// KeyHash is that of the public key in the enrolled hub's client certificate, or empty.
	KeyHash []byte `cbor:"KeyHash,omitempty"`
	// TokenHash is that of the secret in the latest token.
	TokenHash      []byte     `cbor:"TokenHash,omitempty"`
	TokenCreatedAt clock.Time `cbor:"TokenCreatedAt,omitempty"`
	IsTokenUsed    bool       `cbor:"IsTokenUsed,omitempty"`
	// UsersRevision is that of the latest federation.UserSet. Once that is applied, UsersDigest is its digest, and
	// StoredUsersDigest that of the documents which resulted.
	UsersRevision     int64  `cbor:"UsersRevision,omitempty"`
	UsersDigest       string `cbor:"UsersDigest,omitempty"`
	StoredUsersDigest string `cbor:"StoredUsersDigest,omitempty"`
}

// enrolledHub is the access of one key.
type enrolledHub struct {
	keyHash []byte
	// lifetime ends when the key is revoked or replaced.
	lifetime context.Context
	revoke   context.CancelFunc
}

func isSameHash(a, b []byte) bool { return subtle.ConstantTimeCompare(a, b) == 1 }

func hashBearerSecret(request *http.Request) []byte {
	return federation.HashSecret(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
}

// hashClientKey returns the hash of the key that the caller has proved in the TLS handshake, or nil.
func hashClientKey(request *http.Request) []byte {
	if request.TLS == nil || len(request.TLS.PeerCertificates) == 0 {
		return nil
	}
	return federation.HashSecret(string(request.TLS.PeerCertificates[0].RawSubjectPublicKeyInfo))
}

func hasClientKey(request *http.Request, keyHash []byte) bool {
	return len(keyHash) > 0 && isSameHash(hashClientKey(request), keyHash)
}

// changeAccess applies change to the current document, again after a concurrent write.
func (s *Service) changeAccess(ctx context.Context, change func(*hubAccess) error) error {
	for {
		if err := s.control.SyncView(ctx); err != nil {
			return err
		}
		access, revision := federation.LoadDocument[hubAccess](s.control, controlclient.HubAccessKind, accessKey)
		if err := change(&access); err != nil {
			return err
		}
		_, err := federation.StoreDocument(ctx, s.control, controlclient.HubAccessKind, accessKey, access, revision)
		if !errors.Is(err, controlclient.ErrConflict) {
			return err
		}
	}
}

// CreateToken returns a token with which one hub can enroll the cell. It invalidates the previous token.
func (s *Service) CreateToken(ctx context.Context) (api.CellToken, error) {
	secret, now := rand.Text(), s.env.Clock.Now()
	err := s.changeAccess(ctx, func(access *hubAccess) error {
		access.TokenHash, access.TokenCreatedAt, access.IsTokenUsed = federation.HashSecret(secret), now, false
		return nil
	})
	token := federation.Token{RootCertificate: s.env.Credentials.RootCertificate, Addresses: s.listAddresses(), Secret: secret}
	return api.CellToken{
		Name: s.name, Token: token.Encode(), Addresses: token.Addresses, ExpiresAt: now.Add(tokenLifetime).Std(),
	}, err
}

// RevokeHub ends the access of the enrolled hub, and of its users, and invalidates the latest token.
func (s *Service) RevokeHub(ctx context.Context) error {
	if err := s.changeAccess(ctx, func(access *hubAccess) error {
		*access = hubAccess{}
		return nil
	}); err != nil {
		return err
	}
	return s.options.Auth.ReplaceManagedUsers(ctx, nil)
}

// serveEnrollment accepts a used token only with the key that it has enrolled, which repeats a lost reply.
func (s *Service) serveEnrollment(writer http.ResponseWriter, request *http.Request) error {
	if !s.enrollmentLimiter.Allow() { // Each attempt asks the leader, before the caller is authenticated.
		return api.NewProblem(http.StatusServiceUnavailable, "cell %q gets too many enrollments: retry", s.name)
	}
	if _, err := readRequest[struct{}](writer, request, maxRequestSize); err != nil {
		return err
	}
	result := federation.EnrollmentResult{EvidenceKey: s.env.Credentials.SigningKey.Public().(ed25519.PublicKey)}
	if err := s.changeAccess(request.Context(), func(access *hubAccess) error {
		switch {
		case s.control.GetSettings().AreCredentialsSuspended:
			return auth.ErrSuspended
		case !isSameHash(hashBearerSecret(request), access.TokenHash) || hashClientKey(request) == nil ||
			s.env.Clock.Now().Sub(access.TokenCreatedAt) > tokenLifetime:
			return api.NewProblem(http.StatusUnauthorized,
				"the token has expired, or is not the latest of cell %q: run `faircam cell token` there", s.name)
		case access.IsTokenUsed && !hasClientKey(request, access.KeyHash):
			return api.NewProblem(http.StatusConflict, "the token has enrolled cell %q at another hub, and a cell has one "+
				"hub: to move it to this one, run `faircam cell token` there", s.name)
		}
		access.KeyHash, access.IsTokenUsed, result.Since = hashClientKey(request), true, access.TokenCreatedAt
		access.UsersRevision = 0 // The revisions of two hubs are unrelated.
		return nil
	}); err != nil {
		return err
	}
	return writeReply(writer, result)
}

// getEnrolledHub returns the current access, and ends the requests of any earlier one.
func (s *Service) getEnrolledHub() enrolledHub {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	access, _ := federation.LoadDocument[hubAccess](s.control, controlclient.HubAccessKind, accessKey)
	if s.control.GetSettings().AreCredentialsSuspended {
		access.KeyHash = nil
	}
	if s.hub.lifetime == nil || !isSameHash(access.KeyHash, s.hub.keyHash) {
		if s.hub.revoke != nil {
			s.hub.revoke()
		}
		s.hub.keyHash = access.KeyHash
		s.hub.lifetime, s.hub.revoke = context.WithCancel(s.lifetime)
	}
	return s.hub
}

// requireHub lets only the enrolled hub call serve, and ends the call when that loses its access.
func (s *Service) requireHub(serve handler) handler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		hub := s.getEnrolledHub()
		if s.control.GetSettings().AreCredentialsSuspended {
			return auth.ErrSuspended
		} else if !hasClientKey(request, hub.keyHash) {
			return api.NewProblem(http.StatusUnauthorized, "cell %q has another hub, or has revoked this one: run "+
				"`faircam cell token` there, and `faircam cell add` at the hub", s.name)
		}
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		defer context.AfterFunc(hub.lifetime, cancel)()
		return serve(writer, request.WithContext(ctx))
	}
}
