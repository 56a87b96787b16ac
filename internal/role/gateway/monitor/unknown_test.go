package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// silentOwnerView has one camera whose owner does not answer.
type silentOwnerView struct {
	recordedCameraView
	isConnected bool
	downSince   clock.Time
}

func (v silentOwnerView) IsConnected() bool { return v.isConnected }

func (v silentOwnerView) GetNode(name string) (cluster.Node, bool) {
	return cluster.Node{Name: name, Address: name, DownSince: v.downSince}, true
}

func TestSilentOwnersCameraIsNotRecordedOnlyIfALeaderSaysThatTheOwnerIsDown(t *testing.T) {
	for view, expectedKind := range map[silentOwnerView]string{
		{isConnected: true, downSince: 1}: kindNotRecording, {isConnected: true}: kindUnknown, {downSince: 1}: kindUnknown, {}: kindUnknown,
	} {
		clocktest.Run(t, func(t *testing.T) {
			gateway := nodetest.NewMemoryNetwork(t).NewEnv(t, "gateway", cluster.RoleGateway)
			var status api.Status
			AddCoverage(&status, NewCameras(view, gateway.Clock, gateway.Client).GetCoverage(func(string) bool { return true }))
			require.Len(t, status.Problems, 1)
			require.Equal(t, expectedKind, status.Problems[0].Kind, "%+v", view)
			require.Equal(t, expectedKind == kindUnknown, status.Cameras.Unreachable == 1)
		})
	}
}

func TestUnknownStateEndsWhenTheOutageIsKnown(t *testing.T) {
	var tracker unrecordedTracker
	var events []string
	for index, kind := range []string{api.UnknownState, api.UnknownState, api.UnknownState, api.NotRecording} {
		for _, event := range tracker.update(api.Coverage{
			Time:   time.Unix(0, 0).Add(time.Duration(index) * coveragePollInterval),
			Groups: []api.CoverageGroup{{Kind: kind, Cameras: []string{"a"}}},
		}) {
			events = append(events, fmt.Sprintf("%d %s %t", index, event.Kind, event.Healthy))
		}
	}
	require.Equal(t, []string{"2 cameras_unknown false", "3 cameras_unknown true", "3 cameras_not_recording false"}, events)
}
