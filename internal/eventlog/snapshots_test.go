package eventlog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestSnapshotCopiesAreInTwoFailureDomainsIfTwoAreAvailable(t *testing.T) {
	control := &eventlogtest.Control{}
	control.Update(func(state *eventlogtest.State) {
		for name, domain := range map[string]string{"a1": "a", "a2": "a", "a3": "a", "b1": "b"} {
			state.Nodes = append(state.Nodes, cluster.Node{
				Name: name, Machine: name, Domain: domain, Role: cluster.RoleRecord, State: cluster.NodeActive,
			})
		}
	})
	client := eventlog.NewClient(nodetest.NewEnv(t, "capture-0", cluster.RoleCapture).Client, control)
	defer client.Close()
	for range 100 {
		names := client.ChooseSnapshotNodes()
		require.Len(t, names, 2)
		require.Contains(t, names, "b1")
	}
	control.UpdateNode("b1", func(node *cluster.Node) { node.DownSince = 1 })
	names := client.ChooseSnapshotNodes()
	require.Len(t, names, 2)
	require.NotEqual(t, names[0], names[1])
	require.NotContains(t, names, "b1")
}

func TestEvacuatedSnapshotNeedsTwoAvailableMachines(t *testing.T) {
	c := eventlogtest.NewCluster(t, 2)
	alert := eventlogtest.MakeAlert("alert", 1)
	alert.Snapshot = []byte("image")
	client := eventlog.NewClient(c.Envs["record-0"].Client, c)
	defer client.Close()
	c.UpdateNode("record-1", func(node *cluster.Node) { node.DownSince = 1 })
	require.ErrorContains(t, client.CopySnapshots(t.Context(), []eventlog.Record{{Event: alert}}), "snapshots need 2")
	c.UpdateNode("record-1", func(node *cluster.Node) { node.DownSince = 0 })
	require.NoError(t, client.CopySnapshots(t.Context(), []eventlog.Record{{Event: alert}}))
}

func TestEvacuatedSnapshotAvoidsTheFailingNodeOfAnotherDomain(t *testing.T) {
	c := eventlogtest.NewCluster(t, 3)
	for name, domain := range map[string]string{"record-0": "a", "record-1": "a", "record-2": "b"} {
		c.UpdateNode(name, func(node *cluster.Node) { node.Domain = domain })
	}
	c.StopStore("record-2")
	alert := eventlogtest.MakeAlert("alert", 1)
	alert.Snapshot = []byte("image")
	client := eventlog.NewClient(c.Envs["record-0"].Client, c)
	defer client.Close()
	require.NoError(t, client.CopySnapshots(t.Context(), []eventlog.Record{{Event: alert}}))
}
