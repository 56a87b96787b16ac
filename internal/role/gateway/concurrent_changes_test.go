package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

const testPassword = "correct horse"

// sendConcurrently returns the sorted statuses of count simultaneous requests.
func sendConcurrently(count int, send func(index int) testResponse) []int {
	statuses := make([]int, count)
	var group sync.WaitGroup
	for index := range statuses {
		group.Go(func() { statuses[index] = send(index).status })
	}
	group.Wait()
	slices.Sort(statuses)
	return statuses
}

// signInAdmin creates an admin and returns the header of its session.
func (g *testGateway) signInAdmin(name string) http.Header {
	_, err := g.client.PutUser(g.t.Context(), name, api.UserSpec{Role: "admin", Password: new(testPassword)})
	require.NoError(g.t, err)
	response := g.send("", http.MethodPost, "/session", fmt.Sprintf(`{"username":%q,"password":%q}`, name, testPassword))
	cookie, _, _ := strings.Cut(response.header.Get("Set-Cookie"), ";")
	return http.Header{"Cookie": {cookie}}
}

func TestOnlyOneChangeAppliesToAnETag(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	gateways, admin := []*testGateway{f.testGateway, f.startGateway(t, "gateway-1")}, getAdminToken()
	receiver := httptest.NewServer(http.NotFoundHandler())
	defer receiver.Close()
	for path, format := range map[string]string{
		"/cameras/a": `{"main_url":"` + cameraURL + `","name":"%d"}`, "/users/mei": `{"role":"viewer","sites":["%d"]}`,
		"/outputs/soc": `{"url":"` + receiver.URL + `/%d"}`,
	} {
		put := func(index int, header http.Header) testResponse {
			return gateways[index%2].send(admin, http.MethodPut, path, fmt.Sprintf(format, index), header)
		}
		putConcurrently := func(firstIndex int, header http.Header) []int {
			return sendConcurrently(4, func(index int) testResponse { return put(firstIndex+index, header) })
		}
		require.Equal(t, []int{200, 412, 412, 412}, putConcurrently(0, http.Header{"If-None-Match": {"*"}}), path)
		etag := put(4, nil).header.Get("ETag")
		if path == "/outputs/soc" { // Outputs are only listed.
			outputs, err := f.client.ListOutputs(t.Context())
			require.NoError(t, err)
			require.Equal(t, etag, outputs[0].ETag)
		} else {
			require.Equal(t, etag, f.get(path).header.Get("ETag"))
		}
		require.Equal(t, []int{200, 412, 412, 412}, putConcurrently(5, http.Header{"If-Match": {etag}}), path)
		require.Equal(t, 412, f.send(admin, http.MethodDelete, path, "", http.Header{"If-Match": {etag}}).status)

		current := http.Header{"If-Match": {"W/" + put(9, nil).header.Get("ETag")}}
		require.Equal(t, 204, f.send(admin, http.MethodDelete, path, "", current).status)
		require.Equal(t, 412, put(9, current).status, "a stale save must not undo a removal")
	}
	results, err := f.client.PutCameras(t.Context(), []api.CameraInput{
		{ID: "a", CameraSpec: api.CameraSpec{MainURL: cameraURL}, IfMatch: `"stale"`},
	})
	require.NoError(t, err)
	require.Equal(t, 412, results[0].Problem.Status)
}

func TestTokensEndWithTheUserWhoCreatedThem(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	createToken := func(token string, header http.Header) string {
		var created api.Token
		response := f.send(token, http.MethodPost, "/tokens", `{"name":"script","role":"admin"}`, header)
		require.NoError(t, json.Unmarshal([]byte(response.body), &created))
		return created.Token
	}
	child := createToken("", f.signInAdmin("mei"))
	tokens := []string{child, createToken(child, nil)}
	listUsers := func(index int) testResponse { return f.send(tokens[index], http.MethodGet, "/users", "") }
	require.Equal(t, []int{200, 200}, sendConcurrently(2, listUsers))
	require.Equal(t, 200, f.send(getAdminToken(), http.MethodPut, "/users/mei", `{"role":"viewer"}`).status)
	require.Equal(t, []int{403, 403}, sendConcurrently(2, listUsers))
	require.NoError(t, f.client.DeleteUser(t.Context(), "mei"))
	require.Equal(t, []int{401, 401}, sendConcurrently(2, listUsers))
}

