package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestWitnessIsInNoNodesetAndAddsNoCapacity(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		h.startNode("witness", cluster.RoleRecord).Registration.Capacity.IsWitness = true
		h.advanceTime(time.Second)
		h.putCamera("gate", cluster.CameraSpec{MainURL: "rtsp://gate/main", BitrateMbps: 1})
		h.advanceTime(5 * time.Second)

		require.False(t, findDiskSpaceLimit(h.store.computePermanentLimits()).HasSlack, "two machines store video")
		require.NotEmpty(t, h.store.cameras["gate"].Epochs)
		for _, epoch := range h.store.cameras["gate"].Epochs {
			require.NotContains(t, epoch.Nodeset, "witness")
		}
		require.Equal(t, h.store.header.Settings.RecordNodeCount, len(h.store.getLayout().ListSnapshotHolders()),
			"a revocation and a restore must count the same nodes")
		require.Equal(t, 3, h.store.header.Settings.RecordNodeCount)
	})
}

func TestWitnessIsRefusedWithVideoOrBeforeVersion3(t *testing.T) {
	runHarness(t, 1, 3, 0, func(t *testing.T, h *harness) {
		registerWitness := func(name string) *controlclient.Error {
			heartbeat := h.startNode(name, cluster.RoleRecord)
			heartbeat.Registration.Capacity.IsWitness = true
			defer delete(h.running, name)
			return h.monitor.admitHeartbeat(heartbeat, h.store.nodes[name]).Err
		}
		require.ErrorContains(t, registerWitness("record-0"), "may hold video")
		require.Nil(t, registerWitness("witness-0"))
		h.loadStateOfVersion2()
		require.ErrorContains(t, registerWitness("witness-1"), "needs cluster version 3")
	})
}

func TestWitnessThatTwoRoomsNeedIsDecommissionedOnlyByForce(t *testing.T) {
	runHarness(t, 0, 3, 0, func(t *testing.T, h *harness) {
		startMachine := func(machine, domain string) {
			for _, role := range []cluster.Role{cluster.RoleControl, cluster.RoleRecord} {
				node := h.startNode(machine+"-"+string(role), role).Registration
				node.Machine, node.Domain, node.Capacity.IsWitness = machine, domain, role == cluster.RoleRecord && domain == "elsewhere"
			}
			h.advanceTime(time.Second)
		}
		decommission := func(name string, isForced bool) *controlclient.Error {
			return h.members.setNodeState(&controlclient.NodeStateRequest{Node: name, State: cluster.NodeDecommissioning, IsForced: isForced})
		}
		startMachine("a", "room-a")
		startMachine("b", "room-b")
		startMachine("first", "elsewhere")
		for _, name := range []string{"first-control", "first-record"} {
			require.ErrorContains(t, decommission(name, false), `witness machine "first", without which the loss of failure domain "room-`)
		}
		startMachine("second", "elsewhere")
		for _, role := range []string{"control", "record"} {
			require.Nil(t, decommission("first-"+role, false), "the second witness replaces it")
		}
		for _, role := range []string{"control", "record"} {
			require.ErrorContains(t, decommission("second-"+role, false), "--force")
			require.Nil(t, decommission("second-"+role, true))
		}
	})
}
