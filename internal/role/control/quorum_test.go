package control_test

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/controltest"
)

func recoverQuorum(t *testing.T, survivor *controltest.Node) error {
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	_, err := controlclient.RecoverQuorumMethod.Call(ctx, survivor.Env.Client, survivor.Address, rpc.Empty{})
	return err
}

// waitUntilRecovered repeats the request, which is refused while the survivor still trusts its former leader.
func waitUntilRecovered(t *testing.T, survivor *controltest.Node) {
	waitUntil(t, survivor.Name+" has recovered the quorum", func() bool { return recoverQuorum(t, survivor) == nil })
}

// requireRejoined requires that all of lost vote in the survivor's cluster, by committing without the survivor.
func (c *testCluster) requireRejoined(survivor *controltest.Node, lost []*controltest.Node, expectedKeys ...string) {
	waitUntil(c.t, "three control machines vote", func() bool {
		status, err := c.Admin.GetStatus(c.t.Context())
		return err == nil && !slices.ContainsFunc(status.Warnings, func(warning controlclient.Warning) bool {
			return warning.Code == "no_control_redundancy"
		})
	})
	for _, control := range lost {
		waitUntil(c.t, control.Name+" is ready", control.Env.IsReady)
	}
	survivor.Stop()
	c.putDocument("without-the-survivor")
	for _, key := range expectedKeys {
		assert.True(c.t, c.hasDocument(key), key)
	}
}

func TestQuorumRecoveryIsRefusedWhileThereIsALeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 0)
	leader, followers := c.splitControlNodes()
	followers[1].Stop()
	for _, control := range []*controltest.Node{leader, followers[0]} {
		require.ErrorContains(t, recoverQuorum(t, control), "leads")
	}
	client := c.envs["capture-0"].Client
	_, err := controlclient.RecoverQuorumMethod.Call(t.Context(), client, leader.Address, rpc.Empty{})
	require.ErrorContains(t, err, "capture")

	reply, err := controlclient.HeartbeatMethod.Call(t.Context(), client, leader.Address,
		controlclient.Heartbeat{Generation: cluster.ControlGeneration{Number: 1}})
	require.NoError(t, err)
	require.ErrorContains(t, reply.Err, "not from this cluster")
	c.putDocument("after-an-invalid-generation")
}

// The former members have a quorum of their own, and only the data nodes know of the recovery.
func TestFormerMembersDoNotLeadWhileTheSurvivorIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 2)
	c.putCameras(2)
	c.putDocument("before")
	survivor, lost := c.splitControlNodes()
	for _, control := range lost {
		control.Stop()
	}
	waitUntilRecovered(t, survivor)
	c.putDocument("after")
	recoveredAt := c.getStatus().Time
	waitUntil(t, "every data node has had two replies", func() bool {
		return !slices.ContainsFunc(c.getStatus().Nodes, func(status controlclient.NodeStatus) bool {
			return status.Node.Role != cluster.RoleControl && status.LastHeartbeat < recoveredAt.Add(time.Second)
		})
	})
	survivor.Stop()
	c.restartNode("capture-0")

	for _, control := range lost {
		control.Start(t)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	_, err := c.clients["capture-0"].FetchCamera(ctx, "camera-0")
	require.Error(t, err)
	for _, control := range lost {
		assert.False(t, control.Env.IsReady(), control.Name)
	}
	survivor.Start(t)
	c.requireRejoined(survivor, lost, "before", "after")
}

func TestFormerLeaderThatWasOnlyCutOffStepsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, 0)
	c.putDocument("before")
	leader, followers := c.splitControlNodes()
	survivor, lost := followers[0], []*controltest.Node{leader, followers[1]}
	outside := []string{"admin", survivor.Name}
	for _, control := range lost {
		control.Env.Partition.SetRules(rpc.PartitionRules{BlockFrom: outside, BlockTo: outside})
	}
	waitUntilRecovered(t, survivor)
	c.putDocument("after")
	for _, control := range lost {
		control.Env.Partition.SetRules(rpc.PartitionRules{})
	}
	c.requireRejoined(survivor, lost, "before", "after")
}

func TestBothLostControlNodesCanBeDecommissionedAfterARecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, 0)
	survivor, lost := c.splitControlNodes()
	for _, control := range lost {
		control.Stop()
	}
	waitUntilRecovered(t, survivor)
	waitUntil(t, "both are down", func() bool {
		return !slices.ContainsFunc(lost, func(control *controltest.Node) bool {
			node, _ := c.Admin.GetNode(control.Name)
			return node.DownSince == 0
		})
	})
	require.ErrorIs(t, c.Admin.Decommission(t.Context(), survivor.Name), controlclient.ErrConflict)
	for _, control := range lost {
		require.NoError(t, c.Admin.Decommission(t.Context(), control.Name))
	}
}

func TestSurvivorWithoutALogRecoversTheStateFromViews(t *testing.T) {
	t.Parallel()
	testRecoveryFromViews(t, func(c *testCluster, snapshot controlclient.ControlSnapshot) {
		for _, name := range []string{"record-0", "record-1"} { // as the record role does
			waitUntil(t, name+" has merged", func() bool { return c.clients[name].MergeControlSnapshot(t.Context(), snapshot) == nil })
		}
	})
}

// No record node contributes anything, so the admin must accept the credentials.
func TestSurvivorWithoutALogRecoversTheStateFromViewsAlone(t *testing.T) {
	t.Parallel()
	testRecoveryFromViews(t, func(c *testCluster, _ controlclient.ControlSnapshot) {
		request := controlclient.Request{
			AcceptCredentials: true, Forwarded: true, Caller: controlclient.AdministratorName, CallerRole: cluster.RoleGateway,
			CallerCredentialVersion: math.MaxInt64,
		}
		waitUntil(t, "the credentials are accepted", func() bool {
			response, err := controlclient.ExecuteMethod.Call(t.Context(), c.Nodes[0].Env.Client, c.Nodes[0].Address, request)
			return err == nil && response.Err == nil
		})
	})
}

func testRecoveryFromViews(t *testing.T, endSuspension func(*testCluster, controlclient.ControlSnapshot)) {
	c := startCluster(t, 3, 1, 2)
	c.putCameras(2)
	require.NoError(t, c.Admin.SyncView(t.Context()))
	for _, control := range c.Nodes {
		control.Stop()
	}
	survivor, snapshot := c.Nodes[0], c.clients["record-1"].GetControlSnapshot()
	survivor.DataDir = t.TempDir()
	survivor.Start(t)
	waitUntilRecovered(t, survivor)
	endSuspension(c, snapshot)
	waitUntil(t, "the cameras are recovered", func() bool {
		status, err := c.Admin.GetStatus(t.Context())
		return err == nil && status.CameraCount == 2
	})
	c.putDocument("after")
	for _, control := range c.Nodes[1:] {
		control.Start(t)
	}
	c.requireRejoined(survivor, c.Nodes[1:], "after")
}

func TestEmptyNodeWhoseFlagsNameNoPeerLearnsOfASurvivor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, 0)
	emptied, followers := c.splitControlNodes()
	followers[0].Stop()
	emptied.Env.Partition.SetRules(rpc.PartitionRules{BlockTo: []string{followers[1].Name}})
	waitUntil(t, "there is no leader", func() bool { return !c.Admin.IsConnected() })
	emptied.Stop()
	emptied.DataDir, emptied.Control, emptied.Config.InitialCluster = t.TempDir(), []string{emptied.Address}, nil
	emptied.Start(t)
	require.ErrorContains(t, recoverQuorum(t, emptied), followers[1].Name+" has a more recent state")
}
