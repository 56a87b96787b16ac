package capture

import (
	"context"
	"net"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/role/capture/rtsp"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

// The helpers in this file run RTSP sessions over in-memory connections, for tests on the virtual clock.

const shortGOP = 200 * time.Millisecond

func dialMemory(ctx context.Context, address string) (rtsp.Socket, error) {
	return memorynet.DialSocket(ctx, address)
}

func startRTSPCamera(t *testing.T, gop time.Duration, behavior simulator.Behavior) simulator.CameraInfo {
	stream := simulator.StreamConfig{BitrateMbps: 0.1, GOP: gop}
	server, err := simulator.Start(simulator.Options{
		Listener: memorynet.Listen(),
		Cameras:  []simulator.CameraConfig{{ID: testCameraID, Main: stream, Sub: stream, Behavior: behavior}},
	})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	return server.ListCameras()[0]
}

// startCameraProxy returns the URL that reaches cameraURL through forward. Both connections close when forward returns.
func startCameraProxy(t *testing.T, cameraURL string, forward func(client, camera net.Conn)) string {
	target, err := url.Parse(cameraURL)
	require.NoError(t, err)
	listener := memorynet.Listen()
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			group.Go(func() {
				defer client.Close()
				if camera, err := memorynet.DialContext(t.Context(), "tcp", target.Host); err == nil {
					defer camera.Close()
					forward(client, camera)
				}
			})
		}
	})
	return strings.Replace(cameraURL, target.Host, listener.Addr().String(), 1)
}
