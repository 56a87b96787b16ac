package install_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestRestoreFromAnOldBackupLosesNoHoldRevocationOrVideo(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	first := clitest.RunJSON[installation](m.Shell,
		m.buildArguments(1, "init", "--roles", "gateway,capture,detect", "--retention", "1m")...)
	for _, index := range []int{2, 3} {
		m.Run(m.buildArguments(index, "join", first.JoinToken, "--roles", "record")...)
	}
	admin := m.WithGateway(first.APIURL, first.AdminToken)
	waitForAliveCount(t, admin, 6)
	admin.WithInput("correct horse").Run("user", "add", "removed", "--password-stdin")
	admin.WithInput("correct horse").Run("user", "add", "demoted", "--role", "admin", "--password-stdin")
	token := clitest.RunJSON[api.Token](admin, "token", "create", "wall", "--role", "viewer")
	m.Run("backup", "cluster.backup", "--directory", "m1")

	admin.Run("user", "remove", "removed")
	admin.Run("user", "set", "demoted", "--role", "viewer")
	admin.Run("token", "revoke", token.ID)
	admin.Run("retention", "set", "2m")
	admin.AddCameras("Harbor")
	admin.WaitForVideo(2 * time.Second)
	export := []string{"export", clitest.FirstCamera, "--start", "1h", "--end", time.Now().Format(time.RFC3339Nano), "-o"}
	admin.Run(append(export, "before.mp4")...)
	hold := clitest.RunJSON[api.Hold](admin, "hold", clitest.FirstCamera, "--start", "1m", "--reason", "case 7")
	require.False(t, hold.Pending)
	m.killMachine("m1")
	require.NoError(t, os.RemoveAll(m.GetPath("m1")))

	restored := clitest.RunJSON[installation](m.Shell,
		m.buildArguments(4, "restore", "cluster.backup", "--roles", "gateway,capture,detect")...)
	revoked := m.WithGateway(restored.APIURL, token.Token)
	for _, index := range []int{2, 3} {
		require.Contains(t, revoked.RunFailing("camera", "list"), "accept-credentials", "before machine %d", index)
		m.Run("stop", "--directory", fmt.Sprint("m", index))
		m.Run(m.buildArguments(index, "join", m.Run("join-token", "--directory", "m4"), "--roles", "record")...)
	}
	admin = m.WithGateway(restored.APIURL, first.AdminToken)
	clitest.WaitUntil(t, "the token is accepted", func() bool {
		revoked.RunFailing("camera", "list")
		_, _, err := admin.Try("status")
		return err == nil
	})
	clitest.WaitUntil(t, "the hold is back", func() bool {
		return len(clitest.RunJSON[[]api.Hold](admin, "hold", "list")) == 1
	})
	require.Equal(t, hold.HoldRequest, clitest.RunJSON[[]api.Hold](admin, "hold", "list")[0].HoldRequest)
	users := clitest.RunJSON[[]api.User](admin, "user", "list")
	require.Len(t, users, 1)
	require.Equal(t, "viewer", users[0].Role)
	require.NotContains(t, admin.Run("token", "list"), token.ID)
	admin.AddCameras("Harbor") // Only the backup has the addresses of cameras.
	admin.WaitForVideo(time.Second)
	admin.Run(append(export, "after.mp4")...)
	admin.Run("verify", "after.mp4", "before.manifest.json")

	require.True(t, clitest.RunJSON[api.Retention](admin, "retention").Frozen)
	require.Contains(t, admin.RunFailing("retention", "set", "14d"), "--confirm")
	require.False(t, clitest.RunJSON[api.Retention](admin, "retention", "set", "14d", "--confirm").Frozen)
}

