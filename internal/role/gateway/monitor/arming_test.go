package monitor

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// downOwnerView is a singleCameraView in which control takes the owner for down.
type downOwnerView struct{ singleCameraView }

func (downOwnerView) GetNode(name string) (cluster.Node, bool) {
	return cluster.Node{Name: name, Address: name, DownSince: 1}, true
}

func TestLaneThatHasMissedAnArmingOrNewZonesIsUnhealthy(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		network := nodetest.NewMemoryNetwork(t)
		capture, gateway := network.NewEnv(t, testCamera.Owner, cluster.RoleCapture), network.NewEnv(t, "gateway", cluster.RoleGateway)
		disarmedUntil := map[int]clock.Time{0: gateway.Clock.Now().Add(time.Minute)}
		captureapi.GetCameraStatus.Handle(capture.Server, rpc.FromGateway,
			func(context.Context, captureapi.StatusRequest) ([]cluster.CameraStatus, error) {
				return []cluster.CameraStatus{{Camera: testCamera.ID, Analysis: cluster.LaneStatus{
					Healthy: true, DisarmedUntil: disarmedUntil, DeclaredRevision: 1,
				}}}, nil
			})
		cameras, camera := NewCameras(downOwnerView{}, gateway.Clock, gateway.Client), testCamera
		getState := func() string { return cameras.GetStatus(t.Context(), &camera).GetAnalysisState() }
		camera.Spec.SubURL, camera.DisarmedUntil = "rtsp://camera/sub", disarmedUntil
		require.Equal(t, api.AnalysisHealthy, getState())
		camera.DisarmedUntil = nil
		require.Equal(t, api.AnalysisUnhealthy, getState())
		time.Sleep(2 * time.Minute)
		require.Equal(t, api.AnalysisHealthy, getState(), "the disarm has ended for the lane too")
		camera.Spec.Zones, camera.DeclaredRevision = []cluster.Zone{{{0, 0}, {1, 0}, {1, 1}}}, 2
		require.Equal(t, api.AnalysisUnhealthy, getState())
	})
}
