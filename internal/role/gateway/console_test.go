package gateway

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cluster"
)

func TestConsoleIsServedWithoutAToken(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	reply := f.send("", http.MethodGet, "/../../", "")
	require.Equal(t, http.StatusOK, reply.status)
	require.Contains(t, reply.body, "<title>faircam</title>")
}

func TestCoverageListsDisarmedCameras(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("platform", "east")
	f.putCamera("tunnel", "east")
	f.send(getAdminToken(), http.MethodPut, "/cameras/tunnel/zones/0/disarm", `{"duration_seconds":60}`)
	waitUntil(t, "the camera is listed", func() bool {
		return strings.Contains(f.get("/coverage").body, `"disarmed_cameras":["tunnel"]`)
	})
	f.advanceClock(2 * time.Minute)
	waitUntil(t, "the camera is not listed", func() bool {
		return !strings.Contains(f.get("/coverage").body, "disarmed_cameras")
	})
}

func TestCoverageCountsEachUnwatchedCameraOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, id := range []string{"disarmed", "stopped", "watched"} {
		f.putCamera(id, "east")
		status := cluster.CameraStatus{Camera: id, State: cluster.CameraRecording, HasPendingCredentials: id == "watched"}
		status.Analysis.Healthy = id != "stopped"
		f.reportStatus(status)
		if id != "watched" {
			f.send(getAdminToken(), http.MethodPut, "/cameras/"+id+"/zones/0/disarm", `{"duration_seconds":600}`)
		}
	}
	var coverage api.Coverage
	waitUntil(t, "the cameras are reported", func() bool {
		coverage, _ = apiclient.Fetch[api.Coverage](t.Context(), f.client, http.MethodGet, "/coverage", nil, nil)
		return coverage.Cameras.Recording == 3
	})
	require.Equal(t, 1, coverage.Sites[0].Watched)
	require.Equal(t, []string{"watched"}, coverage.Sites[0].CamerasWithPendingCredentials)
}

func TestReloadsOfAGrowingPlaylistAreAuditedOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("platform", "east")
	f.advanceClock(time.Minute)
	f.recordFrames("platform", newOpaqueFrames(start, 2*time.Second, 100), 25)
	for range 3 {
		require.Equal(t, http.StatusOK, f.get("/cameras/platform/video.m3u8?end="+start.Add(time.Hour).String()).status)
	}
	f.createToken("viewer")

	var actions []string
	waitUntil(t, "the entries are stored", func() bool {
		entries, err := f.client.ListAuditEntries(t.Context(), time.Time{}, time.Time{})
		actions = convertSlice(entries, func(entry api.AuditEntry) string { return entry.Action })
		return err == nil && slices.Contains(actions, "view_recording") && slices.Contains(actions, "create_token")
	})
	require.Equal(t, []string{"put_camera", "view_recording", "create_token"}, actions)
}

func TestCoverageShowsAConfirmedRemovalAtOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("platform", "east")
	waitUntil(t, "the camera is counted", func() bool { return strings.Contains(f.get("/coverage").body, `"total":1`) })
	require.Equal(t, http.StatusNoContent, f.send(getAdminToken(), http.MethodDelete, "/cameras/platform", "").status)
	require.NotContains(t, f.get("/coverage").body, `"total":1`)
}
