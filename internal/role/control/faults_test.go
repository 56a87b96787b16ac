package control_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

func TestPartitionsOfTheLeaderMoveNoCamera(t *testing.T) {
	t.Parallel()
	everyone := []string{"admin", "capture-0", "capture-1", "record-0", "record-1", "control-0", "control-1", "control-2"}
	for name, rules := range map[string]rpc.PartitionRules{
		"from one capture node":  {BlockFrom: []string{"capture-0"}},
		"to one capture node":    {BlockTo: []string{"capture-0"}},
		"to every node":          {BlockTo: everyone},
		"from all but capture-0": {BlockFrom: append([]string{"admin"}, everyone[2:]...)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 2, 2)
			c.putCameras(4)
			require.NoError(t, c.Admin.SyncView(t.Context()))
			expected := c.Admin.ListCameras()
			leader, _ := c.splitControlNodes()
			leader.Env.Partition.SetRules(rules)
			defer leader.Env.Partition.SetRules(rpc.PartitionRules{})
			time.Sleep(6 * time.Second)

			require.NoError(t, c.Admin.SyncView(t.Context()))
			for index, camera := range c.Admin.ListCameras() { // A trial changes only Candidate and Revision.
				assert.Equal(t, expected[index].Owner, camera.Owner)
				assert.Zero(t, camera.LastMove)
			}
			capture := c.clients["capture-0"]
			index := slices.IndexFunc(expected, func(camera cluster.Camera) bool { return camera.Owner == "capture-0" })
			_, _, err := capture.OpenEpoch(t.Context(), expected[index].ID)
			require.NoError(t, err)
		})
	}
}

func TestLeaderWithoutQuorumAnswersNoRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2, 2)
	c.putCameras(1)
	require.NoError(t, c.Admin.SyncView(t.Context()))
	_, followers := c.splitControlNodes()
	var group sync.WaitGroup
	for _, follower := range followers {
		group.Go(follower.Stop)
	}
	group.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := c.Admin.FetchCamera(ctx, c.Admin.ListCameras()[0].ID)
	require.Error(t, err)
}

func TestOwnerThatSendsButDoesNotReceiveIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, 2)
	c.putCameras(4)
	partition := c.envs["capture-0"].Partition
	partition.SetRules(rpc.PartitionRules{BlockFrom: []string{"control-0"}})
	waitUntil(t, "the cameras have moved", func() bool { return c.countOwned("capture-1") == 4 })
	partition.SetRules(rpc.PartitionRules{})
	waitUntil(t, "the node is up and has no cameras", func() bool {
		return !c.hasWarning("node_down") && len(c.clients["capture-0"].ListCameras()) == 0
	})
}

func TestClusterClockIgnoresTheSkewOfTheOnlyControlNode(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 1, 2)
			control := c.Nodes[0]
			checkClocks := func() {
				waitUntil(t, "the status shows the skew", func() bool { return c.hasWarning("clock_skew") })
				assert.WithinDuration(t, time.Now(), control.Env.Clock.Now().Std(), time.Second)
				assert.WithinDuration(t, time.Now(), c.envs["capture-0"].Clock.Now().Std(), time.Second)
			}
			parameters := node.ClockFaultParameters{Skew: skew}
			require.NoError(t, node.InjectFault(t.Context(), control.Env.Client, control.Address, node.ClockFault,
				parameters))
			checkClocks()
			control.Stop()
			startAndWait(t, control)
			checkClocks()
		})
	}
}

func TestControlNodeThatStartsAloneWithAFastClockDoesNotImposeIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, 2)
	control := c.Nodes[0]
	require.NoError(t, node.InjectFault(t.Context(), control.Env.Client, control.Address, node.ClockFault,
		node.ClockFaultParameters{Skew: time.Hour}))
	control.Stop()
	c.Admin.Close()
	c.stopNode("record-0")
	c.stopNode("record-1")
	control.Start(t)
	waitUntil(t, "the control node leads", control.Env.IsReady)
	// A node on its own machine is the only one for longer than the cold start's grace period.
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	local := c.NewEnv(t, "local", cluster.RoleDetect, func(config *node.Config) { config.Machine = control.Env.Config.Machine })
	_, err := controlclient.Connect(ctx, local.GetControlEnvironment(), controlclient.Options{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	c.addNode("record-2", cluster.RoleRecord, controlclient.Options{})
	assert.WithinDuration(t, time.Now(), c.envs["record-2"].Clock.Now().Std(), time.Minute)
}
