package install_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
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
	for _, node := range clitest.RunJSON[api.Status](admin, "status").Nodes {
		isReplaced := node.Machine == "m3" && node.Role != "detect"
		require.Equal(t, isReplaced, strings.HasPrefix(node.Address, m.subnet+".4:"), node.Name)
	}
	m.Run(m.buildArguments(5, "join", first.JoinToken, "--roles", "detect")...)
}
