package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestStatusNamesTheOutdatedNodeThatBlocksADecommission(t *testing.T) {
	runHarness(t, 1, 0, 0, func(t *testing.T, h *harness) {
		for _, name := range []string{"record-0", "record-1", "record-2"} {
			h.startNode(name, cluster.RoleRecord).Registration.FormatVersion = cluster.FormatVersion
		}
		h.advanceTime(time.Second)
		require.NotContains(t, h.listWarningCodes(), "node_outdated")
		h.changeNodeState("record-0", cluster.NodeDecommissioning)
		h.advanceTime(time.Second)
		require.Contains(t, h.listWarningCodes(), "node_outdated")
	})
}
