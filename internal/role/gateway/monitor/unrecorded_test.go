package monitor

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestUnrecordedCamerasAreAnnouncedOnceAfterAFailoverHadTime(t *testing.T) {
	var tracker unrecordedTracker
	var events []string
	for index, cameras := range [][]string{{"a", "failover"}, {"a", "failover"}, {"a"}, {"a"}, nil, nil} {
		for _, event := range tracker.update(api.Coverage{
			Time:   time.Unix(0, 0).Add(time.Duration(index) * coveragePollInterval),
			Groups: []api.CoverageGroup{{Site: "east", Kind: api.NotRecording, Cameras: cameras}},
		}) {
			events = append(events, fmt.Sprintf("%d %s %s %s %t", index, event.Kind, event.Site, event.Cameras, event.Healthy))
		}
	}
	require.Equal(t, []string{"2 cameras_not_recording east [a] false", "4 cameras_not_recording east [a] true"}, events)
}

// The capture nodes' reports are missing from one poll before the gateway notices the partition until one after its end.
func TestCutOffGatewayNeitherBeginsNorEndsAnOutage(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const cutPoll, healPoll = 5, 20
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var events []string
		poll := 0
		announceUnrecorded(ctx, func() api.Coverage {
			cameras := []string{"failed"}
			switch poll++; {
			case poll >= cutPoll && poll <= healPoll:
				cameras = append(cameras, "unreported")
			case poll > healPoll+1:
				cameras = nil
				cancel()
			}
			return api.Coverage{Time: time.Now(), Groups: []api.CoverageGroup{{Kind: api.NotRecording, Cameras: cameras}}}
		}, func() bool { return poll > cutPoll && poll < healPoll }, func(event api.Health) {
			events = append(events, fmt.Sprint(poll, event.Cameras, event.Healthy))
		})
		require.Equal(t, []string{"3 [failed] false", "22 [failed] true"}, events)
	})
}

func TestGatewayWithoutControlAnnouncesOutagesIfACaptureNodeAnswers(t *testing.T) {
	for _, replyError := range []error{nil, errors.New("no report")} {
		clocktest.Run(t, func(t *testing.T) {
			network := nodetest.NewMemoryNetwork(t)
			capture, gateway := network.NewEnv(t, testCamera.Owner, cluster.RoleCapture),
				network.NewEnv(t, "gateway", cluster.RoleGateway)
			captureapi.GetCameraStatus.Handle(capture.Server, rpc.FromGateway,
				func(context.Context, captureapi.StatusRequest) ([]cluster.CameraStatus, error) {
					return []cluster.CameraStatus{{Camera: testCamera.ID, State: cluster.CameraOffline}}, replyError
				})
			ctx, cancel := context.WithTimeout(t.Context(), 10*maxFailoverDuration+coveragePollInterval/2)
			defer cancel()
			var announcedIDs []string
			NewCameras(singleCameraView{}, gateway.Clock, gateway.Client).AnnounceUnrecorded(ctx, func() bool { return true },
				func(event api.Health) { announcedIDs = append(announcedIDs, event.Cameras...) })
			if replyError == nil {
				require.Equal(t, []string{testCamera.ID}, announcedIDs)
			} else {
				require.Empty(t, announcedIDs)
			}
		})
	}
}

// ListNodes gives singleCameraView the owner and an idle capture node.
func (singleCameraView) ListNodes(cluster.Role) []cluster.Node {
	return []cluster.Node{{Name: testCamera.Owner}, {Name: "idle"}}
}

func TestGatewayWithoutControlAnnouncesOutagesIfOnlyAnIdleCaptureNodeAnswers(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		network := nodetest.NewMemoryNetwork(t)
		idle, gateway := network.NewEnv(t, "idle", cluster.RoleCapture), network.NewEnv(t, "gateway", cluster.RoleGateway)
		captureapi.GetCameraStatus.Handle(idle.Server, rpc.FromGateway,
			func(context.Context, captureapi.StatusRequest) ([]cluster.CameraStatus, error) { return nil, nil })
		ctx, cancel := context.WithTimeout(t.Context(), 10*maxFailoverDuration+coveragePollInterval/2)
		defer cancel()
		var announcedIDs []string
		NewCameras(recordedCameraView{}, gateway.Clock, gateway.Client).AnnounceUnrecorded(ctx, func() bool { return true },
			func(event api.Health) { announcedIDs = append(announcedIDs, event.Cameras...) })
		require.Equal(t, []string{testCamera.ID}, announcedIDs)
	})
}

// recordedCameraView is a singleCameraView whose camera has had an epoch, so that it is offline without a report.
type recordedCameraView struct{ singleCameraView }

func (recordedCameraView) ListSharedCameras() []*cluster.Camera {
	camera := testCamera
	camera.LastEpoch = 1
	return []*cluster.Camera{&camera}
}
