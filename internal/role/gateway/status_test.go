package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func (f *fixture) getStatus() api.Status {
	status, err := f.client.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func TestCoverageGroupsBySiteAndCause(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	batch := newCameraBatch(80)
	_, err := f.client.PutCameras(t.Context(), batch)
	require.NoError(t, err)
	for index, camera := range batch {
		status := cluster.CameraStatus{
			Camera: camera.ID, State: cluster.CameraRecording, Analysis: cluster.LaneStatus{Healthy: index > 2},
		}
		if index == 0 {
			status.State = cluster.CameraSpooling
		} else if camera.Site == "site-1" {
			status = cluster.CameraStatus{Camera: camera.ID, State: cluster.CameraOffline, Cause: cluster.CauseCameraUnreachable}
		}
		f.reportStatus(status)
	}
	var coverage api.Coverage
	waitUntil(t, "the gateway has the capture node's report", func() bool {
		coverage, err = f.client.GetCoverage(t.Context())
		require.NoError(t, err)
		return coverage.Cameras.Recording > 0
	})
	require.Equal(t, api.CameraCounts{Total: 80, Recording: 39, Analyzable: 80, Analyzed: 37}, coverage.Cameras)
	require.Equal(t, []string{
		"site-1 camera_unreachable 40", "site-0 storage_unavailable 1", "site-0 analysis_unhealthy 2",
	},
		convertSlice(coverage.Groups, func(group api.CoverageGroup) string {
			return fmt.Sprint(group.Site, " ", group.Cause, " ", len(group.Cameras))
		}))
}

func TestRequestsDoNotEachWaitForAPausedCaptureNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.recordHistory()
	f.isPaused.Store(true)
	for range 50 {
		require.Contains(t, f.get("/cameras").body, `"state":"unknown"`)
	}
	require.Less(t, f.statusCalls.Load(), int64(10))
}

func TestStatusAndHealthEventsFollowTheCluster(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	require.Equal(t, "control-0", f.getStatus().ControlLeader)
	consumer := startConsumer(t, f.client, apiclient.EventOptions{Types: []string{api.EventHealth}})
	receiveHealth := func(kind, node string, healthy bool) {
		t.Helper()
		receiveMatch(t, consumer, func(health api.Health) bool {
			return health.Kind == kind && health.Node == node && health.Healthy == healthy
		})
	}
	_, capture := f.control.Connect(t, "capture-1", cluster.RoleCapture,
		controlclient.Options{Report: func() cluster.NodeReport {
			return cluster.NodeReport{
				Capture:  &cluster.CaptureReport{MaxRecordingLag: 1234 * time.Millisecond},
				Analysis: &cluster.AnalysisReport{SlowDetectNodes: []string{"detect-0"}},
			}
		}})
	receiveHealth("slow_detector", "detect-0", false)
	require.False(t, f.getStatus().Healthy)
	require.NoError(t, f.client.DrainNode(t.Context(), "capture-1"))
	require.True(t, slices.ContainsFunc(f.getStatus().Nodes, func(node api.Node) bool {
		return node.Name == "capture-1" && node.State == "draining"
	}))

	capture.Close()
	receiveHealth("slow_detector", "detect-0", true)
	require.Zero(t, f.getStatus().MaxRecordingLagMS)
	require.Contains(t, f.get("/status/history?points=1").body, `"max_recording_lag_ms":1234`)

	f.control.Nodes[0].Stop()
	receiveHealth("control_unavailable", "", false)
	require.Empty(t, f.getStatus().ControlLeader)
	require.NotEmpty(t, f.getStatus().Nodes)
}
