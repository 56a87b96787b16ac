package auth

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestStreamsEndWithTheirLinkOrCookie(t *testing.T) {
	service, now := newTestService(t)
	link, _, err := service.AuthenticateLink(service.SignLink(bootstrap, LinkScope{}, now.Add(SessionLifetime)))
	require.NoError(t, err)
	session, err := service.AuthenticateSession(service.CreateSession(bootstrap))
	require.NoError(t, err)
	refreshed, err := service.Refresh(link)
	require.NoError(t, err)
	*now = now.Add(SessionLifetime)
	for _, principal := range []Principal{link, session, refreshed} {
		_, err = service.Refresh(principal)
		require.ErrorIs(t, err, ErrUnauthenticated)
	}
}

func TestSignOutOutlastsTheUnlimitedLinksOfItsSession(t *testing.T) {
	service, now := newTestService(t)
	session, err := service.AuthenticateSession(service.CreateSession(bootstrap))
	require.NoError(t, err)
	link := service.SignLink(session, LinkScope{}, now.Add(100*SessionLifetime))
	require.NoError(t, service.RevokeSession(t.Context(), session))
	require.NoError(t, storeDocument(t.Context(), service.documents, revokedSessionKind, "earlier release", *now, 0))
	*now = now.Add(2 * SessionLifetime)
	require.NoError(t, service.RevokeSession(t.Context(), Principal{subject: subject{SessionID: "other"}}))
	_, _, err = service.AuthenticateLink(link)
	require.ErrorIs(t, err, ErrUnauthenticated)
	require.NotContains(t, service.documents.ListKeys(revokedSessionKind), "earlier release")
}

func TestSignOutsOfOneUserBlockNoOther(t *testing.T) {
	service, now := newTestService(t)
	for index := range maxRevokedSessionsPerCredential {
		require.NoError(t, storeDocument(t.Context(), service.documents, revokedSessionKind, strconv.Itoa(index),
			revokedSession{subject{User: "mei"}, now.Add(time.Hour)}, 0))
	}
	err := service.RevokeSession(t.Context(), Principal{subject: subject{User: "mei", SessionID: "a"}})
	require.ErrorIs(t, err, ErrLimitReached)
	require.NoError(t, service.RevokeSession(t.Context(), Principal{subject: subject{User: "ana", SessionID: "b"}}))
}

func TestSimultaneousSignInsSucceed(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		service, _ := newTestService(t)
		putUser(t, service, Grant{Role: RoleViewer}, new("correct password"))
		require.NoError(t, service.hashSlots.Acquire(t.Context(), maxConcurrentHashes))
		var attempts sync.WaitGroup
		for range 2 * maxFailuresPerUserAndAddress {
			attempts.Go(func() {
				_, err := service.AuthenticatePassword(t.Context(), Login{User: "mei", Password: "correct password"})
				assert.NoError(t, err)
			})
		}
		synctest.Wait() // Every attempt is now in progress.
		service.hashSlots.Release(maxConcurrentHashes)
		attempts.Wait()
	})
}
