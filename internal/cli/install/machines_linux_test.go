package install_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/enrollment"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

// machines gives machine N the directory mN and a loopback address of its own, so all use the default ports.
type machines struct {
	clitest.Shell
	t      *testing.T
	subnet string
}

type installation struct {
	APIURL     string `json:"api_url"`
	AdminToken string `json:"admin_token"`
	JoinToken  string `json:"join_token"`
}

func newMachines(t *testing.T) machines {
	return machines{clitest.NewShell(t), t, fmt.Sprintf("127.%d.%d", 1+rand.IntN(250), rand.IntN(250))}
}

func (m machines) buildArguments(index int, arguments ...string) []string {
	name := fmt.Sprintf("m%d", index)
	m.t.Cleanup(func() { m.killMachine(name) })
	return slices.Concat(arguments[:1], []string{"--directory", name, "--machine", name, "--address",
		fmt.Sprintf("%s.%d", m.subnet, index),
		"--set", "record.disk-quota=200MB", "--set", "record.disk-bandwidth=100MB"}, arguments[1:])
}

func (m machines) killMachine(name string) {
	for _, role := range enrollment.AllRoles {
		clitest.WaitUntil(m.t, "the node has exited", func() bool {
			pid := node.FindLockHolder(m.GetPath(name + "/" + string(role)))
			return pid == 0 || syscall.Kill(pid, syscall.SIGKILL) != nil
		})
	}
}

func waitForAliveCount(t *testing.T, admin clitest.Shell, expected int) {
	t.Helper()
	clitest.WaitUntil(t, fmt.Sprint(expected, " nodes are alive"), func() bool {
		status := clitest.RunJSON[api.Status](admin, "status")
		return status.ControlLeader != "" &&
			len(slices.DeleteFunc(status.Nodes, func(node api.Node) bool { return !node.Alive })) == expected
	})
}

func TestMachinesJoinAndTheFirstOneIsReplaced(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	first := clitest.RunJSON[installation](m.Shell, m.buildArguments(1, "init", "--roles", "record", "--retention",
		"2m")...)
	second := clitest.RunJSON[installation](m.Shell, m.buildArguments(2, "join", first.JoinToken, "--roles",
		"control,record,gateway", "--disk", "disk 1", "--disk", "disk 2")...)
	m.WithEnvironment("FAIRCAM_JOIN_TOKEN=" + first.JoinToken).Run(m.buildArguments(3, "join", "--roles",
		"control,record,capture,detect")...)
	admin := m.WithGateway(second.APIURL, first.AdminToken)
	waitForAliveCount(t, admin, 9)
	admin.AddCameras("Harbor")
	admin.WaitForVideo(time.Second)
	require.InDelta(t, 120, clitest.RunJSON[api.Status](admin, "status").Storage.RetentionSeconds, 0)
	require.Contains(t, m.ReadFile("m2/record.yaml"), m.GetPath("disk 2"))
	require.NotContains(t, m.ReadFile("m3/capture.credentials.json"), "signing_key")
	m.RequirePrivateFile("m3/control.credentials.json")
	m.RequirePrivateFile("m1/admin-token")
	require.Contains(t, m.RunFailing(m.buildArguments(1, "init")...), "already belongs to a cluster")

	replacement := m.buildArguments(4, "join", m.Run("join-token", "--directory", "m2"), "--roles", "control,record",
		"--machine", "m1")
	require.Contains(t, m.RunFailing(replacement...), "is running at")
	m.killMachine("m1")
	waitForAliveCount(t, admin, 7)
	clitest.WaitUntil(t, "the failure is stored", func() bool {
		return strings.Contains(m.RunFailing(replacement...), "add --replace")
	})
	clitest.WaitUntil(t, "the replacement has joined", func() bool {
		_, _, err := m.Try(append(replacement, "--replace")...)
		return err == nil
	})
	m.Run("stop", "--directory", "m2")
	m.Run("start", "--directory", "m2")
	waitForAliveCount(t, admin, 9)
	admin.RequireRecordingAndAlerts()
	require.Len(t, clitest.RunJSON[[]api.Gap](admin, "camera", "gaps", clitest.FirstCamera), 1, "only the start is a gap")
}

