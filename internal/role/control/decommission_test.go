package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestCaptureNodeIsRemovedOnlyOnceItsVideoIsStoredOrGivenUp(t *testing.T) {
	for name, finish := range map[string]func(*harness){
		"stored": func(h *harness) {
			report := &h.running["capture-0"].Report
			report.Evacuated, report.UnstoredBytes = true, 0
		},
		"given up": func(h *harness) {
			delete(h.running, "capture-0")
			h.electLeader(h.clone())
			h.advanceTime(time.Minute)
			require.Equal(h.t, cluster.NodeDecommissioning, h.nodes["capture-0"].State, "silence is no evidence")
			h.changeNodeState("capture-0", cluster.NodeDecommissioning)
		},
	} {
		runHarness(t, 2, 2, 0, func(t *testing.T, h *harness) {
			heartbeat := h.startNode("capture-0", cluster.RoleCapture)
			heartbeat.Registration.FormatVersion, heartbeat.Report.UnstoredBytes = cluster.FormatVersion, 500
			h.changeNodeState("capture-0", cluster.NodeDecommissioning)
			h.advanceTime(time.Minute)
			require.Equal(t, cluster.NodeDecommissioning, h.nodes["capture-0"].State, name)
			require.EqualValues(t, 500, h.getDecommissionProgress(h.nodes["capture-0"]).RemainingBytes, name)
			finish(h)
			h.advanceTime(2 * time.Second)
			require.Equal(t, cluster.NodeRemoved, h.nodes["capture-0"].State, name)
		})
	}
}
