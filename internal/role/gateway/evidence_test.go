package gateway

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
)

func TestManifestListsEveryIntervalThatItsVideoLacks(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("platform", "east")
	f.advanceClock(time.Minute)
	otherCodec := newOpaqueFrames(start.Add(6*time.Second), 2*time.Second, 100)
	otherCodec[0].Parameters.Codec = media.H265
	withoutFirstKeyframe := newOpaqueFrames(start.Add(3*time.Second), 3*time.Second, 100)[5:]
	f.recordFrames("platform", slices.Concat(newOpaqueFrames(start, 2*time.Second, 100), withoutFirstKeyframe, otherCodec),
		5)
	f.storeGap("platform", start.Add(2*time.Second), cluster.CauseCameraStalled)
	download := func(from, to time.Duration) testResponse {
		return f.get(fmt.Sprintf("/cameras/platform/evidence.zip?start=%s&end=%s", start.Add(from), start.Add(to)))
	}

	path := filepath.Join(t.TempDir(), "export.zip")
	require.NoError(t, os.WriteFile(path, []byte(download(1500*time.Millisecond, 7*time.Second).body), 0o600))
	key, err := evidence.ParsePublicKey([]byte(f.get("/evidence-key.pem").body))
	require.NoError(t, err)
	manifest, err := evidence.VerifyArchive(path, key)
	require.NoError(t, err)
	require.Equal(t, time.Second, manifest.Video.FirstFrameTime.Sub(start.Std()))
	require.Equal(t, []string{"2s 3.2s camera_stalled", "3.2s 4s not_exported", "6s 7s codec_changed"},
		convertSlice(manifest.Gaps, func(gap evidence.Gap) string {
			return fmt.Sprintf("%s %s %s", gap.Start.Sub(start.Std()), gap.End.Sub(start.Std()), gap.Cause)
		}))
	require.Equal(t, http.StatusNotFound, download(2200*time.Millisecond, 3*time.Second).status)
}

func TestExportUntilNowStatesTheEndThatSelectsItAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("platform", "east")
	f.recordFrames("platform", newOpaqueFrames(start, 2*time.Second, 100), 25)
	f.advanceClock(time.Minute)
	earliest := f.getTime()
	response := f.get(fmt.Sprintf("/cameras/platform/evidence?start=%s&end=%s", start, start.Add(time.Hour)))
	require.Equal(t, http.StatusOK, response.status, response.body)
	end, err := time.Parse(time.RFC3339Nano, response.header.Get(api.EndTimeHeader))
	require.NoError(t, err)
	require.WithinRange(t, end, earliest.Std(), f.getTime().Std())
}

func TestManifestHasTheCameraNameOfItsSite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "east")
	putCamera := func(site, name string) {
		_, err := f.client.PutCamera(t.Context(), "a",
			api.CameraSpec{MainURL: cameraURL, SubURL: cameraURL, Site: site, Name: name})
		require.NoError(t, err)
	}
	putCamera("east", "Platform 1")
	putCamera("west", "Cash room door")
	camera, _ := f.server.control.GetCamera("a")
	movedAt := camera.SiteHistory[0].Until
	f.recordFrames("a", newOpaqueFrames(start, movedAt.Sub(start)+3*time.Second, 100), 25)
	f.advanceClock(time.Minute)
	key, err := evidence.ParsePublicKey([]byte(f.get("/evidence-key.pem").body))
	require.NoError(t, err)
	for site, name := range map[string]string{"east": "Platform 1", "west": "Cash room door"} {
		reply := f.send(f.createToken("viewer", site).Token, http.MethodGet,
			fmt.Sprintf("/cameras/a/evidence.zip?start=%s&end=%s", start, movedAt.Add(2*time.Second)), "")
		require.Equal(t, http.StatusOK, reply.status, reply.body)
		path := filepath.Join(t.TempDir(), "export.zip")
		require.NoError(t, os.WriteFile(path, []byte(reply.body), 0o600))
		manifest, err := evidence.VerifyArchive(path, key)
		require.NoError(t, err)
		require.Equal(t, []string{site, name}, []string{manifest.Site, manifest.CameraName})
	}
}
