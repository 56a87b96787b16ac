package install_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestConvergedMachineStartsAndStopsAsOneProcess(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	listProcesses := func(machine string) map[int]bool {
		processIDs := map[int]bool{}
		for _, role := range []string{"capture", "record", "detect"} {
			processIDs[node.FindLockHolder(m.GetPath(machine+"/"+role))] = true
		}
		return processIDs
	}
	first := clitest.RunJSON[installation](m.Shell, m.buildArguments(1, "init", "--roles", "gateway,capture,record,detect")...)
	m.Run(m.buildArguments(2, "join", first.JoinToken, "--roles", "capture,record,detect", "--separate-processes")...)
	require.Len(t, listProcesses("m1"), 1)
	require.Len(t, listProcesses("m2"), 3)

	m.Run("stop", "record", "--directory", "m1")
	require.Equal(t, map[int]bool{0: true}, listProcesses("m1"))

	config := m.ReadFile("m1/record.yaml")
	m.WriteFile("m1/record.yaml", config+"commit-interval: 1h\n")
	require.Regexp(t, `m1-record.*--commit-interval`, m.RunFailing("start", "--directory", "m1"))
	m.WriteFile("m1/record.yaml", config)
	m.Run("start", "record", "--directory", "m1")
	waitForAliveCount(t, m.WithGateway(first.APIURL, first.AdminToken), 8)
	require.Len(t, listProcesses("m1"), 1)

	// Another supervisor can run a configuration by itself.
	m.Run("stop", "capture", "--directory", "m1")
	m.Start("capture.log", "node", "--config", "m1/capture.yaml")
	clitest.WaitUntil(t, "the capture node runs", func() bool { return node.FindLockHolder(m.GetPath("m1/capture")) != 0 })
	m.Run("start", "--directory", "m1")
	require.Len(t, listProcesses("m1"), 3)
}
