package auth

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
)

const bootstrapToken = "bootstrap-secret"

type memoryDocuments map[string]map[string][]byte

func (d memoryDocuments) Get(kind, key string) ([]byte, int64) {
	return d[kind][key], int64(len(d[kind][key]))
}

func (d memoryDocuments) ListKeys(kind string) []string { return slices.Sorted(maps.Keys(d[kind])) }

// suspensionKind has documents while memoryDocuments is suspended.
const suspensionKind = "suspension"

func (d memoryDocuments) IsSuspended() bool { return len(d[suspensionKind]) > 0 }

func (d memoryDocuments) checkVersions(versions []Version) error {
	for _, version := range versions {
		if _, revision := d.Get(version.Kind, version.Key); revision != version.Revision {
			return errors.New("conflict")
		}
	}
	return nil
}

func (d memoryDocuments) Put(_ context.Context, expected Version, value []byte, guards []Version) error {
	if err := d.checkVersions(append(guards, expected)); err != nil {
		return err
	}
	d[expected.Kind][expected.Key] = value
	return nil
}

func (d memoryDocuments) Delete(_ context.Context, expected Version, guards []Version) error {
	if err := d.checkVersions(append(guards, expected)); err != nil {
		return err
	}
	delete(d[expected.Kind], expected.Key)
	return nil
}

var (
	bootstrap = Principal{Name: "token:bootstrap", subject: subject{TokenID: BootstrapTokenID}}
	changeMei = UserChange{Caller: bootstrap, Name: "mei", Check: func(User) error { return nil }}
)

func newTestService(t testing.TB) (*Service, *time.Time) {
	now, hash := time.Unix(1800000000, 0), sha256.Sum256([]byte(bootstrapToken))
	service, err := NewService(Options{
		Documents:     memoryDocuments{userKind: {}, tokenKind: {}, revokedSessionKind: {}},
		ClusterSecret: make([]byte, 32), BootstrapTokenHash: hash[:], Now: func() time.Time { return now },
	})
	require.NoError(t, err)
	return service, &now
}

func putUser(t *testing.T, service *Service, grant Grant, password *string) {
	_, err := service.PutUser(t.Context(), changeMei, grant, password)
	require.NoError(t, err)
}

func TestTokenNeverExceedsItsUser(t *testing.T) {
	service, _ := newTestService(t)
	putUser(t, service, Grant{RoleOperator, []string{"east", "west"}}, nil)
	for _, grant := range []Grant{{Role: RoleAdmin}, {Sites: []string{"north"}}} {
		_, _, err := service.CreateToken(t.Context(), bootstrap, Token{User: "mei", Grant: grant})
		require.ErrorIs(t, err, ErrExceedsUser)
	}
	_, text, err := service.CreateToken(t.Context(), bootstrap, Token{User: "mei"})
	require.NoError(t, err)

	for _, step := range []struct{ user, expected Grant }{
		{Grant{Role: RoleAdmin}, Grant{RoleOperator, []string{"east", "west"}}},
		{Grant{RoleViewer, []string{"north", "west"}}, Grant{RoleViewer, []string{"west"}}},
	} {
		putUser(t, service, step.user, nil)
		principal, err := service.AuthenticateToken(text)
		require.NoError(t, err)
		require.Equal(t, step.expected, principal.Grant)
	}

	putUser(t, service, Grant{RoleViewer, []string{"north"}}, nil)
	_, err = service.AuthenticateToken(text)
	require.ErrorIs(t, err, ErrUnauthenticated, "no common site must not become every site")

	require.NoError(t, service.deleteDocument(t.Context(), userKind, "mei"))
	putUser(t, service, Grant{Role: RoleAdmin}, nil)
	_, err = service.AuthenticateToken(text)
	require.ErrorIs(t, err, ErrUnauthenticated, "a new user with the same name must not revive the token")
}

