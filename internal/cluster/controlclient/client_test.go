package controlclient

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestPersistedClockOffsetDoesNotStepAControlNode(t *testing.T) {
	for role, expectedOffset := range map[cluster.Role]time.Duration{cluster.RoleCapture: time.Hour,
		cluster.RoleControl: 0} {
		clocktest.Run(t, func(t *testing.T) {
			env := nodetest.NewMemoryNetwork(t).NewEnv(t, "node", role)
			env.Config.Control, env.Config.DataDir = []string{"stopped"}, t.TempDir()
			previous := &Client{env: env.GetControlEnvironment(), role: role, view: newView()}
			previous.applyUpdate(&ViewUpdate{Snapshot: true, Revision: 1}, false)
			require.NoError(t, (&viewFile{directory: previous.env.DataDirectory}).save(previous.view, time.Hour))

			client, err := Connect(t.Context(), env.GetControlEnvironment(), Options{})
			require.NoError(t, err)
			client.Close()
			require.Equal(t, expectedOffset, env.Clock.GetWallOffset())
		})
	}
}

func TestConnectWithoutALeaderNeedsAPersistedView(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		env := nodetest.NewMemoryNetwork(t).NewEnv(t, "node", cluster.RoleCapture).GetControlEnvironment()
		env.ControlAddresses, env.DataDirectory = nil, t.TempDir()
		_, err := Connect(t.Context(), env, Options{})
		require.ErrorContains(t, err, "--control")

		env.ControlAddresses = []string{"stopped"}
		ctx, cancel := context.WithTimeout(t.Context(), 10*persistedViewTimeout)
		defer cancel()
		_, err = Connect(ctx, env, Options{})
		require.ErrorIs(t, err, context.DeadlineExceeded)

		previous := &Client{env: env, role: env.Role, view: newView()}
		previous.applyUpdate(&ViewUpdate{Snapshot: true, Revision: 7, Cameras: []*cluster.Camera{{ID: "camera"}}}, false)
		require.NoError(t, (&viewFile{directory: previous.env.DataDirectory}).save(previous.view, 0))
		client, err := Connect(t.Context(), env, Options{})
		require.NoError(t, err)
		defer client.Close()
		require.Len(t, client.ListCameras(), 1)
	})
}

func TestNodeOfATrialRestoreContactsNoFormerControlNode(t *testing.T) {
	client := &Client{view: newView()}
	client.nodes["former"] = cluster.Node{Role: cluster.RoleControl, Address: "former", DownSince: 1}
	client.nodes["restored"] = cluster.Node{Role: cluster.RoleControl, Address: "restored"}
	require.Equal(t, []string{"former", "restored"}, client.listControlAddresses())
	client.settings.MayBeTrialRestore = true
	require.Equal(t, []string{"restored"}, client.listControlAddresses())
}

func TestNodeReturnsEarlyOnlyOnceToALeaderThatWasLate(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		router := newRouter(t.Context(), "follower")
		chooseAfterTimeout := func(hasAnswered bool) string {
			router.unreachableAt["leader"] = time.Now()
			router.selectAddress("follower")
			router.preferLeader("leader", hasAnswered)
			return router.current.Load().address
		}
		require.Equal(t, "follower", chooseAfterTimeout(false))
		require.Equal(t, "leader", chooseAfterTimeout(true))
		require.Equal(t, "follower", chooseAfterTimeout(true))
		time.Sleep(leaderRetryInterval + time.Second)
		router.preferLeader("leader", false)
		require.Equal(t, "leader", router.current.Load().address)
	})
}
