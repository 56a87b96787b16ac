package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cluster"
)

func TestCameraRoundTripsWithoutItsPassword(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	require.JSONEq(t, `{"items":[]}`, f.get("/cameras").body)
	created := f.send(getAdminToken(), http.MethodPut, "/cameras/gate.1",
		`{"main_url":"rtsp://admin:hunter2@127.0.0.1/main","name":"<b>閘</b>"}`,
		http.Header{"Content-Type": {"application/x-www-form-urlencoded"}})
	require.Equal(t, http.StatusOK, created.status, created.body)
	f.reportStatus(cluster.CameraStatus{
		Camera: "gate.1", State: cluster.CameraRecording,
		Stages:   []cluster.StageStatus{{Stage: "encode", QueueDepth: 3, Wait: time.Second}},
		Analysis: cluster.LaneStatus{SamplingFPS: 5, FramesAnalyzed: 7, FramesSkipped: 2},
	})
	var fetched testResponse
	waitUntil(t, "the gateway has the capture node's report", func() bool {
		fetched = f.get("/cameras/gate.1")
		return !strings.Contains(fetched.body, `"cause":"starting"`)
	})
	var fields map[string]any
	require.NoError(t, json.Unmarshal([]byte(fetched.body), &fields))
	require.Subset(t, fields, map[string]any{
		"id": "gate.1", "main_url": "rtsp://127.0.0.1/main", "sub_url": "", "username": "admin", "name": "<b>閘</b>",
		"site": "", "bitrate_mbps": 4.0,
		"priority": "normal", "detector": "motion", "zones": []any{}, "state": "recording", "owner": "capture-0",
		"acknowledged_until": nil,
		"sampling_fps":       5.0, "frames_analyzed": 7.0, "frames_skipped": 2.0,
		"stages": []any{map[string]any{"stage": "encode", "queue_depth": 3.0, "in_flight": 0.0, "wait_ms": 1000.0}},
	})
	require.NotContains(t, fields, "password")

	resent := f.send(getAdminToken(), http.MethodPut, "/cameras/gate.1", "\ufeff"+fetched.body)
	require.Equal(t, http.StatusOK, resent.status, resent.body)
	results, err := f.client.ProbeCamera(t.Context(), "gate.1")
	require.NoError(t, err)
	require.Equal(t, []api.ProbeResult{{Stream: "main", URL: "rtsp://127.0.0.1/main", Node: "capture-0", OK: true,
		Codec: "H.264"}}, results)
	require.NotContains(t, created.body+fetched.body+resent.body+f.get("/cameras").body+f.get("/audit").body, "hunter2")
}

