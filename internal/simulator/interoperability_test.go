package simulator

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newProgram(t *testing.T, name string, arguments ...string) *exec.Cmd {
	if _, err := exec.LookPath(name); err != nil {
		t.Skipf("%s is not on PATH", name)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, name, arguments...)
	command.Dir = t.TempDir()
	return command
}

func TestFFmpegPullsAndDecodes(t *testing.T) {
	for name, config := range map[string]CameraConfig{
		"default":  {},
		"b-frames": {Main: StreamConfig{BFrames: true}, Behavior: Behavior{SessionStart: StartAtNextKeyframe}},
		"rtsps":    {Behavior: Behavior{TLS: true, Username: "a", Password: "b", DigestQOP: true, AudioTrack: true}},
	} {
		t.Run(name, func(t *testing.T) {
			_, info := startCamera(t, config)
			output, err := newProgram(t, "ffmpeg", "-v", "error", "-xerror", "-rtsp_transport", "tcp",
				"-i", strings.Replace(info.MainURL, "//", "//a:b@", 1), "-an", "-frames:v", "25", "-f", "rawvideo", "-").CombinedOutput()
			require.NoError(t, err, "%.500s", output)
			require.Equal(t, 25*160*90*3/2, len(output), "%.500s", output)
		})
	}
}

func TestFramesSurviveMediaMTX(t *testing.T) {
	simulator, info := startCamera(t, CameraConfig{Main: StreamConfig{BitrateMbps: 1}, Behavior: Behavior{PacketSize: 60000}})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, configPath := listener.Addr().String(), filepath.Join(t.TempDir(), "mediamtx.yml")
	require.NoError(t, listener.Close())
	// The packets exceed its maximum size, so MediaMTX depacketizes and packetizes every frame.
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		"{rtspAddress: %q, rtspTransports: [tcp], rtmp: false, hls: false, webrtc: false, srt: false, "+
			"paths: {relay: {source: %q, rtspTransport: tcp}}}", address, info.MainURL), 0o600))
	server := newProgram(t, "mediamtx", configPath)
	server.Stdout = t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })

	require.Eventually(t, func() bool { return simulator.GetStatus().FramesSent > 25 }, testTimeout, 10*time.Millisecond)
	frames := playStream(t, "rtsp://"+address+"/relay").readUntil(simulator.Now().Add(time.Second))
	require.GreaterOrEqual(t, len(frames), 20)
	require.Empty(t, listJumps(frames))
}
