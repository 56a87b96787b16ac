package cameras

import (
	"context"
	"fmt"
	"image/jpeg"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/launchertest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

const (
	frameInterval = 40 * time.Millisecond
	onset         = 14 * time.Second
)

var lowerHalf = []api.Zone{{{0, 0.5}, {1, 0.5}, {1, 1}, {0, 1}}}

// buildScene returns a noisy scene. An object crosses its upper half from 5 s before intrusionOnset, the
// lighting changes 3 s before it, and a second object then stands in the lower half.
func buildScene(width, height int, intrusionOnset time.Duration) string {
	seconds := intrusionOnset.Seconds()
	return fmt.Sprintf(
		"smptebars=size=%dx%d:duration=%v,eq=contrast=0.5[scene];color=white:size=%dx%d,split[outside][inside];"+
			"[scene][outside]overlay=shortest=1:x=(t-%v)*W/8:y=H/10[crossed];"+
			"[crossed][inside]overlay=shortest=1:x=W*0.6:y=H*0.7:enable='gte(t,%v)',eq=brightness=-0.1:enable='gte(t,%v)',noise=c0s=8:c0f=t",
		width, height, seconds+5, width/10, height/5, seconds-5, seconds, seconds-3)
}

type receivedAlert struct {
	api.Alert
	receivedAt time.Time
}

// subscribeToAlerts returns a function that lists the alerts received so far for a camera.
func subscribeToAlerts(t testing.TB, client *apiclient.Client) func(camera string) []receivedAlert {
	var mutex sync.Mutex
	alerts := map[string][]receivedAlert{}
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		err := client.StreamEvents(t.Context(), apiclient.EventOptions{Types: []string{"alert"}},
			func(event apiclient.Event) error {
				alert, err := apiclient.DecodeEvent[api.Alert](event)
				mutex.Lock()
				defer mutex.Unlock()
				if !slices.ContainsFunc(alerts[alert.Camera], func(known receivedAlert) bool { return known.ID == alert.ID }) {
					alerts[alert.Camera] = append(alerts[alert.Camera], receivedAlert{alert, time.Now()})
				}
				return err
			})
		assert.ErrorIs(t, err, context.Canceled)
	})
	return func(camera string) []receivedAlert {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(alerts[camera])
	}
}

func waitForCamera(t testing.TB, client *apiclient.Client, id string, condition func(api.Camera) bool) {
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		camera, err := client.GetCamera(t.Context(), id)
		require.NoError(collector, err)
		require.True(collector, condition(camera), "%+v", camera)
	}, time.Minute, 100*time.Millisecond)
}

// exportRecording waits until duration of the camera's video is saved, and decodes it.
func exportRecording(t testing.TB, client *apiclient.Client, id string, duration time.Duration) (start time.Time,
	checksums []string) {
	waitForCamera(t, client, id, func(camera api.Camera) bool { return camera.AcknowledgedUntil != nil })
	segments, err := client.ListSegments(t.Context(), id, time.Now().Add(-time.Hour), time.Now())
	require.NoError(t, err)
	require.NotEmpty(t, segments)
	start, end := segments[0].Start, segments[0].Start.Add(duration-frameInterval/2)
	waitForCamera(t, client, id, func(camera api.Camera) bool {
		return camera.AcknowledgedUntil != nil && camera.AcknowledgedUntil.After(end)
	})
	gaps, err := client.ListGaps(t.Context(), id, start, end)
	require.NoError(t, err)
	require.Empty(t, gaps)
	video, err := client.OpenVideo(t.Context(), id, start, end)
	require.NoError(t, err)
	defer video.Close()
	contents, err := io.ReadAll(video)
	require.NoError(t, err)
	checksums, _ = mediatest.DecodeBytes(t, contents)
	return start, checksums
}

// findClipStart returns the time at which the clip began, from a recording of a later part of it.
func findClipStart(t testing.TB, clip, recorded []string, recordingStart time.Time) time.Time {
	index := slices.Index(clip, recorded[0])
	require.GreaterOrEqual(t, index, 0)
	require.Equal(t, clip[index:][:len(recorded)], recorded)
	return recordingStart.Add(-time.Duration(index) * frameInterval)
}

