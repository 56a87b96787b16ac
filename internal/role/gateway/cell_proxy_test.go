package gateway

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

func TestHubAnswersEveryCameraRouteLikeItsCell(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	north := central.startCell(t, "north", "east", "west")
	start := north.getTime()
	north.recordFrames("north.east", newOpaqueFrames(start, time.Second, 100), 25)
	north.advanceClock(time.Minute)
	alertID := north.storeAlert("north.east", start)
	central.waitForAlert(alertID, api.AlertOpen)
	query := fmt.Sprintf("?start=%s&end=%s", start, start.Add(time.Second))
	operations := slices.DeleteFunc(listDocumentedOperations(central), func(operation documentedOperation) bool {
		isOfCamera := strings.Contains(operation.path, "{id}") || strings.Contains(operation.path, "{alert_id}")
		return !isOfCamera || slices.Contains([]string{"view_live_stream", "remove_camera"}, operation.OperationID)
	})
	for _, grant := range [][2]string{{"viewer", "east"}, {"admin", "east"}, {"admin", "west"}} {
		hubToken, cellToken := central.createToken(grant[0], grant[1]).Token, north.createToken(grant[0], grant[1]).Token
		for _, operation := range operations {
			path := operation.buildPath("north.east", alertID) + query
			direct, forwarded := north.send(cellToken, operation.method, path, ""), central.send(hubToken, operation.method, path, "")
			require.Equal(t, direct.status, forwarded.status, "%s as %s: %s", operation.OperationID, grant, forwarded.body)
			if direct.status == http.StatusOK && direct.header.Get("Content-Type") == "video/mp4" {
				require.Equal(t, direct.body, forwarded.body)
			}
		}
	}
	partial := central.send(getAdminToken(), http.MethodGet, "/cameras/north.east/video.mp4"+query, "",
		http.Header{"Range": {"bytes=0-9"}})
	require.Equal(t, http.StatusPartialContent, partial.status)
	require.Len(t, partial.body, 10)
	require.Equal(t, north.get("/evidence-key.pem").body, central.get("/evidence-key.pem?cell=north").body)
	waitUntil(t, "both clusters have audited the export", func() bool {
		return strings.Contains(central.get("/audit?action=export_video&site=east").body, `"cell":"north"`) &&
			strings.Contains(north.get("/audit?action=export_video").body, `"user":"hub:token:viewer"`)
	})
}

func TestHubsLinkPlaysACellsVideoUntilTheHubRevokesIt(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	north := central.startCell(t, "north", "east")
	start := north.getTime()
	north.recordFrames("north.east", newOpaqueFrames(start, 3*time.Second, 100), 25)
	north.advanceClock(time.Minute)
	token := central.createToken("viewer", "east")
	link, err := apiclient.Fetch[api.PlaybackLink](t.Context(), central.newClient(token.Token), http.MethodPost,
		"/cameras/north.east/playback-links", nil,
		api.PlaybackLinkRequest{Start: new(start.Add(time.Second / 2).Std()), End: new(start.Add(2 * time.Second).Std())})
	require.NoError(t, err)
	path := strings.TrimPrefix(link.HLSURL, central.url+api.BasePath)
	playlist := central.send("", http.MethodGet, path, "")
	segmentPath := "/cameras/north.east/" + regexp.MustCompile(`hls/segment\S+`).FindString(playlist.body)
	require.Equal(t, http.StatusOK, central.send("", http.MethodGet, segmentPath, "").status, playlist.body)
	longerPath := strings.Replace(path, "&end=", "&end="+start.Add(3*time.Second).String()+"&former=", 1)
	require.Equal(t, http.StatusForbidden, central.send("", http.MethodGet, longerPath, "").status)
	require.Equal(t, http.StatusUnauthorized, north.send("", http.MethodGet, path, "").status)
	require.NoError(t, central.client.RevokeToken(t.Context(), token.ID))
	require.Equal(t, http.StatusUnauthorized, central.send("", http.MethodGet, segmentPath, "").status)
}

