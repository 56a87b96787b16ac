package main

import (
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestEveryCommandAndFlagHasHelp(t *testing.T) {
	parser, err := kong.New(&commandLine{}, buildParserOptions(t.Context())...)
	require.NoError(t, err)
	for _, command := range parser.Model.Leaves(true) {
		assert.NotEmpty(t, command.Help, command.FullPath())
		for _, flag := range slices.Concat(command.AllFlags(true)...) {
			assert.NotEmpty(t, flag.Help, "%s --%s", command.FullPath(), flag.Name)
		}
	}
}

func waitForNode(t *testing.T, admin clitest.Shell, name string, matches func(api.Node) bool) {
	t.Helper()
	clitest.WaitUntil(t, name+" has the expected state", func() bool {
		return slices.ContainsFunc(clitest.RunJSON[api.Status](admin, "status").Nodes, func(node api.Node) bool {
			return node.Name == name && matches(node)
		})
	})
}

func TestUpDescribesItsNodesAndKeepsItsData(t *testing.T) {
	t.Parallel()
	shell := clitest.NewShell(t)
	admin, description, stop := shell.StartUp()
	shell.RequirePrivateFile("data/cluster.json")
	admin.RequireRecordingAndAlerts()
	firstAlert := clitest.RunJSON[[]api.Alert](admin, "alerts")[0]
	require.Contains(t, shell.RunFailing("up", "--data-dir", "data", "--listen", "127.0.0.1:0"), "is in use")

	record := description.Nodes[2]
	require.Equal(t, "record", record.Role)
	require.NoError(t, syscall.Kill(record.PID, syscall.SIGKILL))
	waitForNode(t, admin, record.Name, func(node api.Node) bool { return !node.Alive })
	require.Contains(t, admin.RunFailing("status", "--check"), "has a problem")
	require.Regexp(t, record.Name+".*DOWN", admin.Run("status"))
	require.NoError(t, os.RemoveAll(record.DataDir))
	elsewhere := clitest.NewShell(t)
	elsewhere.Executable = record.Command[0]
	elsewhere.Start("record.log", record.Command[1:]...)
	waitForNode(t, admin, record.Name, func(node api.Node) bool { return node.Alive })

	stop()
	for _, node := range description.Nodes {
		require.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH, "%s outlived up", node.Name)
	}
	admin, _, _ = shell.StartUp()
	require.Equal(t, firstAlert.ID, clitest.RunJSON[[]api.Alert](admin, "alerts")[0].ID)
	earlier := clitest.RunJSON[struct{ Manifest struct{ Start, End string } }](admin, "verify", "check.mp4").Manifest
	admin.Run("export", clitest.FirstCamera, "--start", earlier.Start, "--end", earlier.End, "-o", "again.mp4")
	require.True(t, shell.ReadFile("check.mp4") == shell.ReadFile("again.mp4"), "the video differs after the restart")
}
