package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestOnlyRemovedNodesThatStayDownAreForgotten(t *testing.T) {
	runHarness(t, 5, 4, 0, func(t *testing.T, h *harness) {
		h.changeNodeState("capture-0", cluster.NodeDecommissioning)
		h.changeNodeState("capture-1", cluster.NodeDecommissioning)
		delete(h.running, "capture-1")
		delete(h.running, "capture-2")
		h.advanceTime(time.Minute)
		require.Len(t, h.store.nodes, 9)
		time.Sleep(removedNodeLifetime)
		h.advanceTime(time.Minute)
		require.Len(t, h.store.nodes, 8)
		require.NotContains(t, h.store.nodes, "capture-1")
	})
}

func TestRemovedRecordNodeStaysRegisteredUntilTheEventGroupExists(t *testing.T) {
	runHarness(t, 1, 4, 0, func(t *testing.T, h *harness) {
		delete(h.running, "record-0")
		h.advanceTime(time.Minute)
		h.changeNodeState("record-0", cluster.NodeDecommissioning)
		time.Sleep(removedNodeLifetime)
		h.advanceTime(time.Minute)
		require.Equal(t, cluster.NodeRemoved, h.store.nodes["record-0"].State)
		h.store.documents[eventGroupID] = controlclient.Document{Kind: controlclient.EventGroupKind, Key: controlclient.EventGroupKey}
		h.advanceTime(time.Minute)
		require.NotContains(t, h.store.nodes, "record-0")
	})
}