func TestBackupRestoresKeysAndStateIntoANewControlPlane(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	first := clitest.RunJSON[installation](m.Shell, m.buildArguments(1, "init", "--roles", "gateway,capture,detect")...)
	m.Run(m.buildArguments(2, "join", first.JoinToken, "--roles", "record", "--disk", "video")...)
	m.Run(m.buildArguments(3, "join", first.JoinToken, "--roles", "record")...)
	admin := m.WithGateway(first.APIURL, first.AdminToken)
	waitForAliveCount(t, admin, 6)
	simulated := admin.AddCameras("Harbor")[0]
	admin.WaitForVideo(2 * time.Second)
	viewerToken := admin.Run("token", "create", "wall", "--role", "viewer")
	hold := clitest.RunJSON[api.Hold](admin, "hold", clitest.FirstCamera, "--start", "1m")
	export := []string{"export", clitest.FirstCamera, "--start", "1h", "--end", time.Now().Format(time.RFC3339Nano), "-o"}
	admin.Run(append(export, "before.mp4")...)
	require.Contains(t, m.Run("backup", "cluster.backup", "--directory", "m1"), "with 1 cameras")
	m.RequirePrivateFile("cluster.backup")
	m.Run(m.buildArguments(3, "join", first.JoinToken, "--roles", "capture")...)
	waitForAliveCount(t, admin, 7)
	require.Equal(t, "m3-capture", clitest.RunJSON[api.Camera](admin, "camera", "add", "later", "--main-url",
		simulated.MainURL).Owner)
	m.killMachine("m1") // with every view from which the first camera and the token could be recovered
	require.NoError(t, os.RemoveAll(m.GetPath("m1")))

	backup := m.ReadFile("cluster.backup")
	require.Contains(t, m.WithInput(backup[:len(backup)-1]).RunFailing(m.buildArguments(4, "restore", "-")...), "damaged")
	restore := m.buildArguments(4, "restore", "cluster.backup", "--roles", "gateway,capture,detect")
	restored := clitest.RunJSON[installation](m.Shell, restore...)
	require.Contains(t, m.RunFailing(restore...), "add --merge")
	for index, roles := range map[int]string{2: "record", 3: "record,capture"} {
		m.Run("stop", "--directory", fmt.Sprint("m", index))
		m.Run(m.buildArguments(index, "join", m.Run("join-token", "--directory", "m4"), "--roles", roles)...)
	}
	viewer := m.WithGateway(restored.APIURL, viewerToken)
	waitForAcceptance(t, viewer)
	viewer.WaitForVideo(time.Second)
	viewer.Run(append(export, "after.mp4")...)
	viewer.Run("verify", "after.mp4", "before.manifest.json")
	require.Equal(t, []api.Hold{hold}, clitest.RunJSON[[]api.Hold](viewer, "hold", "list"))
	viewer.Run("camera", "show", "later")
	m.WithGateway(restored.APIURL, first.AdminToken).Run("decommission", "m1", "--timeout", "1m")
}

func TestManyMachinesJoinAtOnceAndBadInputWritesNothing(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	token := clitest.RunJSON[installation](m.Shell, m.buildArguments(1, "init", "--roles", "control")...).JoinToken
	servers, err := enrollment.ListServers(token)
	require.NoError(t, err)
	var group sync.WaitGroup
	for index := range 200 {
		group.Go(func() {
			machine := enrollment.Machine{
				Name: fmt.Sprint("rack-", index), Roles: enrollment.AllRoles[1:3], Hosts: []string{"localhost"},
			}
			membership, err := enrollment.Join(t.Context(), token, servers, machine, time.Minute)
			assert.NoError(t, err)
			assert.Len(t, membership.Credentials, 2)
		})
	}
	group.Wait()

	for expected, arguments := range map[string][]string{
		"copy the whole token":    {token[:len(token)-4]},
		`"dsik-quota" is unknown`: {token, "--set", "dsik-quota=1GB"},
		"expected a float":        {token, "--set", "cores=many"},
		"without a port":          {token, "--address", m.subnet + ".2:7300"},
		"allows only [detect]":    {m.Run("join-token", "--directory", "m1", "--roles", "detect")},
	} {
		require.Contains(t, m.RunFailing(append(m.buildArguments(2, "join", "--roles", "record"), arguments...)...), expected)
		require.NoDirExists(t, m.GetPath("m2"))
	}
	require.Regexp(t, "m1-detect +false +"+m.subnet+".1:7330",
		m.Run("join", token, "--directory", "m1", "--roles", "detect", "--no-start"))
	m.Run(m.buildArguments(3, "init", "--no-start")...)
	require.Contains(t, m.RunFailing(m.buildArguments(3, "join", token, "--roles", "control")...),
		"belongs to another cluster")
	require.Regexp(t, "(?s)has exited.*--workers is -1",
		m.RunFailing(m.buildArguments(2, "join", token, "--roles", "detect", "--set", "workers=-1")...))
}
