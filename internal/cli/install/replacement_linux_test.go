package install_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestReplacedMachineCannotUseItsNamesAgain(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	first := clitest.RunJSON[installation](m.Shell, m.buildArguments(1, "init", "--roles", "gateway")...)
	admin := m.WithGateway(first.APIURL, first.AdminToken)
	m.Run(m.buildArguments(2, "join", first.JoinToken, "--roles", "control")...)
	m.Run(m.buildArguments(3, "join", first.JoinToken, "--roles", "control,record,capture,detect")...)
	waitForAliveCount(t, admin, 7)
	m.killMachine("m3")
	waitForAliveCount(t, admin, 3)

	replacement := m.buildArguments(4, "join", first.JoinToken, "--roles", "control,record,capture", "--machine", "m3")
	clitest.WaitUntil(t, "the failure is stored", func() bool {
		_, _, err := m.Try(append(replacement, "--replace", "--no-start")...)
		return err == nil
	})
	for _, role := range []string{"control", "record", "capture"} {
		require.False(t, m.isAccepted("m3/"+role+".credentials.json"), role)
		require.True(t, m.isAccepted("m4/"+role+".credentials.json"), role)
	}
	require.True(t, m.isAccepted("m3/detect.credentials.json"), "the role that was not replaced")

	// Raft checks no certificate's generation, so a former voter could be elected.
	_, _, _ = m.Try("start", "--directory", "m3", "--timeout", "1s")
	clitest.WaitUntil(t, "the former control node has lost its membership", func() bool {
		return strings.Contains(m.ReadFile("m3/control.log"), "removed")
	})
	m.Run("start", "--directory", "m4")
	waitForAliveCount(t, admin, 7)
	for _, member := range clitest.RunJSON[api.Status](admin, "status").Nodes {
		isReplaced := member.Machine == "m3" && member.Role != "detect"
		require.Equal(t, isReplaced, strings.HasPrefix(member.Address, m.subnet+".4:"), member.Name)
	}
	for role, logName := range map[string]string{"record": "capture", "capture": "capture", "control": "control"} {
		// A node unlocks its directory before it prints its error.
		clitest.WaitUntil(t, "the replaced "+role+" node has exited and named its replacement", func() bool {
			return node.FindLockHolder(m.GetPath("m3/"+role)) == 0 &&
				strings.Contains(strings.ReplaceAll(m.ReadFile("m3/"+logName+".log"), `\"`, `"`),
					`"m3-`+role+`" was replaced by the one at `+m.subnet+".4:")
		})
	}
	m.Run(m.buildArguments(5, "join", first.JoinToken, "--roles", "detect")...)
}

func TestRepeatedReplacementRestartsItsUnregisteredNode(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	first := clitest.RunJSON[installation](m.Shell, m.buildArguments(1, "init", "--roles", "gateway")...)
	admin := m.WithGateway(first.APIURL, first.AdminToken)
	m.Run(m.buildArguments(2, "join", first.JoinToken, "--roles", "detect")...)
	m.killMachine("m2")
	replacement := m.buildArguments(3, "join", first.JoinToken, "--roles", "detect", "--machine", "m2", "--replace")
	clitest.WaitUntil(t, "the failure is stored", func() bool {
		_, _, err := m.Try(append(replacement, "--no-start")...)
		return err == nil
	})
	config := m.ReadFile("m3/detect.yaml")
	m.WriteFile("m3/detect.yaml", strings.ReplaceAll(config, m.subnet+".1:7300", m.subnet+".9:7300"))
	m.RunFailing("start", "--directory", "m3", "--timeout", "1s")
	clitest.WaitUntil(t, "the unregistered node runs", func() bool { return node.FindLockHolder(m.GetPath("m3/detect")) != 0 })

	m.Run(append(replacement, "--timeout", "30s")...)
	waitForAliveCount(t, admin, 3)
}