func TestHubAdministersACell(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	north := central.startCell(t, "north", "east")
	spec := api.CameraSpec{MainURL: cameraURL, Site: "east"}
	batch := []api.CameraInput{{ID: "north.gate", CameraSpec: spec}, {ID: "own", CameraSpec: spec}, {ID: "north.bad"}}
	_, err := central.client.PutCamerasAtomically(t.Context(), batch)
	requireProblem(t, err, http.StatusUnprocessableEntity, "a batch for each cell")
	results, err := central.client.PutCameras(t.Context(), batch)
	require.NoError(t, err)
	require.Equal(t, []string{api.OutcomeCreated, api.OutcomeCreated, api.OutcomeFailed},
		convertSlice(results, func(result api.CameraResult) string { return result.Outcome }))
	require.Contains(t, north.get("/cameras/north.gate").body, `"cell":"north"`)

	holds := fmt.Sprintf(`{"start":%q,"end":%q,"cameras":["north.east",%%q]}`, north.getTime(), north.getTime().Add(time.Second))
	require.Contains(t, central.send(getAdminToken(), http.MethodPost, "/case-holds", fmt.Sprintf(holds, "own")).body, "for each cell")
	require.Equal(t, http.StatusCreated, central.send(getAdminToken(), http.MethodPost, "/case-holds", fmt.Sprintf(holds, "north.gate")).status)
	require.Contains(t, north.get("/holds").body, `"created_by":"hub:token:bootstrap"`)

	addressed := &testGateway{t: t, url: central.url + "/cells/north"}
	require.Contains(t, addressed.get("/status").body, `"cell":"north"`)
	require.Equal(t, http.StatusUnauthorized, addressed.send("", http.MethodGet, "/status", "").status)
	require.Equal(t, http.StatusForbidden, addressed.send(central.createToken("admin", "east").Token, http.MethodGet, "/users", "").status)
	_, tokenErr := addressed.newClient(getAdminToken()).CreateToken(t.Context(), api.TokenRequest{Name: "wall", Role: "viewer"})
	requireProblem(t, tokenErr, http.StatusForbidden, "through the hub")
	require.NotContains(t, north.get("/tokens").body, "wall")
	_, tokenErr = addressed.newClient(getAdminToken()).CreateCellToken(t.Context())
	requireProblem(t, tokenErr, http.StatusForbidden, "through the hub")
	created := north.createToken("viewer", "east")
	require.Equal(t, http.StatusOK, north.send(created.Token, http.MethodGet, "/cameras", "").status)
	require.Equal(t, http.StatusUnauthorized, central.send(created.Token, http.MethodGet, "/cameras", "").status)
	require.Contains(t, addressed.send(getAdminToken(), http.MethodDelete, "/tokens/bootstrap", "").body, "no admin")
	require.Equal(t, http.StatusNotFound, (&testGateway{t: t, url: central.url + "/cells/south"}).get("/status").status)
}

// A mock takes the place of an enrolled cell, with that cell's certificate.
func TestStolenCellLearnsNoCredentialAndControlsNoPage(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	north, south := central.startCell(t, "north", "east"), central.startCell(t, "south", "west")
	received := make(chan http.Header, 10)
	mock := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set(federation.TimeHeader, strconv.FormatInt(time.Now().UnixNano(), 10))
		header.Set("Set-Cookie", "session=stolen")
		header.Set("Location", "/api/v1/users")
		header.Set("Content-Type", cmp.Or(request.URL.Query().Get("type"), "application/json"))
		if strings.HasPrefix(request.URL.Path, api.BasePath) {
			received <- request.Header
			status, _ := strconv.Atoi(request.URL.Query().Get("status"))
			writer.WriteHeader(status)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		for request.URL.Path == federation.FollowPath && concurrency.Sleep(request.Context(), api.KeepaliveInterval) {
			_, _ = writer.Write(federation.EncodeMessage(federation.Batch{}))
			writer.(http.Flusher).Flush()
		}
	}))
	certificate, err := north.server.env.Credentials.Node.Parse()
	require.NoError(t, err)
	mock.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	mock.StartTLS()
	defer mock.Close()
	defer central.stop()
	north.link.Connect(mock.Listener.Addr().String())
	north.stop()
	read := func(query string) testResponse {
		return central.send(getAdminToken(), http.MethodGet, "/cameras/north.east?"+query, "", http.Header{"Cookie": {"a=b"}})
	}
	var reply testResponse
	waitUntil(t, "the mock answers", func() bool {
		reply = read("status=200")
		return reply.status == http.StatusOK
	})
	require.Empty(t, reply.header.Get("Set-Cookie")+reply.header.Get("Location"))
	for query, expected := range map[string]int{
		"status=200&type=text/html": http.StatusBadGateway, "status=404&type=text/html": http.StatusBadGateway,
		"status=302": http.StatusBadGateway, "status=401": http.StatusBadGateway,
	} {
		require.Equal(t, expected, read(query).status, query)
	}

	header := receiveValue(t, received)
	require.NotContains(t, fmt.Sprint(header), getAdminToken())
	require.Empty(t, header.Get("Cookie"))
	require.Equal(t, http.StatusUnauthorized, central.send("", http.MethodGet, "/status", "", header).status)
	require.Equal(t, http.StatusUnauthorized, south.send("", http.MethodGet, "/status", "", header).status)
	tlsConfig, err := south.server.env.Credentials.NewTLSConfig()
	require.NoError(t, err)
	replayed, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+south.link.Address+api.BasePath+"/status", nil)
	require.NoError(t, err)
	replayed.Header = header
	response, err := (&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}).RoundTrip(replayed)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
}
