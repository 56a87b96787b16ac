package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

func TestCaptureViewReturnsALostDecommission(t *testing.T) {
	for _, role := range []cluster.Role{cluster.RoleDetect, cluster.RoleCapture, cluster.RoleGateway} {
		runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
			h.startNode("remaining", role)
			h.startNode("leaving", role)
			h.advanceTime(time.Second)
			image := h.store.clone()
			delete(h.running, "leaving")
			h.advanceTime(time.Minute)
			h.changeNodeState("leaving", cluster.NodeDecommissioning)
			h.advanceTime(time.Minute)
			require.Equal(t, cluster.NodeRemoved, h.store.nodes["leaving"].State)
			view := newWatcher("capture-0", cluster.RoleCapture, controlclient.WatchRequest{}).
				buildUpdate(&h.store.state, h.store.getLayout().Topology, cameraIndex{})

			h.electSoleLeader(image, Config{})
			h.advanceTime(time.Second)
			require.Nil(t, h.merger.recoverObjects(&controlclient.RecoverRequest{
				LostAfter: h.store.header.Skipped[len(h.store.header.Skipped)-1].After, Revision: view.Revision, Nodes: view.Nodes,
			}, false))
			require.Equal(t, cluster.NodeRemoved, h.store.nodes["leaving"].State, role)
		})
	}
}

func TestCaptureViewReturnsTheLostDecommissionOfAnyRole(t *testing.T) {
	for _, role := range []cluster.Role{cluster.RoleRecord, cluster.RoleControl, cluster.RoleCapture} {
		for _, expected := range []cluster.NodeState{cluster.NodeDecommissioning, cluster.NodeRemoved} {
			t.Run(string(role)+"/"+string(expected), func(t *testing.T) {
				runHarness(t, 1, 3, 0, func(t *testing.T, h *harness) {
					h.startNode("leaving", role)
					h.advanceTime(time.Second)
					image, node := h.store.clone(), h.store.nodes["leaving"]
					node.State, node.StateRevision = expected, h.store.markChanged(headerKey)
					h.store.storeNode(node)
					view := newWatcher("capture-0", cluster.RoleCapture, controlclient.WatchRequest{}).
						buildUpdate(&h.store.state, h.store.getLayout().Topology, cameraIndex{})

					h.electSoleLeader(image, Config{})
					h.advanceTime(time.Second)
					require.Nil(t, h.merger.recoverObjects(&controlclient.RecoverRequest{
						LostAfter: h.store.header.Skipped[len(h.store.header.Skipped)-1].After, Revision: view.Revision, Nodes: view.Nodes,
					}, false))
					require.Equal(t, expected, h.store.nodes["leaving"].State)
				})
			})
		}
	}
}

// The node itself is down during the recovery, so only another capture node can return its state.
func TestCaptureViewReturnsTheLostDrainOrUndrainOfAnotherCaptureNode(t *testing.T) {
	for _, states := range [][2]cluster.NodeState{
		{cluster.NodeDraining, cluster.NodeActive}, {cluster.NodeRemoved, cluster.NodeActive},
		{cluster.NodeActive, cluster.NodeDraining},
	} {
		t.Run(string(states[0])+"/"+string(states[1]), func(t *testing.T) {
			runHarness(t, 2, 2, 0, func(t *testing.T, h *harness) {
				delete(h.running, "capture-1")
				h.advanceTime(time.Minute)
				h.changeNodeState("capture-1", states[0])
				h.advanceTime(time.Second)
				image := h.store.clone()
				h.changeNodeState("capture-1", states[1])
				view := newWatcher("capture-0", cluster.RoleCapture, controlclient.WatchRequest{}).
					buildUpdate(&h.store.state, h.store.getLayout().Topology, cameraIndex{})

				h.electSoleLeader(image, Config{})
				h.advanceTime(time.Second)
				require.Nil(t, h.merger.recoverObjects(&controlclient.RecoverRequest{
					LostAfter: h.store.header.Skipped[len(h.store.header.Skipped)-1].After, Revision: view.Revision, Nodes: view.Nodes,
				}, false))
				require.Equal(t, states[1], h.store.nodes["capture-1"].State)
			})
		})
	}
}

func (w *watcher) buildUpdate(current *state, topology *placement.Topology, index cameraIndex) *controlclient.ViewUpdate {
	return w.completeUpdate(w.takeChanges(current, index), topology)
}
