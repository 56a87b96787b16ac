package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

func TestDrainAndUndrainOfAMachineOmitItsRemovedRole(t *testing.T) {
	removed := api.Node{Name: "m-detect", State: nodeRemoved}
	running := api.Node{Name: "m-detect", State: nodeRemoved, Alive: true}
	for name, test := range map[string]struct {
		nodes         []api.Node
		expectedCount int
	}{
		"running machine":                        {[]api.Node{{State: nodeActive, Alive: true}, removed}, 1},
		"drained machine that is stopped":        {[]api.Node{{State: "draining"}, removed}, 1},
		"restart has started the role again":     {[]api.Node{{State: "draining", Alive: true}, running}, 1},
		"the node by its name":                   {[]api.Node{removed}, 1},
		"removed machine that has returned":      {[]api.Node{running, running}, 2},
		"decommission in progress":               {[]api.Node{{State: "decommissioning", Alive: true}, running}, 2},
		"partial decommission of a dead machine": {[]api.Node{{State: nodeActive}, removed}, 2},
		"partial decommission":                   {[]api.Node{{State: nodeActive, Alive: true}, running}, 2},
	} {
		require.Len(t, omitRemovedRoles(test.nodes, false), test.expectedCount, name)
	}
	require.Len(t, omitRemovedRoles([]api.Node{{State: nodeActive}, running}, true), 1)
	require.Len(t, omitRemovedRoles([]api.Node{removed}, true), 1)
}
