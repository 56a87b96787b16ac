package control_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/consensus"
	"github.com/faircam/faircam/internal/testutil/controltest"
)

func copyDirectory(t *testing.T, source string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(source)))
	return copied
}

func startAndWait(t *testing.T, control *controltest.Node) {
	control.Start(t)
	waitUntil(t, control.Name+" is ready", control.Env.IsReady)
}

func (c *testCluster) putDocument(key string) {
	waitUntil(c.t, "document "+key+" is stored", func() bool {
		_, err := c.Admin.PutDocument(c.t.Context(), "test", key, []byte(key), 0)
		return err == nil
	})
}

func (c *testCluster) hasDocument(key string) bool {
	_, err := c.Admin.FetchDocument(c.t.Context(), "test", key)
	return err == nil
}

func TestMemberWithDamagedDiskCatchesUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, 0)
	damaged, others := c.splitControlNodes()
	damaged.Stop()
	oldDisk := copyDirectory(t, damaged.DataDir)
	startAndWait(t, damaged)

	for key, directory := range map[string]string{"rolled-back": oldDisk, "empty": t.TempDir()} {
		c.putDocument(key)
		damaged.Stop()
		damaged.DataDir = directory
		startAndWait(t, damaged)
	}
	others[0].Stop()
	c.putDocument("needs-the-rejoined-vote")
	assert.True(t, c.hasDocument("rolled-back"))
	assert.True(t, c.hasDocument("empty"))
}

func TestEmptyMemberDoesNotFormAQuorumWithAStaleOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, 0)
	current, followers := c.splitControlNodes()
	stale, empty := followers[0], followers[1]
	stale.Stop()
	c.putDocument("committed")
	empty.Stop()
	current.Stop()

	empty.DataDir = t.TempDir()
	empty.Start(t)
	stale.Start(t)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err := c.Admin.FetchNodes(ctx)
	require.ErrorIs(t, err, controlclient.ErrUnavailable)

	current.Start(t)
	waitUntil(t, "the empty member is ready", empty.Env.IsReady)
	assert.True(t, c.hasDocument("committed"))
}

func TestControlNodesJoinAndLeave(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, 0)
	first := c.Nodes[0]
	require.ErrorIs(t, c.Admin.Decommission(t.Context(), first.Name), controlclient.ErrConflict)
	for range 2 {
		startAndWait(t, c.AddNode(t))
	}
	waitUntil(t, "three control machines vote", func() bool { return !c.hasWarning("no_control_redundancy") })

	// The first node's flags name only itself, so it depends on the leader to contact it.
	first.Stop()
	c.putDocument("without-the-first")
	first.DataDir, first.Config.DiscoveryTimeout = t.TempDir(), 20*time.Second
	startAndWait(t, first)
	c.Nodes[1].Stop()
	c.putDocument("needs-the-first")
	startAndWait(t, c.Nodes[1])
	restartedAt := c.getStatus().Time // A node is ready before its first heartbeat.
	waitUntil(t, "the leader has heard from every node", func() bool {
		return !slices.ContainsFunc(c.getStatus().Nodes, func(status controlclient.NodeStatus) bool {
			return status.Node.DownSince != 0 || status.LastHeartbeat < restartedAt
		})
	})

	require.NoError(t, c.Admin.Decommission(t.Context(), first.Name))
	waitUntil(t, "the first node has left etcd", func() bool { return !first.Env.IsReady() })
	c.putDocument("after-decommissioning")
	assert.True(t, c.hasDocument("without-the-first"))
}

func TestControlNodeAnswersBeforeAnyNodeJoins(t *testing.T) {
	t.Parallel()
	control := (&controltest.Cluster{}).AddNode(t)
	require.NoError(t, consensus.PermitBootstrap(control.DataDir))
	startAndWait(t, control)
	waitUntil(t, "the node answers", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		response, err := controlclient.ExecuteMethod.Call(ctx, control.Env.Client, control.Address,
			controlclient.Request{FetchNodes: true})
		return err == nil && response.Err == nil
	})
}