func TestRevocationAndExpiryReachDerivedCredentials(t *testing.T) {
	for _, isRevoked := range []bool{true, false} {
		service, now := newTestService(t)
		token, text, err := service.CreateToken(t.Context(), bootstrap, Token{
			Name: "wall", Grant: Grant{Role: RoleViewer}, ExpiresAt: now.Add(time.Minute),
		})
		require.NoError(t, err)
		stored, _ := service.documents.Get(tokenKind, token.ID)
		require.NotContains(t, string(stored), text[len(text)-20:])
		principal, err := service.AuthenticateToken(text)
		require.NoError(t, err)
		cookie, signature := service.CreateSession(principal),
			service.SignLink(principal, LinkScope{Camera: "a"}, now.Add(time.Hour))
		authenticateAll := func() []error {
			_, tokenError := service.AuthenticateToken(text)
			_, sessionError := service.AuthenticateSession(cookie)
			_, _, linkError := service.AuthenticateLink(signature)
			_, refreshError := service.Refresh(principal)
			return []error{tokenError, sessionError, linkError, refreshError}
		}
		require.NoError(t, errors.Join(authenticateAll()...))
		if isRevoked {
			require.NoError(t, service.RevokeToken(t.Context(), bootstrap, token))
		} else {
			*now = now.Add(time.Minute)
		}
		for _, err := range authenticateAll() {
			require.ErrorIs(t, err, ErrUnauthenticated)
		}
	}
}

func TestSessionEnds(t *testing.T) {
	attempt := Login{User: "mei", Password: "caf\u00e9 au lait"}
	for name, endSession := range map[string]func(*Service, Principal, *time.Time) error{
		"sign-out": func(s *Service, p Principal, _ *time.Time) error { return s.RevokeSession(t.Context(), p) },
		"password change": func(s *Service, _ Principal, _ *time.Time) error {
			_, err := s.ChangePassword(t.Context(), attempt, "other")
			return err
		},
		"user deletion": func(s *Service, _ Principal, _ *time.Time) error { return s.DeleteUser(t.Context(), changeMei) },
		"expiry":        func(_ *Service, _ Principal, now *time.Time) error { *now = now.Add(SessionLifetime); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			service, now := newTestService(t)
			putUser(t, service, Grant{Role: RoleViewer}, new("cafe\u0301 au lait"))
			principal, err := service.AuthenticatePassword(t.Context(), attempt)
			require.NoError(t, err)
			cookie := service.CreateSession(principal)
			principal, err = service.AuthenticateSession(cookie)
			require.NoError(t, err)
			require.NoError(t, endSession(service, principal, now))
			_, err = service.AuthenticateSession(cookie)
			require.ErrorIs(t, err, ErrUnauthenticated)
		})
	}
}

func TestRevokedSessionsArePruned(t *testing.T) {
	service, now := newTestService(t)
	for _, id := range []string{"a", "b", "c"} {
		require.NoError(t, service.RevokeSession(t.Context(), Principal{subject: subject{SessionID: id}}))
		*now = now.Add(SessionLifetime * 2 / 3)
	}
	require.Equal(t, []string{"b", "c"}, service.documents.ListKeys(revokedSessionKind))
}

func TestSuspensionRefusesEveryKindOfCredential(t *testing.T) {
	service, now := newTestService(t)
	putUser(t, service, Grant{Role: RoleViewer}, new("correct password"))
	login := Login{User: "mei", Password: "correct password"}
	principal, err := service.AuthenticatePassword(t.Context(), login)
	require.NoError(t, err)
	_, token, err := service.CreateToken(t.Context(), principal, Token{Name: "wall", User: "mei"})
	require.NoError(t, err)
	cookie, link := service.CreateSession(principal), service.SignLink(principal, LinkScope{}, now.Add(time.Hour))
	requireResults := func(expected error) {
		results := map[string]error{}
		_, results["password"] = service.AuthenticatePassword(t.Context(), login)
		_, results["token"] = service.AuthenticateToken(token)
		_, results["session"] = service.AuthenticateSession(cookie)
		_, _, results["link"] = service.AuthenticateLink(link)
		_, results["stream"] = service.Refresh(principal)
		for kind, err := range results {
			require.ErrorIs(t, err, expected, kind)
		}
	}
	service.documents.(memoryDocuments)[suspensionKind] = service.documents.(memoryDocuments)[userKind]
	requireResults(ErrSuspended)
	delete(service.documents.(memoryDocuments), suspensionKind)
	requireResults(nil)
}

