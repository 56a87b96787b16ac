package gateway

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

type providerClaims = map[string]any

// providerFixture has a provider whose token endpoint returns the code as the ID token. The browser tests use a real one.
type providerFixture struct {
	*fixture
	key    *ecdsa.PrivateKey
	issuer string
	isDown atomic.Bool
}

func newProviderFixture(t *testing.T) *providerFixture {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	f := &providerFixture{key: key}
	discovery := &oidctest.Server{
		PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "key", Algorithm: oidc.ES256}}, Algorithms: []string{oidc.ES256},
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case f.isDown.Load():
			http.Error(writer, "echo of the request", http.StatusBadGateway)
		case request.URL.Path == "/token":
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(providerClaims{"access_token": "unused", "id_token": request.FormValue("code")})
		default:
			discovery.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	discovery.SetIssuer(server.URL)
	f.issuer = server.URL
	f.fixture = newFixture(t, func(config *Config) { config.SingleSignOn.Issuer, config.SingleSignOn.ClientID = f.issuer, "console" })
	waitUntil(t, "the cluster version allows groups", func() bool {
		return f.send(getAdminToken(), http.MethodPut, "/groups/east", `{"role":"operator","sites":["east"]}`).status == http.StatusOK
	})
	return f
}

func (f *providerFixture) putGroup(name, spec string) {
	response := f.send(getAdminToken(), http.MethodPut, apiclient.BuildPath("groups", name), spec)
	require.Equal(f.t, http.StatusOK, response.status, response.body)
}

// signIn signs in as mei of the group east, except for overrides, and returns the reply and its cookie.
func (f *providerFixture) signIn(overrides providerClaims) (testResponse, http.Header) {
	var started api.Authorization
	response := f.send("", http.MethodGet, "/session/provider/authorization?redirect_uri=http://console/", "")
	require.NoError(f.t, json.Unmarshal([]byte(response.body), &started))
	location, err := url.Parse(started.URL)
	require.NoError(f.t, err)
	claims := providerClaims{
		"iss": f.issuer, "aud": "console", "sub": "1", "exp": time.Now().Add(time.Hour).Unix(), "nonce": location.Query().Get("nonce"),
		"preferred_username": "Mei", "groups": []string{"east", "unlisted"},
	}
	maps.Copy(claims, overrides)
	encoded, _ := json.Marshal(claims)
	body, _ := json.Marshal(api.SignIn{Authorization: &api.AuthorizationCode{
		Code: oidctest.SignIDToken(f.key, "key", oidc.ES256, string(encoded)), CodeVerifier: started.CodeVerifier,
	}})
	response = f.send("", http.MethodPost, "/session", string(body))
	return response, extractCookie(response)
}

func extractCookie(response testResponse) http.Header {
	cookie, _ := http.ParseSetCookie(response.header.Get("Set-Cookie"))
	if cookie == nil {
		return nil
	}
	return http.Header{"Cookie": {cookie.Name + "=" + cookie.Value}}
}

func (f *providerFixture) getSession(cookie http.Header) testResponse {
	return f.send("", http.MethodGet, "/session", "", cookie)
}

func TestSingleSignOnFollowsTheGroups(t *testing.T) {
	t.Parallel()
	f := newProviderFixture(t)
	f.putGroup("/staff/west, day", `{"role":"operator","sites":["west"]}`)
	f.putGroup("everybody", `{"role":"viewer"}`)
	response, cookie := f.signIn(providerClaims{"groups": []string{"everybody", "east", "/staff/west, day"}})
	require.JSONEq(t, `{"name":"mei","user":"mei","role":"operator","sites":["east","west"],"single_sign_on":true}`, response.body)

	f.putGroup("east", `{"role":"viewer","sites":["east"]}`)
	require.Contains(t, f.getSession(cookie).body, `"role":"operator","sites":["west"]`)
	require.Equal(t, http.StatusNoContent, f.send(getAdminToken(), http.MethodDelete, apiclient.BuildPath("groups", "/staff/west, day"), "").status)
	require.Contains(t, f.getSession(cookie).body, `"role":"viewer","sites":[]`)
	require.Len(t, listPages[api.Group](t, f.client, "/groups", ""), 2)

	response, _ = f.signIn(providerClaims{"groups": "east"})
	require.Contains(t, response.body, `"role":"viewer","sites":["east"]`)
	response, _ = f.signIn(providerClaims{"groups": []string{"unlisted"}})
	require.Equal(t, http.StatusForbidden, response.status)
	require.Contains(t, response.body, "unlisted")
	require.Equal(t, http.StatusUnauthorized, f.getSession(cookie).status, "the user has left its groups")
	response, _ = f.signIn(nil)
	require.Equal(t, http.StatusOK, response.status, response.body)
	require.Equal(t, http.StatusUnauthorized, f.getSession(cookie).status, "an ended session stays ended")
}

