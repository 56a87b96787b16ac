package cameras

import (
	"image"
	"image/jpeg"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/testutil/launchertest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestSnapshotOfASqueezedSubstreamHasTheMainStreamsShape(t *testing.T) {
	main := mediatest.EncodeClip(t, buildScene(320, 180, onset), mediatest.H264)
	sub := mediatest.EncodeClip(t, buildScene(320, 180, onset), "-vf scale=320:240,setsar=0 "+mediatest.H264)
	client := launchertest.StartCluster(t, launcher.Options{}).API
	listAlerts := subscribeToAlerts(t, client)
	_, err := client.PutCamera(t.Context(), "a", api.CameraSpec{
		MainURL: mediatest.ServeWithGStreamer(t, main), SubURL: mediatest.ServeWithGStreamer(t, sub), BitrateMbps: 0.5,
		Zones: lowerHalf,
	})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(listAlerts("a")) > 0 }, time.Minute, 100*time.Millisecond)
	response, err := client.Open(t.Context(), strings.TrimPrefix(listAlerts("a")[0].SnapshotURL, "/api/v1"), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	snapshot, err := jpeg.Decode(response.Body)
	require.NoError(t, err)
	require.Equal(t, image.Pt(640, 360), snapshot.Bounds().Size())
}
