package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

func TestDrainSaysThatTooFewRecordMachinesRemain(t *testing.T) {
	draining := api.Node{Name: "a", Machine: "a", Role: "record", State: "draining", Alive: true, CameraCount: 3}
	status := api.Status{Nodes: []api.Node{draining}}
	for _, machine := range []string{"b", "b", "c"} {
		require.Contains(t, describeTransition(draining, status), "two other active record machines")
		status.Nodes = append(status.Nodes, api.Node{Machine: machine, Role: "record", State: nodeActive, Alive: true})
	}
	require.NotContains(t, describeTransition(draining, status), "record machines")
}
