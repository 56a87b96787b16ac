package monitor

import (
	"context"
	"fmt"
	"sync/atomic"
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

// polledView has capture nodes with 40 cameras each, of which the first is offline.
type polledView struct {
	singleCameraView
	cameras        []*cluster.Camera
	clusterVersion int
	summaryCount   atomic.Int64
}

func (v *polledView) GetSettings() cluster.Settings {
	return cluster.Settings{ClusterVersion: v.clusterVersion}
}

func (v *polledView) ListSharedCameras() []*cluster.Camera { return v.cameras }

func newPolledCameras(t testing.TB, nodeCount, clusterVersion int) *Cameras {
	network, view := nodetest.NewMemoryNetwork(t), &polledView{clusterVersion: clusterVersion}
	for nodeIndex := range nodeCount {
		name := fmt.Sprint("capture-", nodeIndex)
		capture := network.NewEnv(t, name, cluster.RoleCapture)
		var statuses []cluster.CameraStatus
		for index := range 40 {
			id, now := fmt.Sprint(name, "-camera-", index), capture.Clock.Now()
			view.cameras = append(view.cameras, &cluster.Camera{ID: id, Owner: name, LastEpoch: 1, Spec: cluster.CameraSpec{
				Site: name, MainURL: "rtsp://camera.invalid/main", SubURL: "rtsp://camera.invalid/sub",
			}})
			statuses = append(statuses, cluster.CameraStatus{
				Camera: id, State: cluster.CameraOffline, AcknowledgedUntil: now, ReceivedUntil: now, Analysis: cluster.LaneStatus{Healthy: true},
			})
			if index > 0 {
				statuses[index].State = cluster.CameraRecording
			}
		}
		captureapi.GetCameraStatus.Handle(capture.Server, rpc.FromGateway,
			func(context.Context, captureapi.StatusRequest) ([]cluster.CameraStatus, error) { return statuses, nil })
		if clusterVersion >= cluster.FormatVersion3 {
			captureapi.SummarizeCameras.Handle(capture.Server, rpc.FromGateway,
				func(context.Context, rpc.Empty) (captureapi.CameraSummary, error) {
					view.summaryCount.Add(1)
					return captureapi.NewCameraSummary(statuses), nil
				})
		}
	}
	gateway := network.NewEnv(t, "gateway", cluster.RoleGateway)
	return NewCameras(view, gateway.Clock, gateway.Client)
}

func TestPollFindsTheUnrecordedCamerasInEachClusterVersion(t *testing.T) {
	for _, version := range []int{cluster.FormatVersion2, cluster.FormatVersion3} {
		clocktest.Run(t, func(t *testing.T) {
			require.Equal(t, []api.CoverageGroup{
				{Site: "capture-0", Kind: api.NotRecording, Cameras: []string{"capture-0-camera-0"}},
				{Site: "capture-1", Kind: api.NotRecording, Cameras: []string{"capture-1-camera-0"}},
			}, newPolledCameras(t, 2, version).findUnrecorded().Groups)
		})
	}
}

func TestCoverageIsTheSameFromSummariesAndFromWholeStatuses(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		expected := newPolledCameras(t, 2, cluster.FormatVersion2).getClusterCoverage()
		actual := newPolledCameras(t, 2, cluster.FormatVersion3).getClusterCoverage()
		require.Equal(t, api.CameraCounts{Total: 40, Recording: 39, Analyzable: 40, Analyzed: 40}, actual.Sites[0].CameraCounts)
		require.Equal(t, []any{expected.Sites, expected.Groups}, []any{actual.Sites, actual.Groups})
	})
}

func TestCallsForSummariesAreBoundedWhateverTheClientsAsk(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		cameras := newPolledCameras(t, 200, cluster.FormatVersion3)
		for range 20 {
			cameras.getClusterCoverage()
			time.Sleep(time.Second / 20)
		}
		require.EqualValues(t, maxSummaryRate, cameras.control.(*polledView).summaryCount.Load())
	})
}

// BenchmarkPoll compares a gateway's periodic poll of 24,000 cameras with a whole coverage. It includes the capture nodes' encoding.
func BenchmarkPoll(b *testing.B) {
	cameras := newPolledCameras(b, 600, cluster.FormatVersion3)
	for name, poll := range map[string]func() api.Coverage{"unrecorded": cameras.findUnrecorded, "coverage": cameras.getClusterCoverage} {
		poll()
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				clear(cameras.reports.fetches)
				cameras.coverageTime = time.Time{}
				require.Len(b, poll().Groups, 600)
			}
		})
	}
}
