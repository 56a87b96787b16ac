package gateway

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// readManifestGaps returns the gaps in the manifest of an evidence.zip, or of the first camera of a case.zip.
func (g *testGateway) readManifestGaps(path string) []evidence.Gap {
	response := g.get(path)
	require.Equal(g.t, http.StatusOK, response.status, response.body)
	archive, err := zip.NewReader(strings.NewReader(response.body), int64(len(response.body)))
	require.NoError(g.t, err)
	file, err := archive.File[len(archive.File)-1].Open()
	require.NoError(g.t, err)
	var document struct {
		Gaps    []evidence.Gap
		Cameras []evidence.Manifest
	}
	require.NoError(g.t, json.NewDecoder(file).Decode(&document))
	if len(document.Cameras) > 0 {
		return document.Cameras[0].Gaps
	}
	return document.Gaps
}

func TestSpooledVideoIsNeitherOmittedNorDenied(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.reportStatus(cluster.CameraStatus{
		Camera: "a", State: cluster.CameraSpooling, ReceivedUntil: start.Add(2 * time.Minute),
	})
	f.recordFrames("a", newOpaqueFrames(start, time.Second, 100), 25)
	f.advanceClock(2 * time.Minute)
	f.waitForStatus(fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start, start.Add(2*time.Second)), 503)
	stored, spooled := start.Add(time.Second).String(), start.Add(3*time.Second).String()
	for query, expected := range map[string][]int{
		"?end=" + stored:                       {200, 200, 200},
		"?end=" + spooled:                      {503, 503, 200},
		"?start=" + stored + "&end=" + spooled: {503, 503, 503},
		"?start=" + spooled:                    {503, 503, 503},
		"":                                     {200, 200, 200},
	} {
		assert.Equal(t, expected, convertSlice([]string{"video.mp4", "video.m3u8", "evidence.zip"}, func(name string) int {
			return f.get("/cameras/a/" + name + query).status
		}), query)
	}
	for _, path := range []string{
		"/cameras/a/live.m3u8", "/alerts/" + f.storeAlert("a", start.Add(time.Minute)) + "/frame.mp4",
	} {
		assert.Equal(t, http.StatusServiceUnavailable, f.get(path).status, path)
	}
	gaps := f.readManifestGaps("/case.zip?camera=a&start=" + stored + "&end=" + spooled)
	require.Equal(t, evidence.CauseNotYetAcknowledged, gaps[0].Cause)
}

func TestManifestDoesNotCallTheVideoOfASilentOwnerLost(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.recordFrames("a", newOpaqueFrames(start, time.Second, 100), 25)
	f.recordFrames("a", newOpaqueFrames(start.Add(2*time.Second), time.Second, 100), 25)
	isolated := f.startGateway(t, "gateway-1")
	isolated.advanceClock(time.Minute)
	isolated.blockTraffic("capture-0")
	defer isolated.blockTraffic()
	f.isPaused.Store(true)
	query := fmt.Sprintf("?start=%s&end=%s", start, start.Add(10*time.Second))
	isolated.waitForStatus("/cameras/a/video.mp4"+query, http.StatusServiceUnavailable)
	gaps := isolated.readManifestGaps("/cameras/a/evidence.zip" + query)
	require.Equal(t, []string{string(cluster.CauseCaptureFailover), evidence.CauseNotYetAcknowledged},
		convertSlice(gaps, func(gap evidence.Gap) string { return gap.Cause }))
}

// replaceOwner cuts the owner of a camera off from control, and makes the fixture play its successor.
func (f *fixture) replaceOwner(cameraID string) (former *testCaptureNode) {
	former, f.testCaptureNode = f.testCaptureNode, startCaptureNode(f.t, f.control, "capture-1")
	former.captureView.Close()
	waitUntil(f.t, "capture-1 owns the camera", func() bool {
		camera, _ := f.captureView.GetCamera(cameraID)
		return camera.Owner == "capture-1"
	})
	return former
}

func TestVideoThatAFormerOwnerHasSpooledIsNotOmitted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.recordFrames("a", newOpaqueFrames(start, time.Second, 100), 25)
	former := f.replaceOwner("a")
	f.recordFrames("a", newOpaqueFrames(start.Add(2*time.Second), 2*time.Second, 100), 25)
	former.reportStatus(cluster.CameraStatus{
		Camera: "a", UnstoredIntervals: []clock.Interval{{Start: start.Add(time.Second), End: start.Add(4 * time.Second)}},
	})
	f.advanceClock(time.Minute)
	buildQuery := func(from, to time.Duration) string {
		return fmt.Sprintf("?start=%s&end=%s", start.Add(from*time.Second), start.Add(to*time.Second))
	}
	for _, route := range []string{"/cameras/a/video.mp4", "/cameras/a/video.m3u8"} {
		f.waitForStatus(route+buildQuery(0, 1), http.StatusOK)
		f.waitForStatus(route+buildQuery(2, 4), http.StatusOK)
		require.Equal(t, http.StatusServiceUnavailable, f.get(route+buildQuery(0, 3)).status, route)
		require.Equal(t, http.StatusServiceUnavailable, f.get(route+buildQuery(1, 2)).status, route)
	}
	for _, route := range []string{"/cameras/a/evidence.zip" + buildQuery(0, 3), "/case.zip" + buildQuery(0, 3) + "&camera=a"} {
		require.Equal(t, evidence.CauseNotYetAcknowledged, f.readManifestGaps(route)[0].Cause, route)
	}

	former.isPaused.Store(true)
	require.Equal(t, http.StatusServiceUnavailable, f.get("/cameras/a/video.mp4"+buildQuery(0, 3)).status,
		"the former owner runs, but does not reply")
	former.isPaused.Store(false)

	isolated := f.startGateway(t, "gateway-1")
	isolated.advanceClock(time.Minute)
	former.publisher.Close()
	isolated.blockTraffic("capture-0")
	defer isolated.blockTraffic()
	waitUntil(t, "no node hears the former owner", func() bool { return isolated.server.feed.IsSilent("capture-0") })
	status := isolated.get("/cameras/a/video.mp4" + buildQuery(0, 3)).status
	knownbug.ExpectFailure(t, "former-owner-spool", func(t knownbug.T) { require.Equal(t, http.StatusServiceUnavailable, status) })

	former.reportStatus(cluster.CameraStatus{Camera: "a"})
	f.waitForStatus("/cameras/a/video.mp4"+buildQuery(0, 3), http.StatusOK)
	require.Equal(t, string(cluster.CauseCaptureFailover), f.readManifestGaps("/cameras/a/evidence.zip" + buildQuery(0, 3))[0].Cause)
}

func TestRestartOfAFormerOwnerFailsNoExport(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.recordFrames("a", newOpaqueFrames(start, time.Second, 100), 25)
	former := f.replaceOwner("a")
	f.recordFrames("a", newOpaqueFrames(start.Add(2*time.Second), 2*time.Second, 100), 25)
	f.advanceClock(time.Minute)
	path := fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start, start.Add(3*time.Second))
	f.waitForStatus(path, http.StatusOK)
	former.refusalCount.Store(3)
	require.Equal(t, http.StatusOK, f.get(path).status)
}
