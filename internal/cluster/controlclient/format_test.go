package controlclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestClusterVersionOfAViewNeverFalls(t *testing.T) {
	client := &Client{view: newView()}
	require.True(t, client.HasClusterVersion(cluster.MinFormatVersion))
	err := client.RequireClusterVersion(cluster.FormatVersion3, "parity")
	require.ErrorIs(t, err, ErrConflict)
	require.ErrorContains(t, err, "parity needs cluster version 3 and the cluster has 2")

	client.view.applyUpdate(&ViewUpdate{Settings: cluster.Settings{ClusterVersion: cluster.FormatVersion3}}, true)
	require.NoError(t, client.RequireClusterVersion(cluster.FormatVersion3, "parity"))
	client.view.applyUpdate(&ViewUpdate{Snapshot: true}, true) // a restored state that has yet to merge its backup
	require.NoError(t, client.RequireClusterVersion(cluster.FormatVersion3, "parity"))
}
