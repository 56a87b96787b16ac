package enrollment

import (
	"crypto/tls"
	"encoding/base64"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
)

var recordRole = []cluster.Role{cluster.RoleRecord}

func issueRecordToken(t testing.TB) (*pki.Authority, string) {
	authority, _, err := pki.NewAuthority()
	require.NoError(t, err)
	text, err := IssueToken(authority, Grant{
		Servers: []string{"control:7303"}, Roles: recordRole, ExpiresAt: time.Now().Add(time.Hour),
	})
	require.NoError(t, err)
	return authority, text
}

func TestTokenGrantsOnlyItsRolesUntilItExpires(t *testing.T) {
	authority, text := issueRecordToken(t)
	otherAuthority, _ := issueRecordToken(t)
	require.NoError(t, verifyToken(authority, text+"\r\n", recordRole, time.Now()))
	require.ErrorContains(t, verifyToken(authority, text, recordRole, time.Now().Add(time.Hour)), "expired")
	require.ErrorContains(t, verifyToken(authority, text, AllRoles, time.Now()), "allows only [record]")
	require.ErrorIs(t, verifyToken(otherAuthority, text, recordRole, time.Now()), errMalformedToken)
	for _, change := range []func(*Grant){func(g *Grant) { g.Roles = nil }, func(g *Grant) {
		g.ExpiresAt = g.ExpiresAt.Add(time.Hour)
	}} {
		parsed, err := parseToken(text)
		require.NoError(t, err)
		change(&parsed.Grant)
		data, err := cbor.Marshal(parsed)
		require.NoError(t, err)
		require.ErrorIs(t, verifyToken(authority, tokenPrefix+base64.RawURLEncoding.EncodeToString(data), recordRole,
			time.Now()), errMalformedToken)
	}
}

func TestTokenIsSentOnlyToAControlNodeOfItsCluster(t *testing.T) {
	authority, text := issueRecordToken(t)
	other, _ := issueRecordToken(t)
	for index, test := range []struct {
		issuer, root  *pki.Authority
		role          cluster.Role
		expectedError error
	}{
		{authority, authority, cluster.RoleControl, nil},
		{authority, authority, cluster.RoleDetect, errWrongServer},
		{other, other, cluster.RoleControl, errWrongServer},
		{other, authority, cluster.RoleControl, errWrongServer},
	} {
		credentials, err := test.issuer.IssueCredentials("server", test.role)
		require.NoError(t, err)
		credentials.Node.Certificate += test.root.Root.Certificate
		chain, err := credentials.Node.Parse()
		require.NoError(t, err)
		var requestCount atomic.Int32
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if requestCount.Add(1) == 1 {
				writer.WriteHeader(http.StatusServiceUnavailable) // the client must retry
			}
			_, _ = io.WriteString(writer, "{}")
		}))
		server.TLS, server.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{chain}}, log.New(io.Discard, "", 0)
		server.StartTLS()
		_, err = Join(t.Context(), text, []string{server.Listener.Addr().String()}, Machine{}, time.Minute)
		server.Close()
		require.ErrorIs(t, err, test.expectedError, "case %d", index)
		require.Equal(t, test.expectedError == nil, requestCount.Load() > 0, "case %d", index)
	}
}

func FuzzVerifyToken(f *testing.F) {
	authority, text := issueRecordToken(f)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text string) { require.Error(t, verifyToken(authority, text, AllRoles, time.Now())) })
}
