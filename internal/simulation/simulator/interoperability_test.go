package simulator

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestFFmpegPullsAndDecodes(t *testing.T) {
	mediatest.RequireProgram(t, "ffmpeg")
	for name, config := range map[string]CameraConfig{
		"default":  {},
		"b-frames": {Main: StreamConfig{BFrames: true}, Behavior: Behavior{SessionStart: StartAtNextKeyframe}},
		"rtsps":    {Behavior: Behavior{TLS: true, Username: "a", Password: "b", DigestQOP: true, AudioTrack: true}},
	} {
		t.Run(name, func(t *testing.T) {
			_, info := startTCPCamera(t, config)
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			output, err := exec.CommandContext(ctx, "ffmpeg", "-v", "error", "-xerror", "-rtsp_transport", "tcp",
				"-i", strings.Replace(info.MainURL, "//", "//a:b@", 1), "-an", "-frames:v", "25", "-f", "rawvideo",
				"-").CombinedOutput()
			require.NoError(t, err, "%.500s", output)
			require.Equal(t, 25*160*90*3/2, len(output), "%.500s", output)
		})
	}
}

func TestFramesSurviveMediaMTX(t *testing.T) {
	simulator, info := startTCPCamera(t, CameraConfig{
		Main: StreamConfig{BitrateMbps: 1}, Behavior: Behavior{PacketSize: 60000},
	})
	// The packets exceed its maximum size, so MediaMTX depacketizes and packetizes every frame.
	relayURL := mediatest.RelayWithMediaMTX(t, info.MainURL)
	require.Eventually(t, func() bool { return simulator.GetStatus().FramesSent > 25 }, testTimeout, 10*time.Millisecond)
	frames := playStream(t, relayURL).readUntil(simulator.Now().Add(time.Second))
	require.GreaterOrEqual(t, len(frames), 20)
	require.Empty(t, listJumps(frames))
}