func TestSingleSignOnRefusesBadAssertions(t *testing.T) {
	t.Parallel()
	f := newProviderFixture(t)
	_, err := f.client.PutUser(t.Context(), "local", api.UserSpec{Role: "admin"})
	require.NoError(t, err)
	response, _ := f.signIn(nil)
	require.Equal(t, http.StatusOK, response.status, response.body)
	for expected, overrides := range map[string]providerClaims{
		"different provider": {"iss": "https://other.example"}, "audience": {"aud": "other"}, "expired": {"exp": 1},
		"nonce": {"nonce": "other"}, "no sub": {"sub": ""}, "--oidc-groups-claim": {"groups": 7},
		"expected a user name": {"preferred_username": nil}, "1 to 64 letters": {"preferred_username": "token:bootstrap"},
		`\"local\" belongs to another user`: {"preferred_username": "local"}, `\"mei\" belongs to another user`: {"sub": "2"},
	} {
		response, cookie := f.signIn(overrides)
		require.Equal(t, http.StatusForbidden, response.status, expected)
		require.Contains(t, response.body, expected)
		require.Nil(t, cookie)
	}
	f.key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	response, _ = f.signIn(nil)
	require.Contains(t, response.body, "signature")
}

func TestAccessFromSingleSignOnDoesNotOutliveItsSession(t *testing.T) {
	t.Parallel()
	f := newProviderFixture(t)
	f.putGroup("east", `{"role":"admin"}`)
	_, cookie := f.signIn(nil)
	for _, call := range [][3]string{
		{http.MethodPost, "/tokens", `{"name":"own","role":"admin"}`}, {http.MethodPost, "/tokens", `{"name":"own","user":"mei"}`},
		{http.MethodPut, "/users/mei", `{"role":"admin","password":"correct horse"}`},
		{http.MethodDelete, "/tokens/bootstrap", ""}, // the last local admin
	} {
		response := f.send("", call[0], call[1], call[2], cookie)
		require.Equal(t, http.StatusConflict, response.status, "%v: %s", call, response.body)
	}
	f.advanceClock(auth.SessionLifetime - time.Hour)
	renewal := f.getSession(cookie)
	require.Equal(t, http.StatusOK, renewal.status)
	f.advanceClock(2 * time.Hour)
	require.Equal(t, http.StatusUnauthorized, f.getSession(extractCookie(renewal)).status)
}

func TestPasswordsAndSessionsWorkWhileTheProviderIsDown(t *testing.T) {
	t.Parallel()
	f := newProviderFixture(t)
	_, err := f.client.PutUser(t.Context(), "local", api.UserSpec{Role: "viewer", Password: new("correct horse")})
	require.NoError(t, err)
	_, cookie := f.signIn(nil)
	f.isDown.Store(true)
	response, _ := f.signIn(nil)
	require.Equal(t, http.StatusFailedDependency, response.status, response.body)
	require.NotContains(t, response.body, "echo")
	require.Equal(t, http.StatusOK, f.send("", http.MethodPost, "/session", `{"username":"local","password":"correct horse"}`).status)
	require.Equal(t, http.StatusOK, f.getSession(cookie).status)
	require.NoError(t, f.client.DeleteUser(t.Context(), "mei"))
	require.Equal(t, http.StatusUnauthorized, f.getSession(cookie).status)
}
