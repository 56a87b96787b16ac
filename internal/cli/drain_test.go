package cli

import (
	"encoding/json"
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

func TestDecommissionNamesTheOutdatedNodeThatItWaitsFor(t *testing.T) {
	var leaving api.Node
	require.NoError(t, json.Unmarshal([]byte(`{"name": "a", "role": "record", "alive": true,
		"decommission": {"waiting_for": ["b"]}}`), &leaving))
	status := api.Status{Problems: []api.Health{{Kind: "node_down", Message: "c is down"}}}
	require.Contains(t, describeTransition(leaving, status), "not confirmed by b; repair")
	status.Problems = append(status.Problems, api.Health{Kind: "node_outdated", Message: "upgrade b"})
	require.Contains(t, describeTransition(leaving, status), "not confirmed by b; upgrade b; repair")
}
