package system

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clitest"
	"github.com/faircam/faircam/internal/testutil/launchertest"
)

// previousRelease is the only one that can run beside this build.
const previousRelease = "bb87e2b"

func restartNode(t *testing.T, node *launcher.Node, executable string) {
	node.Kill()
	node.Command[0] = executable
	require.NoError(t, node.Start())
}

func TestRollingUpgradeRaisesTheClusterVersionAndRefusesADowngrade(t *testing.T) {
	t.Parallel()
	released := buildRelease(t, previousRelease)
	started, admin := clitest.StartCluster(t, launcher.Options{
		Executable: released, Nodes: launcher.NodeCounts{Control: 1, Capture: 1, Record: 2, Detect: 1, Gateway: 1}.BuildSpecs(),
	})
	admin.AddCameras("Harbor")
	upgradeRole := func(role cluster.Role) {
		for _, node := range started.ListNodes(role) {
			restartNode(t, node, launchertest.GetExecutable(t))
			require.NoError(t, node.WaitUntilReady(t.Context()))
		}
	}
	for _, role := range []cluster.Role{cluster.RoleControl, cluster.RoleGateway, cluster.RoleRecord, cluster.RoleCapture} {
		upgradeRole(role)
	}
	admin.RequireRecordingAndAlerts()
	require.Contains(t, admin.Run("status"), "2; rises to 3 after the upgrade of detect-0 (1 left)")
	upgradeRole(cluster.RoleDetect)
	clitest.WaitUntil(t, "the cluster version is raised", func() bool {
		return clitest.RunJSON[api.Status](admin, "status").ClusterVersion == cluster.FormatVersion
	})
	admin.WaitForVideo(time.Second)

	for _, downgrade := range [][2]string{
		{"detect-0", "has format version 2 and the cluster has version 3"}, {"control-0", "upgrade this node"},
	} {
		node := started.GetNode(downgrade[0])
		restartNode(t, node, released)
		clitest.WaitUntil(t, node.Name+" exits", func() bool { return !node.IsRunning() })
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.Contains(t, string(log), downgrade[1])
	}
}
