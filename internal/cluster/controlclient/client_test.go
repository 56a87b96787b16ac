package controlclient

import (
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
			previous := &Client{env: env, role: role, view: newView()}
			previous.applyUpdate(&ViewUpdate{Snapshot: true, Revision: 1}, false)
			require.NoError(t, previous.saveView(time.Hour))

			client, err := Connect(t.Context(), env, Options{})
			require.NoError(t, err)
			client.Close()
			require.Equal(t, expectedOffset, env.Clock.GetWallOffset())
		})
	}
}
