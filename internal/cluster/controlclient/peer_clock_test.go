package controlclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// connectWithoutLeader starts a client from a persisted view of nodes.
func connectWithoutLeader(t *testing.T, env *node.Env, role cluster.Role, nodes ...cluster.Node) {
	env.Config.Control, env.Config.DataDir = []string{"stopped"}, t.TempDir()
	previous := &Client{env: env.GetControlEnvironment(), role: role, view: newView()}
	previous.applyUpdate(&ViewUpdate{Snapshot: true, Revision: 1, Nodes: nodes}, false)
	require.NoError(t, (&viewFile{directory: previous.env.DataDirectory}).save(previous.view, 0))
	client, err := Connect(t.Context(), env.GetControlEnvironment(), Options{})
	require.NoError(t, err)
	t.Cleanup(client.Close)
}

func TestCaptureNodeWithoutALeaderTakesTheClockOfASynchronizedPeer(t *testing.T) {
	for _, isSynchronizedAtStart := range []bool{true, false} {
		clocktest.Run(t, func(t *testing.T) {
			network := nodetest.NewMemoryNetwork(t)
			gateway, capture := network.NewEnv(t, "gateway", cluster.RoleGateway), network.NewEnv(t, "capture", cluster.RoleCapture)
			connectWithoutLeader(t, gateway, cluster.RoleGateway)
			if isSynchronizedAtStart {
				gateway.Clock.Adjust(-time.Hour, 0)
			}
			connectWithoutLeader(t, capture, cluster.RoleCapture,
				cluster.Node{Name: "down", Role: cluster.RoleGateway, Address: "down"},
				cluster.Node{Name: "gateway", Role: cluster.RoleGateway, Address: gateway.Config.Advertise})
			require.Equal(t, isSynchronizedAtStart, capture.Clock.IsSynchronized())
			if !isSynchronizedAtStart {
				gateway.Clock.Adjust(-time.Hour, 0)
				time.Sleep(2 * slowRetryDelay)
			}
			require.Less(t, capture.Clock.Now().Sub(gateway.Clock.Now()).Abs(), 10*time.Millisecond)
		})
	}
}
