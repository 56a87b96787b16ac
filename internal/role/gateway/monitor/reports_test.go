package monitor

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

var testCamera = cluster.Camera{ID: "camera", Owner: "capture"}

// singleCameraView is a control view with testCamera and its owner.
type singleCameraView struct{ Control }

func (singleCameraView) GetRevision() int64 { return 1 }

func (singleCameraView) IsConnected() bool { return true }

func (singleCameraView) GetSettings() cluster.Settings { return cluster.Settings{} }

func (singleCameraView) ListSharedCameras() []*cluster.Camera { return []*cluster.Camera{&testCamera} }

func (singleCameraView) GetNode(name string) (cluster.Node, bool) {
	return cluster.Node{Name: name, Address: name}, true
}

// The tests of package gateway repeat these requests, because a slow host can exceed responsiveWait.
func TestFirstRequestHasTheCaptureNodesCurrentReport(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		network := nodetest.NewMemoryNetwork(t)
		capture, gateway := network.NewEnv(t, testCamera.Owner, cluster.RoleCapture),
			network.NewEnv(t, "gateway", cluster.RoleGateway)
		var state atomic.Pointer[cluster.CameraState]
		captureapi.GetCameraStatus.Handle(capture.Server, rpc.FromGateway,
			func(ctx context.Context, _ captureapi.StatusRequest) ([]cluster.CameraStatus, error) {
				concurrency.Sleep(ctx, 100*time.Millisecond)
				return []cluster.CameraStatus{{Camera: testCamera.ID, State: *state.Load()}}, nil
			})
		cameras := NewCameras(singleCameraView{}, gateway.Clock, gateway.Client)
		for _, expected := range []cluster.CameraState{cluster.CameraSpooling, cluster.CameraRecording} {
			state.Store(&expected)
			require.Equal(t, expected, cameras.GetStatus(t.Context(), &testCamera).Status.State)
		}
		require.Equal(t, 1, cameras.GetCoverage(func(string) bool { return true }).Cameras.Recording)
	})
}
