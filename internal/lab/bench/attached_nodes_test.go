package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/scenario"
)

func TestAttachedClusterNeedsEveryNodeOfTheScenario(t *testing.T) {
	parsed, err := scenario.ReadFile("../../../scenarios/design-limit.yaml")
	require.NoError(t, err)
	plan, err := scenario.Expand(parsed)
	require.NoError(t, err)
	nodes := []*launcher.Node{{Role: cluster.RoleGateway}}
	for _, member := range plan.Nodes {
		nodes = append(nodes, &launcher.Node{Role: member.Role})
	}
	require.NoError(t, checkNodeCounts(plan, nodes))
	require.ErrorContains(t, checkNodeCounts(plan, nodes[:len(nodes)-3]), "has 591 live capture nodes, and the scenario has 592")
}
