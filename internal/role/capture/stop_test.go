package capture

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/simulation/simulator"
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
	target, err := url.Parse(cameraURL)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go func() {
				defer client.Close()
				camera, err := net.Dial("tcp", target.Host)
				if err != nil {
					return
				}
				defer camera.Close()
				go forwardWithPause(client, camera, onResume)
				_, _ = io.Copy(camera, client)
			}()
		}
	}()
	return strings.Replace(cameraURL, target.Host, listener.Addr().String(), 1)
}

// soleNodeControl is the view of a cluster's only capture node.
type soleNodeControl struct{ controlClient }

func (soleNodeControl) HasSuccessor() bool { return false }

func TestOrderlyStopKeepsTheFramesThatAreHeldAfterAPause(t *testing.T) {
	t.Parallel()
	stream := simulator.StreamConfig{BitrateMbps: 0.1, GOP: proxyPauseDuration}
	server, err := simulator.Start(simulator.Options{Cameras: []simulator.CameraConfig{{
		ID: testCameraID, Main: stream, Sub: stream,
		Behavior: simulator.Behavior{NoSenderReports: true, SessionStart: simulator.StartAtNextKeyframe},
	}}})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	c := startTestCluster(t, cluster.PriorityNormal, cameraModel{})
	var resumedAt atomicTime
	c.updateCamera(func(camera *cluster.Camera) {
		camera.Spec.MainURL = startPausingProxy(t, server.ListCameras()[0].MainURL, func() {
			resumedAt.value.CompareAndSwap(0, int64(c.clock.Now()))
		})
	})
	c.assignCamera("owner", "")
	p := c.startRTSPPipeline("owner")
	hasVideoAfterPause := func() bool {
		return resumedAt.load() != 0 && p.segmenter.getReceivedUntil() > resumedAt.load().Add(-proxyPauseDuration/2)
	}
	waitUntil(t, "the camera has resumed", func() bool { return p.getProgress().IsHoldingFrames() || hasVideoAfterPause() })

	cameras := &supervisor{services: &services{control: soleNodeControl{}}, pipelines: map[string]*pipeline{testCameraID: p}}
	waitUntil(t, "the node may stop", func() bool { return !cameras.shouldDelayStop() })
	p.stop()
	waitUntil(t, "the session has ended", func() bool { return !p.backlog.isReceiving.Load() })
	require.True(t, hasVideoAfterPause())
}