func TestRecordingAndMotionAlerts(t *testing.T) {
	clips := map[string]string{
		"h264": mediatest.EncodeClip(t, buildScene(320, 180, onset), mediatest.H264+" -b:v 500k"),
		"h265": mediatest.EncodeClip(t, buildScene(320, 180, onset), mediatest.H265+" -b:v 500k"),
	}
	client := launchertest.StartCluster(t, launcher.Options{}).API
	listAlerts := subscribeToAlerts(t, client)
	var group sync.WaitGroup
	for server, serve := range map[string]func(testing.TB, string) string{
		"mediamtx": mediatest.ServeWithMediaMTX, "gstreamer": mediatest.ServeWithGStreamer,
	} {
		for codec, clip := range clips {
			id := server + "-" + codec
			group.Go(func() {
				t.Run(id, func(t *testing.T) {
					expected, _ := mediatest.DecodeFile(t, clip)
					url := serve(t, clip)
					_, err := client.PutCamera(t.Context(), id, api.CameraSpec{
						MainURL: url, SubURL: url, BitrateMbps: 0.5, Zones: lowerHalf,
					})
					require.NoError(t, err)
					start, recorded := exportRecording(t, client, id, 8*time.Second)
					require.InDelta(t, 200, len(recorded), 5)
					onsetTime := findClipStart(t, expected, recorded, start).Add(onset)
					time.Sleep(time.Until(onsetTime.Add(3 * time.Second)))
					checkIntrusionAlert(t, client, listAlerts(id), onsetTime)
				})
			})
		}
	}
	group.Wait()
}

func checkIntrusionAlert(t *testing.T, client *apiclient.Client, alerts []receivedAlert, onsetTime time.Time) {
	require.Len(t, alerts, 1)
	alert := alerts[0]
	t.Logf("onset to alert: %v", alert.receivedAt.Sub(onsetTime))
	require.WithinDuration(t, onsetTime, alert.CaptureTime, time.Second)
	require.InDeltaSlice(t, []float64{0.6, 0.7, 0.1, 0.2}, alert.Box[:], 0.03)
	require.False(t, alert.Stale)
	response, err := client.Open(t.Context(), strings.TrimPrefix(alert.SnapshotURL, "/api/v1"), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	snapshot, err := jpeg.Decode(response.Body)
	require.NoError(t, err)
	_, green, _, _ := snapshot.At(416, 288).RGBA()
	require.Greater(t, green>>8, uint32(190), "the snapshot shows the object")
}

func TestMissingFFmpegAndCompanionStopOnlyAnalysis(t *testing.T) {
	clip := mediatest.EncodeClip(t, "testsrc2=duration=30:size=160x90", mediatest.H264)
	nodes := launcher.NodeCounts{Control: 1, Capture: 1, Record: 2, Detect: 1, Gateway: 1}.BuildSpecs()
	for index := range nodes {
		if nodes[index].Role == cluster.RoleCapture {
			nodes[index].Environment = []string{"PATH=" + t.TempDir()}
		}
	}
	executable := filepath.Join(t.TempDir(), "faircam")
	require.NoError(t, exec.Command("cp", launchertest.GetExecutable(t), executable).Run())
	client := launchertest.StartCluster(t, launcher.Options{Nodes: nodes, Executable: executable}).API
	url := mediatest.ServeWithMediaMTX(t, clip)
	_, err := client.PutCamera(t.Context(), "camera", api.CameraSpec{MainURL: url, SubURL: url})
	require.NoError(t, err)
	waitForCamera(t, client, "camera", func(camera api.Camera) bool {
		return camera.AnalysisState == "unhealthy" && strings.Contains(camera.AnalysisMessage, "install ffmpeg")
	})
	_, recorded := exportRecording(t, client, "camera", 2*time.Second)
	require.InDelta(t, 50, len(recorded), 5)
}