func TestOneAdminRemains(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	mei := f.signInAdmin("mei")
	for _, body := range []string{
		`{"role":"operator"}`, `{"role":"admin","sites":["a"]}`, `{"role":"admin","password":""}`,
	} {
		require.Equal(t, 409, f.send("", http.MethodPut, "/users/mei", body, mei).status, body)
	}
	require.Equal(t, 409, f.send("", http.MethodDelete, "/users/mei", "", mei).status)

	sessions, names := []http.Header{mei, f.signInAdmin("li")}, []string{"mei", "li"}
	for round := range 10 { // Even rounds demote themselves, and odd rounds each other.
		statuses := sendConcurrently(2, func(index int) testResponse {
			return f.send("", http.MethodPut, "/users/"+names[(index+round)%2], `{"role":"viewer"}`, sessions[index])
		})
		require.Contains(t, [][]int{{200, 403}, {200, 409}}, statuses)
		for _, name := range names {
			require.Equal(t, 200, f.send(getAdminToken(), http.MethodPut, "/users/"+name, `{"role":"admin"}`).status)
		}
	}
}

func TestSimultaneousSignInsSucceed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	// This has Argon2's latency without its CPU time, which depends on the race detector and on the host's load.
	f.server.auth.DeriveKey = func(password, salt []byte) []byte {
		time.Sleep(100 * time.Millisecond)
		return slices.Concat(password, salt)
	}
	f.signInAdmin("mei")
	require.Equal(t, slices.Repeat([]int{200}, 20), sendConcurrently(20, func(int) testResponse {
		return f.send("", http.MethodPost, "/session", `{"username":"mei","password":"`+testPassword+`"}`)
	}))
}

// TestLargeBodiesAreRefusedInBoundedMemory is not parallel, because it measures the process's allocations.
func TestLargeBodiesAreRefusedInBoundedMemory(t *testing.T) {
	f := newFixture(t)
	listEmptyObjects := func(count int) string { return "[" + strings.Repeat("{},", count) + "{}]" }
	for _, test := range []struct{ path, body, expected string }{
		{"/cameras", `{"items":` + listEmptyObjects(1_000_000) + "}", "more than 25000 cameras"},
		{"/cameras", `{"items":` + listEmptyObjects(24_000) + "}", "body.items[0]"},
		{"/cameras", `{"items":[{"zones":` + listEmptyObjects(1_000_000) + "}]}", "send at most 16000"},
		{"/cameras/a", `{"zones":` + listEmptyObjects(300_000) + "}", "send at most 16000"},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		response := f.send(getAdminToken(), http.MethodPut, test.path, test.body)
		runtime.ReadMemStats(&after)
		require.Contains(t, response.body, test.expected)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(128<<20), test.expected)
	}
}

func TestOtherSpellingsOfIDsAndSitesAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("C1", "Old Town")
	f.putCamera("C2", "Old Town")
	newCamera := func(id, site string) api.CameraInput {
		return api.CameraInput{ID: id, CameraSpec: api.CameraSpec{MainURL: cameraURL, Site: site}}
	}
	for _, camera := range []api.CameraInput{
		newCamera("c1", ""), newCamera("C3", "old  town"), newCamera("C2", "OLD TOWN"),
	} {
		_, err := f.client.PutCamera(t.Context(), camera.ID, camera.CameraSpec)
		require.ErrorContains(t, err, "differs only in letter case")
	}
	_, err := f.client.PutUser(t.Context(), "mei", api.UserSpec{Role: "viewer", Sites: []string{"old town"}})
	require.ErrorContains(t, err, `"Old Town" is in use`)
	for site, expected := range map[string]int{"old town": http.StatusUnprocessableEntity, " Old Town": http.StatusOK, "New": http.StatusOK} {
		body := fmt.Sprintf(`{"url":"http://127.0.0.1:1/","sites":[%q]}`, site)
		require.Equal(t, expected, f.send(getAdminToken(), http.MethodPut, "/outputs/dispatch", body).status, site)
	}
	results, err := f.client.PutCameras(t.Context(), []api.CameraInput{
		newCamera("C1", "OLD TOWN"), newCamera("C2", "OLD TOWN"),
	})
	require.NoError(t, err)
	require.Equal(t, []api.CameraResult{{ID: "C1", Outcome: "updated"}, {ID: "C2", Outcome: "updated"}}, results)
}
