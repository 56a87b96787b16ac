package control_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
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

			requireCall(t, c.Admin.SyncView)
			assert.Equal(t, expected, c.Admin.ListCameras())
			capture := c.clients["capture-0"]
			requireCall(t, func(ctx context.Context) error {
				_, _, err := capture.OpenEpoch(ctx, capture.ListCameras()[0].ID)
				return err
			})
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

// addProbingCaptureNode adds a capture node whose cameras stream while isReachable is true for them.
func (c *testCluster) addProbingCaptureNode(name string, isReachable func(name, site string) bool) {
	var client atomic.Pointer[controlclient.Client]
	listCameras := func() (ownedCount int, silent []string) {
		if connected := client.Load(); connected != nil {
			for _, camera := range connected.ListCameras() {
				ownedCount++
				if !isReachable(name, camera.Spec.Site) {
					silent = append(silent, camera.ID)
				}
			}
		}
		return ownedCount, silent
	}
	client.Store(c.addNode(name, cluster.RoleCapture, controlclient.Options{
		Report: func() cluster.NodeReport {
			ownedCount, silent := listCameras()
			return cluster.NodeReport{
				Capture: &cluster.CaptureReport{CameraCount: ownedCount, StreamingCount: ownedCount - len(silent)},
			}
		},
		ListSilentCameras: func() []string { _, silent := listCameras(); return silent },
		ProbeCamera: func(_ context.Context, spec cluster.CameraSpec) error {
			if isReachable(name, spec.Site) {
				return nil
			}
			return errors.New("unreachable")
		},
	}))
}

func TestIsolatedOwnerIsDistinguishedFromACameraOutage(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isReachable        func(name, site string) bool
		expectedOwnedCount int
	}{
		"switch outage":        {func(_, site string) bool { return site == "site-0" }, 4},
		"all cameras offline":  {func(string, string) bool { return false }, 4},
		"owner loses one site": {func(name, site string) bool { return name != "capture-0" || site == "site-0" }, 2},
		"owner loses all":      {func(name, _ string) bool { return name != "capture-0" }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 0, 2)
			var isFaulty atomic.Bool
			for index := range 3 {
				c.addProbingCaptureNode(fmt.Sprintf("capture-%d", index), func(name, site string) bool {
					return !isFaulty.Load() || test.isReachable(name, site)
				})
			}
			for index := range 12 {
				c.PutCamera(t, fmt.Sprint(index), func(spec *cluster.CameraSpec) { spec.Site = fmt.Sprintf("site-%d", index%2) })
			}
			isFaulty.Store(true)
			time.Sleep(3 * time.Second)
			waitUntil(t, "the unreachable cameras have moved", func() bool {
				return c.countOwned("capture-0") <= test.expectedOwnedCount
			})
			assert.Equal(t, test.expectedOwnedCount, c.countOwned("capture-0"))
			assert.Equal(t, test.expectedOwnedCount < 4, c.hasWarning("capture_isolated"))
			isFaulty.Store(false)
			waitUntil(t, "the node is trusted again", func() bool { return !c.hasWarning("capture_isolated") })
		})
	}
}

func TestCameraThatReturnsBetweenTwoProbesIsNotMoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, 2)
	var probeCount atomic.Int32
	c.addNode("owner", cluster.RoleCapture, controlclient.Options{
		Report: func() cluster.NodeReport {
			return cluster.NodeReport{Capture: &cluster.CaptureReport{CameraCount: 1}}
		},
		ListSilentCameras: func() []string { return []string{"camera"} },
		ProbeCamera: func(context.Context, cluster.CameraSpec) error {
			if probeCount.Add(1) == 1 {
				return errors.New("unreachable")
			}
			return nil
		},
	})
	c.PutCamera(t, "camera")
	c.addProbingCaptureNode("witness", func(string, string) bool { return true })
	waitUntil(t, "a later check has run", func() bool { return probeCount.Load() >= 3 || c.countOwned("witness") > 0 })
	assert.Equal(t, 1, c.countOwned("owner"))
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
			parameters := controlclient.ClockFaultParameters{Skew: skew}
			require.NoError(t, node.InjectFault(t.Context(), control.Env.Client, control.Address, controlclient.ClockFault,
				parameters))
			checkClocks()
			control.Stop()
			startAndWait(t, control)
			checkClocks()
		})
	}
}
