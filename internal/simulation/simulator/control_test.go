package simulator

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestClient(t *testing.T, controlURL, token string) *Client {
	client := NewClient(controlURL, token)
	t.Cleanup(client.Close)
	return client
}

func TestControlAPI(t *testing.T) {
	simulator := startSimulator(t, Options{ControlAddress: "127.0.0.1:0", ControlToken: "secret"})
	ctx, client := t.Context(), newTestClient(t, simulator.GetControlURL(), "secret")
	_, err := newTestClient(t, simulator.GetControlURL(), "wrong").GetStatus(ctx)
	require.ErrorContains(t, err, "401")

	configs := []CameraConfig{newTestConfig(CameraConfig{})}
	infos, err := client.PutCameras(ctx, configs)
	require.NoError(t, err)
	player := playStream(t, infos[0].MainURL)
	_, err = client.PutCameras(ctx, configs)
	require.NoError(t, err)
	_, err = client.PutCameras(ctx, []CameraConfig{newTestConfig(CameraConfig{ID: "valid"}), {ID: "not/valid"}})
	require.ErrorContains(t, err, "not/valid")
	listed, err := client.ListCameras(ctx)
	require.NoError(t, err)
	require.Equal(t, infos, listed)

	_, err = client.InjectFault(ctx, Fault{Kind: FaultDisconnect}, testCameraID, "absent")
	require.ErrorContains(t, err, "absent")
	injected, err := client.InjectFault(ctx, Fault{Kind: FaultIntrusion}, testCameraID)
	require.NoError(t, err)
	player.readUntil(injected[0].Start)
	require.True(t, player.readFrame().Intrusion)
	entries, _, err := client.FetchLog(ctx, 0)
	require.NoError(t, err)
	require.Contains(t, entries, injected[0])

	offset, errorBound, err := client.MeasureClockOffset(ctx)
	require.NoError(t, err)
	require.LessOrEqual(t, offset.Abs(), errorBound+time.Millisecond)

	_, err = client.Reset(ctx, 7)
	require.NoError(t, err)
	require.Equal(t, errCameraRemoved.Error(), waitForEntry(t, simulator, EntrySessionEnd).Reason)
	status, err := client.GetStatus(ctx)
	require.NoError(t, err)
	require.EqualValues(t, 7, status.Seed)
	require.Zero(t, status.CameraCount)
}

func TestControlAPIWithoutTokenIsLoopbackOnly(t *testing.T) {
	_, err := Start(Options{ControlAddress: ":0"})
	require.ErrorContains(t, err, TokenVariable)

	handler := startSimulator(t, Options{}).newControlHandler()
	getStatusCode := func(host, origin string) int {
		request, recorder := httptest.NewRequest(http.MethodPost, "http://"+host+"/v1/reset", strings.NewReader("{}")),
			httptest.NewRecorder()
		request.Header.Set("Origin", origin)
		handler.ServeHTTP(recorder, request)
		return recorder.Code
	}
	require.Equal(t, http.StatusOK, getStatusCode("127.0.0.1", ""))
	require.Equal(t, http.StatusUnauthorized, getStatusCode("site.invalid", ""))
	require.Equal(t, http.StatusForbidden, getStatusCode("127.0.0.1", "http://site.invalid"))
}

func TestLogIsFetchedIncrementallyAndBounded(t *testing.T) {
	simulator := startSimulator(t, Options{ControlAddress: "127.0.0.1:0"})
	client := newTestClient(t, simulator.GetControlURL(), "")
	for index := range uint64(2 * logPageSize) {
		simulator.log.appendEntry(Entry{Session: index})
	}
	entries, cursor, err := client.FetchLog(t.Context(), 5)
	require.NoError(t, err)
	require.Len(t, entries, 2*logPageSize-5)
	for index, entry := range entries {
		require.EqualValues(t, index+5, entry.Session)
	}

	simulator.log.pages, simulator.log.endCursor = make([][]Entry, maxLogPageCount), maxLogPageCount*logPageSize
	simulator.log.appendEntry(Entry{Session: 1})
	_, err = simulator.ReadLog(0)
	require.ErrorContains(t, err, "cursor is 0")
	page, err := simulator.ReadLog(maxLogPageCount * logPageSize)
	require.NoError(t, err)
	require.Equal(t, []Entry{{Session: 1}}, page.Entries)
	require.EqualValues(t, 2*logPageSize, cursor)
}

func TestLatenessIsReported(t *testing.T) {
	simulator := startSimulator(t, Options{
		LatenessLimit: time.Nanosecond, Cameras: []CameraConfig{newTestConfig(CameraConfig{})},
	})
	require.False(t, simulator.GetStatus().FellBehind)
	playStream(t, simulator.ListCameras()[0].MainURL)
	entry := waitForEntry(t, simulator, EntryBehind)
	require.True(t, simulator.GetStatus().FellBehind)
	require.GreaterOrEqual(t, simulator.GetStatus().MaxLateness, entry.End.Sub(entry.Start))
}

func TestValidationNamesTheField(t *testing.T) {
	for expected, value := range map[string]interface{ Validate() error }{
		"main.bitrate_mbps is NaN":      CameraConfig{ID: "a", Main: StreamConfig{BitrateMbps: math.NaN()}},
		"main.bitrate_mbps is 200":      CameraConfig{ID: "a", Main: StreamConfig{BitrateMbps: 200}},
		"sub.fps is -1":                 CameraConfig{ID: "a", Sub: StreamConfig{FPS: -1}},
		"sub.height is 100":             CameraConfig{ID: "a", Sub: StreamConfig{Height: 100}},
		"behavior.packet_size is 65536": CameraConfig{ID: "a", Behavior: Behavior{PacketSize: 65536}},
		"behavior.username is empty":    CameraConfig{ID: "a", Behavior: Behavior{Password: "b"}},
		`fault kind is "explode"`:       Fault{Kind: "explode"},
		"fault duration is 0s":          Fault{Kind: FaultVanish},
		"fault factor is 2":             Fault{Kind: FaultTrickle, Duration: time.Second, Factor: 2},
	} {
		require.ErrorContains(t, value.Validate(), expected)
	}
}

func TestCommandServesACameraFile(t *testing.T) {
	directory := t.TempDir()
	command := Command{
		Seed: testSeed, CameraFile: filepath.Join(directory, "cameras.yaml"),
		ReadyFile: filepath.Join(directory, "ready.json"), ControlListen: "127.0.0.1:0",
	}
	require.NoError(t, os.WriteFile(command.CameraFile, []byte("- {id: test, colour: red}"), 0o600))
	require.ErrorContains(t, command.Run(t.Context()), "colour")

	const cameras = "- {id: test, main: {bitrate_mbps: 0.1, gop: 500ms}, sub: {bitrate_mbps: 0.03}, intrusions: " +
		"{mean_interval: 1ms, duration: 1h}}"
	require.NoError(t, os.WriteFile(command.CameraFile, []byte(cameras), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- command.Run(ctx) }()
	var ready ReadyFile
	require.Eventually(t, func() bool {
		encoded, err := os.ReadFile(command.ReadyFile)
		return err == nil && json.Unmarshal(encoded, &ready) == nil
	}, testTimeout, 10*time.Millisecond)
	player := playStream(t, "rtsp://"+ready.RTSPAddress+"/test/main")
	for frame := player.readFrame(); !frame.Intrusion; {
		frame = player.readFrame()
	}
	cancel()
	require.NoError(t, <-result)
}
