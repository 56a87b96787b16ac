package monitor

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestPollsOfAllGatewaysStayWithinNodeStatusRate(t *testing.T) {
	for nodeCount, gatewayCount := range map[int]int{12: 3, 456: 9, 1806: 27} {
		nodes := make([]cluster.Node, nodeCount)
		for index := range gatewayCount {
			nodes[index].Role = cluster.RoleGateway
		}
		interval := computePollInterval(nodes)
		require.LessOrEqual(t, int(float64(nodeCount*gatewayCount)/interval.Seconds()), maxNodeStatusRate)
		require.Equal(t, nodeCount == 12, interval == pollInterval)
	}
}

// statusView is a control view whose leader has warnings, or does not answer if err is set.
type statusView struct {
	singleCameraView
	warnings []controlclient.Warning
	err      error
}

func (*statusView) GetSettings() cluster.Settings { return cluster.Settings{} }

func (*statusView) ListNodes(cluster.Role) []cluster.Node { return nil }

func (v *statusView) GetStatus(context.Context) (controlclient.Status, error) {
	return controlclient.Status{Warnings: v.warnings}, v.err
}

// Both gateways deliver during the partition. When it heals, the later name stops before its next refresh.
func TestReceiverGetsTheEndOfNodeDownAfterAGatewayReturns(t *testing.T) {
	isReportedDown := false
	receiveEvent := func(event api.Health) {
		if event.Kind == "node_down" {
			isReportedDown = !event.Healthy
		}
	}
	connectedView := &statusView{warnings: []controlclient.Warning{{Code: "node_down", Node: "gateway-0"}}}
	NewCluster(connectedView, clock.New(), receiveEvent).Refresh(t.Context())
	cutOffView := &statusView{err: context.DeadlineExceeded}
	returning := NewCluster(cutOffView, clock.New(), receiveEvent)
	returning.Refresh(t.Context())
	require.True(t, isReportedDown)

	cutOffView.err = nil
	returning.Refresh(t.Context())
	knownbug.ExpectFailure(t, "health-end-lost-at-failover", func(t knownbug.T) { require.False(t, isReportedDown) })
}

// nodeView is a control view of one node, whose leader reports an earlier state of it.
type nodeView struct {
	statusView
	viewed, reported cluster.Node
}

func (v *nodeView) GetNode(string) (cluster.Node, bool) { return v.viewed, true }

func (v *nodeView) GetStatus(context.Context) (controlclient.Status, error) {
	return controlclient.Status{Nodes: []controlclient.NodeStatus{{Node: v.reported, Alive: true}}}, nil
}

func TestFailureInTheViewIsAnnouncedBeforeThePollAndOutlastsAnOlderStatus(t *testing.T) {
	var healthyStates []bool
	view := &nodeView{reported: cluster.Node{Name: "record-0", Revision: 1}}
	monitor := NewCluster(view, clock.New(), func(event api.Health) { healthyStates = append(healthyStates, event.Healthy) })
	monitor.Refresh(t.Context())
	view.viewed = cluster.Node{Name: "record-0", Revision: 2, DownSince: 1}
	monitor.announceNodeFailures()
	require.Equal(t, []bool{false}, healthyStates)
	monitor.Refresh(t.Context())
	require.Equal(t, []bool{false}, healthyStates)
	view.reported.Revision = 3
	monitor.Refresh(t.Context())
	require.Equal(t, []bool{false, true}, healthyStates)
}
