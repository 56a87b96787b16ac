package install_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func (m machines) newClient(path string) *rpc.Client {
	credentials, err := pki.LoadCredentials(m.GetPath(path))
	require.NoError(m.t, err)
	tlsConfig, err := credentials.NewTLSConfig()
	require.NoError(m.t, err)
	return rpc.NewClient(tlsConfig, nil)
}

// isAccepted reports whether the control node of machine 1 answers a caller with the credentials at path.
func (m machines) isAccepted(path string) bool {
	client := m.newClient(path)
	defer client.Close()
	response, err := controlclient.ExecuteMethod.Call(m.t.Context(), client, m.subnet+".1:7300",
		controlclient.Request{FetchNodes: true})
	return err == nil && response.Err == nil
}

func TestRevokedTokenAndMachineAreRefusedAndAReplacementJoins(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	first := clitest.RunJSON[installation](m.Shell,
		m.buildArguments(1, "init", "--roles", "gateway,capture,detect,record")...)
	admin := m.WithGateway(first.APIURL, first.AdminToken)
	m.Run(m.buildArguments(2, "join", first.JoinToken, "--roles", "record")...)
	waitForAliveCount(t, admin, 6)
	admin.AddCameras("Harbor")

	admin.Run("revoke", "join-tokens")
	require.Contains(t, m.RunFailing(m.buildArguments(3, "join", first.JoinToken, "--roles", "detect")...),
		"token is revoked")
	secondToken := m.Run("join-token", "--directory", "m1")
	m.Run(m.buildArguments(3, "join", secondToken, "--roles", "detect", "--no-start")...)
	require.Contains(t, admin.RunFailing("revoke", "node", "m1-control"), "faircam decommission m1-control")
	require.Contains(t, admin.RunFailing("revoke", "node", "m1-gateway"), "another gateway")
	require.Contains(t, admin.RunFailing("revoke", "machine", "m3"), "no node and no machine")
	admin.WaitForVideo(time.Second)

	for path, target := range map[string][]string{
		"m2/record.credentials.json": {"m2"}, "m3/detect.credentials.json": {"m3-detect", "--unregistered"},
	} {
		clitest.WaitUntil(t, path+" is accepted", func() bool { return m.isAccepted(path) })
		admin.Run(append([]string{"revoke", "machine"}, target...)...)
		require.False(t, m.isAccepted(path), path)
	}
	require.Contains(t, m.RunFailing(m.buildArguments(2, "join", secondToken, "--roles", "record")...), "token is revoked")

	replacement := m.buildArguments(4, "join", m.Run("join-token", "--directory", "m1"), "--roles", "record", "--machine",
		"m2")
	clitest.WaitUntil(t, "the revoked node, which still runs, is down", func() bool {
		return strings.Contains(m.RunFailing(replacement...), "add --replace")
	})
	m.Run(append(replacement, "--replace")...)
	admin.WaitForVideo(time.Second) // needs the replacement for its second copy
	require.False(t, m.isAccepted("m2/record.credentials.json"))
}
