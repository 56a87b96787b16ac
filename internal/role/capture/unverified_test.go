package capture

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// proxyPauseDuration is one GOP, so the pause leaves the frame counter as a discard would.
const proxyPauseDuration = time.Second

// forwardWithPause copies a camera's output to client. After three GOPs and five frames, it delays the packets and their
// timestamps by proxyPauseDuration. It calls onResume before the first delayed packet.
func forwardWithPause(client io.Writer, camera io.Reader, onResume func()) {
	const clockRate, pauseTicks = 90_000, 3*90_000 + 5*3600
	type message struct {
		data      []byte
		arrival   time.Time
		isDelayed bool
	}
	messages := make(chan message, 4096)
	go func() {
		defer close(messages)
		reader, firstTimestamp, hasVideo := bufio.NewReader(camera), uint32(0), false
		for header, err := reader.Peek(1); err == nil; header, err = reader.Peek(1) {
			next := message{data: make([]byte, 1)}
			if header[0] == '$' {
				if header, err = reader.Peek(4); err != nil {
					return
				}
				next.data = make([]byte, 4+int(binary.BigEndian.Uint16(header[2:])))
			}
			if _, err := io.ReadFull(reader, next.data); err != nil {
				return
			}
			if len(next.data) > 12 && next.data[1] == 0 {
				timestamp := binary.BigEndian.Uint32(next.data[8:])
				if !hasVideo {
					firstTimestamp, hasVideo = timestamp, true
				}
				if next.isDelayed = timestamp-firstTimestamp >= pauseTicks; next.isDelayed {
					binary.BigEndian.PutUint32(next.data[8:], timestamp+uint32(proxyPauseDuration.Seconds()*clockRate))
				}
			}
			next.arrival = time.Now()
			messages <- next
		}
	}()
	hasResumed := false
	for next := range messages {
		if next.isDelayed {
			time.Sleep(time.Until(next.arrival.Add(proxyPauseDuration)))
			if !hasResumed {
				hasResumed = true
				onResume()
			}
		}
		_, _ = client.Write(next.data)
	}
}

// startPausingProxy returns the URL that reaches cameraURL through forwardWithPause.
func startPausingProxy(t *testing.T, cameraURL string, onResume func()) string {
	return startCameraProxy(t, cameraURL, func(client, camera net.Conn) {
		go func() {
			_, _ = io.Copy(camera, client)
			_ = camera.Close()
		}()
		forwardWithPause(client, camera, onResume)
	})
}

func TestVideoAfterAnUnexplainedJumpIsStoredAtOnceAndUnverifiedUntilTheKeyframe(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		source := startRTSPCamera(t, proxyPauseDuration,
			simulator.Behavior{NoSenderReports: true, SessionStart: simulator.StartAtNextKeyframe})
		c := startTestCluster(t, cluster.PriorityNormal, cameraModel{})
		var resumedAt atomicTime
		c.updateCamera(func(camera *cluster.Camera) {
			camera.Spec.MainURL = startPausingProxy(t, source.MainURL, func() {
				resumedAt.value.CompareAndSwap(0, int64(c.clock.Now()))
			})
		})
		c.assignCamera("owner", "")
		c.startRTSPPipeline("owner")
		waitUntil(t, "the camera has resumed", func() bool { return resumedAt.load() != 0 })
		time.Sleep(5 * time.Second)

		coverage, err := c.reader.ListRuns(t.Context(), testCameraID, clock.Interval{End: clock.MaxTime})
		require.NoError(t, err)
		require.Len(t, coverage.Runs, 3)
		before, unverified, after := coverage.Runs[0], coverage.Runs[1], coverage.Runs[2]
		require.Equal(t, []bool{false, true, false}, []bool{before.IsUnverified, unverified.IsUnverified, after.IsUnverified})
		require.Equal(t, clock.Interval{Start: before.End, End: after.Start}, unverified.Interval())
		const tolerance = float64(100 * time.Millisecond)
		require.InDelta(t, -proxyPauseDuration, unverified.Start.Sub(resumedAt.load()), tolerance)
		require.InDelta(t, 20*defaultFrameInterval, unverified.End.Sub(resumedAt.load()), tolerance)
	})
}

func TestCameraThatAwaitsItsFirstKeyframeSaysSo(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		source := startRTSPCamera(t, time.Minute, simulator.Behavior{})
		time.Sleep(15 * time.Second) // past its first keyframe
		c := startTestCluster(t, cluster.PriorityNormal, cameraModel{})
		c.updateCamera(func(camera *cluster.Camera) { camera.Spec.MainURL = source.MainURL })
		c.assignCamera("owner", "")
		p := c.startRTSPPipeline("owner")
		waitUntil(t, "frames arrive", func() bool { return p.reception.getState().getProgress().HasFrames() })
		require.Empty(t, p.getStatus(c.clock.Now(), false).Message)
		time.Sleep(rtsp.ProbeTimeout + time.Second)
		status := p.getStatus(c.clock.Now(), false)
		require.Equal(t, cluster.CameraConnecting, status.State)
		require.Contains(t, status.Message, "intra_refresh")
		time.Sleep(time.Minute)
		require.Empty(t, p.getStatus(c.clock.Now(), false).Message)
	})
}
