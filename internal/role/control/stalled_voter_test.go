package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestStatusNamesAStalledVoter(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		h.startNode("control-1", cluster.RoleControl)
		h.advanceTime(time.Second)
		for _, names := range [][]string{{"control-1"}, nil} {
			h.monitor.stalledVoters.Store(names)
			require.Equal(t, names != nil, slices.ContainsFunc(h.reporter.buildStatus().Warnings, func(warning controlclient.Warning) bool {
				return warning.Code == "control_stalled" && warning.Node == "control-1"
			}))
		}
	})
}

func TestStalledVoterIsNotAliveAndCountsTowardNoQuorum(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		for _, name := range []string{"control-0", "control-1", "control-2"} {
			h.startNode(name, cluster.RoleControl)
		}
		h.advanceTime(time.Second)
		h.monitor.stalledVoters.Store([]string{"control-1"})
		for _, entry := range h.reporter.buildStatus().Nodes {
			require.Equal(t, entry.Node.Name != "control-1", entry.Alive, entry.Node.Name)
		}
		require.ErrorIs(t, h.members.setNodeState(&controlclient.NodeStateRequest{Node: "control-2", State: cluster.NodeDecommissioning}),
			controlclient.ErrConflict)
		h.changeNodeState("control-1", cluster.NodeDecommissioning)
	})
}