func TestBadRequestsGetProblemDetails(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	const secretURL = `"main_url":"rtsp://admin:hunter2@127.0.0.1/main"`
	for _, test := range []struct {
		request, body string
		status        int
		detail        string
	}{
		{"PUT /cameras/b", `{"password":"hunter2"}`, 422, "main_url"},
		{"PUT /cameras/b", `{"password":"hunter2",`, 400, "body: unexpected end of JSON"},
		{"PUT /cameras/b", `"hunter2"`, 422, "body: expected object"},
		{"PUT /cameras/b", `{` + secretURL + `,"pasword":"hunter2"}`, 422, "body.pasword: unknown field"},
		{"PUT /cameras/b", `{` + secretURL + `,"bitrate_mbps":"fast"}`, 422, `body.bitrate_mbps is "fast": expected number`},
		{"PUT /cameras/b", `{` + secretURL + `,"bitrate_mbps":0}`, 422, "body.bitrate_mbps is 0"},
		{
			"PUT /cameras/b", `{` + secretURL + `,"priority":"urgent"}`, 422,
			`body.priority is "urgent": use one of ["normal" "high" "critical"]`,
		},
		{"PUT /cameras/b", `{` + secretURL + `,"zones":[[[0,0,0],[1,0],[1,1]]]}`, 422, "body.zones[0][0]"},
		{"PUT /cameras/b", `{` + secretURL + `,"name":"` + strings.Repeat("x", 1<<20) + `"}`, 413, "1048576"},
		{"PUT /cameras/b", `{` + secretURL + `,"bitrate_mbps":90000}`, 503, "record_network"},
		{"PUT /cameras/b%2Fc", `{` + secretURL + `}`, 422, `path.id is "b/c"`},
		{"GET /cameras/b", "", 404, `camera "b" does not exist`},
		{"GET /cameras?limit=0", "", 422, "query.limit is 0"},
		{"GET /cameras?cursor=x", "", 422, `query.cursor is "x"`},
		{"GET /cameras/a/segments?start=yesterday", "", 422, `query.start is "yesterday": use an RFC 3339 time`},
		{"GET /cameras/a/gaps?start=2027-01-02T00:00:00+08:00&end=2027-01-01T00:00:00Z", "", 422, "it is before start"},
		{"GET /cameras/a/segments/first", "", 404, `segment ID "first"`},
		{"GET /cameras/a/segments/9-9", "", 404, "segment 9-9"},
		{"GET /cameras/a/video.mp4?start=0001-01-01T00:00:00Z&end=9999-01-01T00:00:00Z", "", 404, "has no video"},
		{"GET /cameras/a/live.m3u8", "", 404, "has no video"},
		{"PUT /cameras/a/zones/1/disarm", `{"duration_seconds":5}`, 422, "path.zone is 1"},
		{"PUT /cameras/a/zones/0/disarm", `{"duration_seconds":1e9}`, 422, "body.duration_seconds"},
		{"POST /cameras/a/holds", `{"start":"2001-01-01T00:00:00Z","end":"2001-01-02T00:00:00Z"}`, 422, "would keep nothing"},
		{"GET /alerts?camera=b", "", 404, `camera "b" does not exist`},
		{"GET /alerts/unknown", "", 404, `alert "unknown"`},
		{"GET /events?type=alarm", "", 422, `query.type is "alarm"`},
		{"GET /events?cursor=wrong", "", 422, `query.cursor is "wrong"`},
		{"PUT /users/mei", `{"role":"viewer","password":"hunter2"}`, 422, "body.password: it is too short"},
		{"PUT /users/mei", `{"role":"viewer","sites":[" "]}`, 422, "body.sites[0]"},
		{"POST /nodes/nobody/drain", "", 404, "nobody"},
		{"POST /cameras/a", "", 405, "use GET, PUT, DELETE"},
		{"GET /camera", "", 404, "openapi.json"},
	} {
		method, path, _ := strings.Cut(test.request, " ")
		response := f.send(getAdminToken(), method, path, test.body)
		var problem api.Problem
		assert.NoError(t, json.Unmarshal([]byte(response.body), &problem), test.request)
		assert.Equal(t, []any{test.status, test.status, "application/problem+json"},
			[]any{response.status, problem.Status, response.header.Get("Content-Type")}, test.request)
		assert.Contains(t, problem.Detail, test.detail, test.request)
		assert.NotContains(t, response.body, "hunter2", test.request)
		assert.Equal(t, test.status == 503, response.header.Get("Retry-After") != "" && problem.Resource != "", test.request)
	}
}

func newCameraBatch(count int) []api.CameraInput {
	batch := make([]api.CameraInput, count)
	for index := range batch {
		batch[index] = api.CameraInput{ID: fmt.Sprintf("camera-%05d", index), CameraSpec: api.CameraSpec{
			MainURL: cameraURL, SubURL: cameraURL, Site: fmt.Sprint("site-", index/40), BitrateMbps: 0.01,
		}}
	}
	return batch
}

func TestBatchIsRepeatableAndListsPage(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	batch := newCameraBatch(5)
	batch[1].MainURL, batch[3].ID = "", batch[2].ID
	getOutcomes := func(results []api.CameraResult, err error) string {
		require.NoError(t, err)
		return strings.Join(convertSlice(results, func(result api.CameraResult) string { return result.Outcome }), " ")
	}
	require.Equal(t, "created failed created failed created", getOutcomes(f.client.ValidateCameras(t.Context(), batch)))
	require.Equal(t, "created failed created failed created", getOutcomes(f.client.PutCameras(t.Context(), batch)))
	batch[4].Name = "renamed"
	require.Equal(t, "unchanged failed unchanged failed updated", getOutcomes(f.client.PutCameras(t.Context(), batch)))

	cameras, err := apiclient.ListAll[api.Camera](t.Context(), f.client, "/cameras", url.Values{"limit": {"1"}})
	require.NoError(t, err)
	require.Equal(t, []string{batch[0].ID, batch[2].ID, batch[4].ID},
		convertSlice(cameras, func(camera api.Camera) string { return camera.ID }))
	require.NotContains(t, f.get("/cameras?limit=3").body, "next_cursor")
}

func TestDisarmedZoneArmsAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	for _, arm := range []func(){
		func() { f.advanceClock(time.Minute) },
		func() { f.send(getAdminToken(), http.MethodDelete, "/cameras/a/zones/0/disarm", "") },
	} {
		f.send(getAdminToken(), http.MethodPut, "/cameras/a/zones/0/disarm", `{"duration_seconds":60}`)
		require.Contains(t, f.get("/cameras/a").body, `"disarmed_zones":[{"zone":0`)
		arm()
		require.NotContains(t, f.get("/cameras/a").body, "disarmed_zones")
	}
}
