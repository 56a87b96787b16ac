package cameras

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/testutil/clitest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestH265PlaysThroughHLSAndExportsVerify(t *testing.T) {
	t.Parallel()
	clip := mediatest.EncodeClip(t, "testsrc2=duration=30:size=320x180", mediatest.H265)
	expected, _ := mediatest.DecodeFile(t, clip)
	started, admin := clitest.StartCluster(t, launcher.Options{})
	_, err := started.API.PutCamera(t.Context(), "camera", api.CameraSpec{MainURL: mediatest.ServeWithMediaMTX(t, clip)})
	require.NoError(t, err)
	const duration = 5 * time.Second
	start, exported := exportRecording(t, started.API, "camera", duration)
	findClipStart(t, expected, exported, start)

	link, err := apiclient.Fetch[api.PlaybackLink](t.Context(), started.API, http.MethodPost,
		"/cameras/camera/playback-links", nil, map[string]time.Time{
			"start": start, "end": start.Add(duration - frameInterval/2),
		})
	require.NoError(t, err)
	played, _ := mediatest.DecodeFile(t, link.HLSURL)
	require.Equal(t, exported, played)

	admin.WriteFile("key.pem", admin.Run("evidence-key"))
	admin.Run("export", "camera", "--start", start.Format(time.RFC3339Nano), "--duration", "2s", "--output", "clip.mp4")
	admin.Run("verify", "clip.mp4", "--key", "key.pem")
}

func TestVideoExpiresByAgeUnlessItIsHeld(t *testing.T) {
	t.Parallel()
	const retention = 10 * time.Second
	started, admin := clitest.StartCluster(t, launcher.Options{Retention: retention})
	client, id := started.API, admin.AddCameras("Central")[0].ID
	start, held := exportRecording(t, client, id, 2*time.Second)
	_, err := client.CreateHold(t.Context(), id, api.HoldRequest{
		Start: start, End: start.Add(2 * time.Second), Reason: "case",
	})
	require.NoError(t, err)

	unheldTime := start.Add(5 * time.Second)
	clitest.WaitUntil(t, "the video after the hold has expired", func() bool {
		gaps, err := client.ListGaps(t.Context(), id, start, time.Now())
		require.NoError(t, err)
		return slices.ContainsFunc(gaps, func(gap api.Gap) bool {
			if gap.Cause != "expired" {
				return false
			}
			require.GreaterOrEqual(t, time.Since(*gap.End), retention, "video expired before its retention")
			return gap.End.After(unheldTime.Add(2 * time.Second))
		})
	})
	_, err = client.OpenVideo(t.Context(), id, unheldTime, unheldTime.Add(time.Second))
	require.Contains(t, []int{http.StatusNotFound, http.StatusGone}, apiclient.GetStatusCode(err))
	_, kept := exportRecording(t, client, id, 2*time.Second)
	require.Equal(t, held, kept)
}