func TestPeerPortRefusesOtherRoles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 0)
	config, err := c.envs["capture-0"].Credentials.NewTLSConfig()
	require.NoError(t, err)
	connection, err := tls.Dial("tcp", c.Nodes[0].Config.PeerListen, config)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
	_, err = connection.Read(make([]byte, 1))
	assert.ErrorContains(t, err, "bad certificate")
}

func TestViewsRestoreLostControlState(t *testing.T) {
	t.Parallel()
	for _, damage := range []string{"rolled-back", "empty"} {
		t.Run(damage, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 1, 2)
			control, owner := c.Nodes[0], c.clients["capture-0"]
			c.putDocument("revoked")
			control.Stop()
			damagedDisk := t.TempDir()
			if damage == "rolled-back" {
				damagedDisk = copyDirectory(t, control.DataDir)
			}
			startAndWait(t, control)
			c.putDocument("kept")
			require.NoError(t, c.Admin.DeleteDocument(t.Context(), "test", "revoked", controlclient.AnyRevision))
			c.PutCamera(t, "camera", func(spec *cluster.CameraSpec) { spec.Password = "secret" })
			_, first, err := owner.OpenEpoch(t.Context(), "camera")
			require.NoError(t, err)
			require.NoError(t, c.Admin.SyncView(t.Context()))

			control.Stop()
			control.DataDir = damagedDisk
			startAndWait(t, control)
			waitUntil(t, "the document is recovered", func() bool { return c.hasDocument("kept") })
			assert.False(t, c.hasDocument("revoked"))
			require.NoError(t, owner.SyncView(t.Context()))
			camera, second, err := owner.OpenEpoch(t.Context(), "camera")
			require.NoError(t, err)
			assert.Equal(t, []cluster.Epoch{first, second}, camera.Epochs)
			assert.Greater(t, second.Number, first.Number+1)
			assert.Equal(t, "secret", camera.Spec.Password)
		})
	}
}

func TestBackupRestoresIntoANewCluster(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 1, 1, 2), startCluster(t, 1, 0, 0)
	source.putDocument("user")
	source.PutCamera(t, "camera")
	expected, _, err := source.clients["capture-0"].OpenEpoch(t.Context(), "camera")
	require.NoError(t, err)
	var backup bytes.Buffer
	require.NoError(t, source.Admin.WriteBackup(t.Context(), &backup))

	corrupt := slices.Clone(backup.Bytes())
	corrupt[len(corrupt)/2] ^= 1
	require.ErrorIs(t, target.Admin.RestoreBackup(t.Context(), bytes.NewReader(corrupt)), controlclient.ErrInvalid)
	require.NoError(t, target.Admin.RestoreBackup(t.Context(), &backup))
	restored, err := target.Admin.FetchCamera(t.Context(), "camera")
	require.NoError(t, err)
	assert.Equal(t, expected.Spec, restored.Spec)
	assert.Equal(t, expected.Epochs, restored.Epochs)
	assert.True(t, target.hasDocument("user"))
	assert.Len(t, target.Admin.ListNodes(cluster.RoleRecord), 2)
}

func TestViewSurvivesARestartWithoutControl(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 2)
	gateway := c.addNode("gateway", cluster.RoleGateway, controlclient.Options{})
	c.putCameras(3)
	c.putDocument("token")
	require.NoError(t, gateway.SyncView(t.Context()))
	expected := gateway.ListCameras()
	c.Nodes[0].Stop()

	gateway = c.restartNode("gateway")
	assert.False(t, gateway.IsConnected())
	assert.Len(t, expected, 3)
	assert.Equal(t, expected, gateway.ListCameras())
	assert.Len(t, gateway.ListDocuments("test"), 1)
	assert.Len(t, gateway.ListNodes(cluster.RoleRecord), 2)

	startAndWait(t, c.Nodes[0])
	require.NoError(t, gateway.SyncView(t.Context()))
	assert.Equal(t, expected, gateway.ListCameras(), "the restart of control changed a camera")
}
