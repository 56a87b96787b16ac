package control_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/controltest"
)

func TestRevocationReachesEveryNodeAndSurvivesARestartWithoutControl(t *testing.T) {
	t.Parallel()
	control := controltest.Start(t)
	revoked := control.NewEnv(t, "revoked", cluster.RoleRecord)
	isRefused := func(env *node.Env) bool {
		conn, err := rpc.Protocol("test/1").Dial(t.Context(), env.Client, revoked.Server.Address())
		if err == nil {
			_ = conn.Close()
		}
		return errors.Is(err, rpc.ErrRevoked)
	}
	running, runningClient := control.Connect(t, "running", cluster.RoleDetect, controlclient.Options{})
	require.False(t, isRefused(running))
	_, err := control.Admin.PutDocument(t.Context(), "user", "secret", []byte("hash"), 0)
	require.NoError(t, err)
	require.NoError(t, control.Admin.RevokeNode(t.Context(), "revoked"))
	require.Eventually(t, func() bool {
		return len(runningClient.ListDocuments(controlclient.NodeRevocationKind)) == 1
	}, time.Minute, 10*time.Millisecond)
	later, laterClient := control.Connect(t, "later", cluster.RoleRecord, controlclient.Options{})
	for _, env := range []*node.Env{control.Nodes[0].Env, running, later} {
		require.True(t, isRefused(env), env.Config.Name)
	}
	require.Empty(t, append(runningClient.ListDocuments("user"), laterClient.ListDocuments("user")...))

	runningClient.Close()
	running.Close()
	control.Nodes[0].Stop()
	restarted, _ := control.Connect(t, "running", cluster.RoleDetect, controlclient.Options{}, func(config *node.Config) {
		config.DataDir = running.Config.DataDir
	})
	require.True(t, isRefused(restarted))
}

func TestRevokedControlNodeHasLeftRaftWhenTheRevocationIsConfirmed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, 0)
	_, followers := c.splitControlNodes()
	waitUntil(t, "the node is leaving", func() bool { return c.Admin.Decommission(t.Context(), followers[0].Name) == nil })
	require.NoError(t, c.Admin.RevokeNode(t.Context(), followers[0].Name))
	require.NoError(t, c.Admin.Undrain(t.Context(), followers[0].Name))
	waitUntil(t, "its member has stopped", func() bool { return !followers[0].Env.IsReady() })
}
