package gateway

import (
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

func TestRevocationIsConfirmedOnlyIfARestoreWouldKeepIt(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	putUser := func(name, role string) error {
		_, err := f.client.PutUser(ctx, name, api.UserSpec{Role: role})
		return err
	}
	sendDelete := func(path string) error { return f.client.Call(ctx, http.MethodDelete, path, nil, nil, nil) }

	f.stopRecord["record-0"]()
	require.NoError(t, putUser("confirmed", "operator"))
	require.NoError(t, sendDelete("/users/confirmed"))

	f.stopRecord["record-1"]()
	require.NoError(t, putUser("deleted", "operator"))
	require.NoError(t, putUser("demoted", "operator"))
	token, err := f.client.CreateToken(ctx, api.TokenRequest{Name: "script", Role: "viewer"})
	require.NoError(t, err)
	var calls sync.WaitGroup
	for name, revoke := range map[string]func() error{
		"deletion":    func() error { return sendDelete("/users/deleted") },
		"demotion":    func() error { return putUser("demoted", "viewer") },
		"token":       func() error { return sendDelete("/tokens/" + token.ID) },
		"sign-out":    func() error { return sendDelete("/session") },
		"join tokens": func() error { return f.client.RevokeJoinTokens(ctx) },
		"node":        func() error { return f.client.RevokeNode(ctx, "stolen", true) },
	} {
		calls.Go(func() {
			err := revoke()
			assert.Equal(t, http.StatusServiceUnavailable, apiclient.GetStatusCode(err), name)
			assert.ErrorContains(t, err, "the change is in effect, but restoring an earlier backup could undo it", name)
		})
	}
	calls.Wait()
	_, err = f.server.auth.GetUser("deleted")
	require.ErrorIs(t, err, auth.ErrNotFound)
}