func TestRestoreWithoutRecordMachinesRefusesCredentialsUntilTheAdminAcceptsThem(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	first := clitest.RunJSON[installation](m.Shell, m.buildArguments(1, "init", "--roles", "gateway,record")...)
	m.Run("backup", "cluster.backup", "--directory", "m1")
	m.killMachine("m1")

	restored := clitest.RunJSON[installation](m.Shell,
		m.buildArguments(2, "restore", "cluster.backup", "--address", m.subnet+".1")...)
	admin := m.WithGateway(restored.APIURL, first.AdminToken)
	m.Run(m.buildArguments(3, "join", m.Run("join-token", "--directory", "m2"), "--roles", "record,capture")...)
	m.Run("stop", "--directory", "m2")
	m.Run("start", "--directory", "m2")
	require.Contains(t, admin.RunFailing("status"), "accept-credentials", "an empty record node has no revocations")
	require.True(t, m.isAccepted("m3/capture.credentials.json"))
	require.False(t, m.isAccepted("m1/gateway.credentials.json"))
	require.False(t, m.isAccepted("m1/record.credentials.json"))
	require.Zero(t, m.watchView("m1/gateway.credentials.json"))
	// The capture node answers PermissionDenied if it has accepted the connection.
	callCaptureNode := func(credentialsPath string) codes.Code {
		client := m.newClient(credentialsPath)
		defer client.Close()
		_, err := controlclient.GetControlAddressMethod.Call(t.Context(), client, m.subnet+".3:7310", rpc.Empty{})
		return status.Code(err)
	}
	require.Equal(t, codes.Unavailable, callCaptureNode("m1/gateway.credentials.json"))
	require.Equal(t, codes.PermissionDenied, callCaptureNode("m2/gateway.credentials.json"))

	require.Contains(t, m.Run("accept-credentials", "--directory", "m2"), "revoke those again")
	waitForAcceptance(t, admin)
	require.True(t, m.isAccepted("m1/gateway.credentials.json"))
	require.NotZero(t, m.watchView("m1/gateway.credentials.json"))
	clitest.WaitUntil(t, "the capture node accepts the certificate", func() bool {
		return callCaptureNode("m1/gateway.credentials.json") == codes.PermissionDenied
	})
	require.Contains(t, m.RunFailing(m.buildArguments(4, "join", first.JoinToken, "--roles", "detect")...),
		"token is revoked")
	m.Run(m.buildArguments(2, "restore", "cluster.backup", "--merge", "--address", m.subnet+".1")...)
	require.Contains(t, m.Run("accept-credentials", "--directory", "m2"), "nothing has changed")
}

// waitForAcceptance returns once a restored cluster accepts the token of shell.
func waitForAcceptance(t *testing.T, shell clitest.Shell) {
	t.Helper()
	clitest.WaitUntil(t, "the token is accepted", func() bool {
		_, _, err := shell.Try("camera", "list")
		return err == nil
	})
}

// watchView returns the revision that the control node of machine 1 sends to a caller with the credentials at path.
func (m machines) watchView(path string) (revision int64) {
	client := m.newClient(path)
	defer client.Close()
	_ = controlclient.WatchStream.Receive(m.t.Context(), client, m.subnet+".1:7300", controlclient.WatchRequest{},
		func(update controlclient.ViewUpdate) error {
			revision = update.Revision
			return io.EOF
		})
	return revision
}

func TestRestoreIsRefusedBesideARunningControlNode(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	first := clitest.RunJSON[installation](m.Shell, m.buildArguments(1, "init")...)
	waitForAliveCount(t, m.WithGateway(first.APIURL, first.AdminToken), 2)
	m.Run("backup", "cluster.backup", "--directory", "m1")
	require.Contains(t, m.RunFailing(m.buildArguments(2, "restore", "cluster.backup")...), m.subnet+".1:7300 is running")
	require.NoDirExists(t, m.GetPath("m2"))

	// A sole control machine that has lost only its data disk is restored in place.
	m.killMachine("m1")
	require.NoError(t, os.RemoveAll(m.GetPath("m1/control")))
	m.Run(m.buildArguments(1, "restore", "cluster.backup")...)
	require.Contains(t, m.Run("accept-credentials", "--directory", "m1"), "revoke those again")
}

func TestRepeatedRestoreUnderADecommissionedNameSupersedesTheFormerMembers(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	first := clitest.RunJSON[installation](m.Shell, m.buildArguments(1, "init")...)
	m.Run(m.buildArguments(2, "join", first.JoinToken, "--roles", "control,gateway")...)
	admin := m.WithGateway(first.APIURL, first.AdminToken)
	waitForAliveCount(t, admin, 4)
	admin.Run("decommission", "m2")
	token := clitest.RunJSON[api.Token](admin, "token", "create", "wall", "--role", "viewer")
	m.Run("backup", "cluster.backup", "--directory", "m1")
	m.killMachine("m1")
	m.killMachine("m2")
	require.NoError(t, os.RemoveAll(m.GetPath("m2")))

	restore := m.buildArguments(2, "restore", "cluster.backup", "--address", m.subnet+".3")
	listener, err := net.Listen("tcp", m.subnet+".3:7300")
	require.NoError(t, err)
	require.Contains(t, m.RunFailing(restore...), "repeat the command")
	require.NoError(t, listener.Close())
	restored := clitest.RunJSON[installation](m.Shell, append(restore, "--merge")...)
	m.Run("accept-credentials", "--directory", "m2")
	admin = m.WithGateway(restored.APIURL, first.AdminToken)
	waitForAcceptance(t, admin)
	admin.Run("decommission", "m1")
	admin.Run("token", "revoke", token.ID)

	m.RunFailing("start", "--directory", "m1", "--timeout", "1ms")
	clitest.WaitUntil(t, "the former gateway follows the restored leader", func() bool {
		status, _, _ := m.WithGateway(first.APIURL, first.AdminToken).Try("status", "--json")
		_, _, err := m.WithGateway(first.APIURL, token.Token).Try("camera", "list")
		return regexp.MustCompile(`"control_leader": *"m2-control"`).MatchString(status) && err != nil
	})
}