func TestFailedLoginsAreLimitedByAddress(t *testing.T) {
	service, now := newTestService(t)
	putUser(t, service, Grant{Role: RoleViewer}, new("correct password"))
	signIn := func(address, password string) error {
		_, err := service.AuthenticatePassword(t.Context(), Login{User: "mei", Password: password, ClientAddress: address})
		return err
	}
	for range maxFailuresPerUserAndAddress {
		require.ErrorIs(t, signIn("first", "guess"), ErrUnauthenticated)
	}
	require.ErrorIs(t, signIn("first", "correct password"), ErrThrottled)
	require.NoError(t, signIn("second", "correct password"))
	*now = now.Add(ThrottleWindow)
	require.NoError(t, signIn("first", "correct password"))

	putUser(t, service, Grant{Role: RoleViewer}, new(""))
	require.ErrorIs(t, signIn("first", ""), ErrUnauthenticated)
}

func FuzzOnlyIssuedCredentialsAuthenticate(f *testing.F) {
	service, now := newTestService(f)
	admin, err := service.AuthenticateToken(bootstrapToken)
	require.NoError(f, err)
	admin.subject.SessionID = "fixed"
	cookie := service.CreateSession(admin)
	signature := service.SignLink(admin, LinkScope{Camera: "a", Interval: clock.Interval{End: 5}}, now.Add(time.Hour))
	for _, seed := range []string{
		"", ".", bootstrapToken, cookie, signature, cookie[1:], strings.ToUpper(signature), "fct_" + admin.GetTokenID() + "_",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, err := service.AuthenticateToken(text)
		require.Equal(t, text == bootstrapToken, err == nil)
		_, err = service.AuthenticateSession(text)
		require.Equal(t, text == cookie, err == nil)
		_, _, err = service.AuthenticateLink(text)
		require.Equal(t, text == signature, err == nil)
	})
}

func TestTokenOfAnEarlierReleaseEndsWithItsCreator(t *testing.T) {
	service, now := newTestService(t)
	putUser(t, service, Grant{Role: RoleAdmin}, nil)
	hash := sha256.Sum256([]byte("fct_old_secret"))
	require.NoError(t, storeDocument(t.Context(), service.documents, tokenKind, "old", Token{
		ID: "old", Grant: Grant{Role: RoleAdmin}, Hash: hash[:], CreatedBy: "mei", CreatedAt: *now,
	}, 0))
	_, err := service.AuthenticateToken("fct_old_secret")
	require.NoError(t, err)
	require.NoError(t, service.deleteDocument(t.Context(), userKind, "mei"))
	*now = now.Add(time.Second)
	putUser(t, service, Grant{Role: RoleAdmin}, nil)
	_, err = service.AuthenticateToken("fct_old_secret")
	require.ErrorIs(t, err, ErrUnauthenticated)
}

func TestExpiredTokensDoNotBlockNewOnes(t *testing.T) {
	service, now := newTestService(t)
	for index := range MaxTokenCount {
		token := Token{ID: strconv.Itoa(index), ExpiresAt: now.Add(time.Duration(index+1) * time.Hour)}
		require.NoError(t, storeDocument(t.Context(), service.documents, tokenKind, token.ID, token, 0))
	}
	for _, step := range []struct {
		elapsed  time.Duration
		expected error
	}{{0, ErrLimitReached}, {time.Hour, nil}, {0, ErrLimitReached}} {
		*now = now.Add(step.elapsed)
		_, _, err := service.CreateToken(t.Context(), bootstrap, Token{Grant: Grant{Role: RoleViewer}})
		require.ErrorIs(t, err, step.expected)
	}
}
