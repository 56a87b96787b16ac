package mediatest

import (
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/subprocess"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
)

//go:embed gstreamer_server.py
var gstreamerServerScript string

// ServeWithMediaMTX publishes a clip once, in real time, with ffmpeg through MediaMTX. It returns the
// stream's URL when publishing has begun.
func ServeWithMediaMTX(t testing.TB, clipPath string) string {
	t.Helper()
	url, logPath := startMediaMTX(t, "{}")
	startProcess(t, exec.Command("ffmpeg", "-nostdin", "-loglevel", "error", "-re", "-i", clipPath, "-c", "copy", "-f",
		"rtsp", "-rtsp_transport", "tcp", url))
	waitForLogText(t, logPath, "is publishing")
	return url
}

// RelayWithMediaMTX returns a URL at which MediaMTX serves the stream that it pulls from sourceURL.
func RelayWithMediaMTX(t testing.TB, sourceURL string) string {
	t.Helper()
	url, _ := startMediaMTX(t, fmt.Sprintf("{source: %q, rtspTransport: tcp}", sourceURL))
	return url
}

// RelayWithGo2RTC returns the ONVIF address of go2rtc as a device, whose only stream it pulls from sourceURL.
func RelayWithGo2RTC(t testing.TB, sourceURL string) string {
	t.Helper()
	RequireProgram(t, "go2rtc")
	address, logPath := loopbacktest.ReserveAddress(t), filepath.Join(t.TempDir(), "log")
	startProcess(t, exec.Command("go2rtc", "-config", fmt.Sprintf(`{app: {modules: [api, rtsp, onvif]}, log: {output: %q},
  api: {listen: %q}, rtsp: {listen: %q}, streams: {stream: %q}}`, "file:"+logPath, address, loopbacktest.ReserveAddress(t), sourceURL)))
	waitForLogText(t, logPath, "[api] listen")
	waitForLogText(t, logPath, "[rtsp] listen")
	return "http://" + address + "/onvif/device_service"
}

// startMediaMTX serves one path, whose settings are the YAML mapping pathConfig.
func startMediaMTX(t testing.TB, pathConfig string) (url, logPath string) {
	RequireProgram(t, "mediamtx")
	address, directory := loopbacktest.ReserveAddress(t), t.TempDir()
	configPath, logPath := filepath.Join(directory, "mediamtx.yml"), filepath.Join(directory, "log")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, `{rtspAddress: %q, rtspTransports: [tcp], rtmp: false, hls: false,
  webrtc: false, srt: false, logDestinations: [file], logFile: %q, paths: {stream: %s}}`, address, logPath, pathConfig), 0o600))
	startProcess(t, exec.Command("mediamtx", configPath))
	waitForLogText(t, logPath, "listener opened")
	return "rtsp://" + address + "/stream", logPath
}

// ServeWithGStreamer returns a URL at which GStreamer's RTSP server plays a clip from its start to each client.
func ServeWithGStreamer(t testing.TB, clipPath string) string {
	t.Helper()
	return startGStreamer(t, clipPath, "")
}

// ReplayWithGStreamer returns the URL of GStreamer's ONVIF replay server, whose recording is a clip that starts at startTime.
func ReplayWithGStreamer(t testing.TB, clipPath string, startTime time.Time) string {
	t.Helper()
	ntpOffset := startTime.Sub(time.Date(1900, 1, 1, 0, 0, 0, 0, time.UTC))
	return startGStreamer(t, clipPath, fmt.Sprintf("! rtponviftimestamp ntp-offset=%d set-e-bit=true set-t-bit=true", ntpOffset))
}

// startGStreamer appends lastElement, which may be empty, to the pipeline.
func startGStreamer(t testing.TB, clipPath, lastElement string) string {
	codec := "h264"
	if ReadFrames(t, clipPath)[0].Parameters.Codec == media.H265 {
		codec = "h265"
	}
	const systemPython = "/usr/bin/python3" // The distribution installs the bindings for this interpreter.
	RequireProgram(t, systemPython)
	pipeline := fmt.Sprintf("filesrc location=%q ! qtdemux ! %sparse ! rtp%[2]spay pt=96 %s name=pay0", clipPath, codec, lastElement)
	command := exec.Command(systemPython, "-c", gstreamerServerScript, pipeline)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	startProcess(t, command)
	var port int
	if _, err := fmt.Fscan(output, &port); err != nil {
		SkipUnlessCI(t, "GStreamer's RTSP server with its Python bindings")
	}
	return fmt.Sprintf("rtsp://127.0.0.1:%d/stream", port)
}

func startProcess(t testing.TB, command *exec.Cmd) {
	subprocess.BindToParent(command)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
}

func waitForLogText(t testing.TB, path, text string) {
	require.Eventually(t, func() bool {
		contents, _ := os.ReadFile(path)
		return strings.Contains(string(contents), text)
	}, 30*time.Second, 10*time.Millisecond, "%s does not contain %q", path, text)
}
