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

// The capture node reports what a former owner has: spooled video that ends where the next epoch begins.
func TestVideoThatAFormerOwnerHasSpooledIsNotOmitted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.reportStatus(cluster.CameraStatus{Camera: "a", State: cluster.CameraSpooling, ReceivedUntil: start.Add(2 * time.Second)})
	f.recordFrames("a", newOpaqueFrames(start, time.Second, 100), 25)
	f.recordFrames("a", newOpaqueFrames(start.Add(2*time.Second), time.Second, 100), 25)
	f.advanceClock(time.Minute)
	f.waitForStatus(fmt.Sprintf("/cameras/a/video.mp4?end=%s", start.Add(time.Second)), http.StatusOK)
	response := f.get(fmt.Sprintf("/cameras/a/video.mp4?end=%s", start.Add(3*time.Second)))
	knownbug.ExpectFailure(t, "former-owner-spool", func(t knownbug.T) {
		require.Equal(t, http.StatusServiceUnavailable, response.status)
	})
}
