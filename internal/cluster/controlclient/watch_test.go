package controlclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestViewKeepsTheFieldsThatAControlNodeOfTheFirstReleaseDoesNotSend(t *testing.T) {
	known := cluster.Camera{
		ID: "a", AdmittedAt: 1, Losses: make([]cluster.Loss, 1), ReleasedHolds: []string{"hold"},
		SiteHistory: make([]cluster.FormerSite, 1),
	}
	client := &Client{view: newView()}
	client.view.applyUpdate(&ViewUpdate{Cameras: []*cluster.Camera{&known}}, true)
	for name, test := range map[string]struct {
		leaderRevision     int64
		received, expected cluster.Camera
	}{
		"first release":  {0, cluster.Camera{ID: "a", AdmittedAt: 1}, known},
		"later release":  {1, cluster.Camera{ID: "a", AdmittedAt: 1}, cluster.Camera{ID: "a", AdmittedAt: 1}},
		"another camera": {0, cluster.Camera{ID: "a", AdmittedAt: 2}, cluster.Camera{ID: "a", AdmittedAt: 2}},
	} {
		require.NoError(t, client.completeCameras(&ViewUpdate{
			Settings: cluster.Settings{LeaderRevision: test.leaderRevision}, Cameras: []*cluster.Camera{&test.received},
		}))
		require.Equal(t, test.expected, test.received, name)
	}
}
