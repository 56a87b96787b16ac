package system

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestConvergedMachineIsOneProcessThatItsCommandRestarts(t *testing.T) {
	t.Parallel()
	shell := clitest.NewShell(t)
	admin, description, stop := shell.StartUp("--machines", "3")
	admin.RequireRecordingAndAlerts()

	owner := clitest.RunJSON[api.Camera](admin, "camera", "show", clitest.FirstCamera).Owner
	var processIDs []int
	var command []string
	for _, node := range description.Nodes {
		if strings.HasSuffix(node.Name, strings.TrimPrefix(owner, "capture")) && node.Role != "control" && node.Role != "gateway" {
			processIDs, command = append(processIDs, node.PID), node.Command
		}
	}
	require.Equal(t, slices.Repeat(processIDs[:1], 3), processIDs)
	require.NoError(t, syscall.Kill(processIDs[0], syscall.SIGKILL))
	admin.WaitForVideo(time.Second)

	shell.Start("restarted.log", command[1:]...)
	clitest.WaitUntil(t, "the three nodes have started", func() bool {
		return strings.Count(shell.ReadFile("restarted.log"), `"node started"`) == 3
	})
	clitest.WaitUntil(t, "every node is alive", func() bool {
		return !slices.ContainsFunc(clitest.RunJSON[api.Status](admin, "status").Nodes,
			func(node api.Node) bool { return !node.Alive })
	})
	admin.WaitForVideo(time.Second)

	stop()
	logs, err := filepath.Glob(shell.GetPath("data/logs/capture-*.log"))
	require.NoError(t, err)
	stoppedCount := 0
	for _, path := range append(logs, shell.GetPath("restarted.log")) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		stoppedCount += strings.Count(string(content), `"node stopped"`)
	}
	require.Equal(t, 9, stoppedCount)
}
