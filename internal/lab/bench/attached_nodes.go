package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/scenario"
)

// joinTimeout covers the registration of machines that have just joined, and a gateway's next poll of the status.
const joinTimeout = 30 * time.Second

// refreshNodes lists the nodes of a cluster of --attach again, until it has those of the scenario. A fault of a machine
// or a domain would otherwise omit a node that was not listed yet, and its cameras would count as healthy.
func (r *coordinator) refreshNodes(ctx context.Context) error {
	if r.cluster.isLocal || r.ClusterFile != "" {
		return nil
	}
	return pollUntil(ctx, joinTimeout, time.Second, func() error {
		r.cluster.nodes = nil
		if err := r.discoverNodes(ctx, r.cluster); err != nil {
			return err
		}
		return checkNodeCounts(r.plan, r.cluster.nodes)
	})
}

// checkNodeCounts accepts further nodes, such as the gateways of the checker's shards.
func checkNodeCounts(plan *scenario.Plan, nodes []*launcher.Node) error {
	expectedCounts, liveCounts := map[cluster.Role]int{}, map[cluster.Role]int{}
	for _, member := range plan.Nodes {
		expectedCounts[member.Role]++
	}
	for _, member := range nodes {
		liveCounts[member.Role]++
	}
	for _, member := range plan.Nodes {
		if role := member.Role; liveCounts[role] < expectedCounts[role] {
			return fmt.Errorf("--attach: the cluster has %d live %s nodes, and the scenario has %d: start the others, or change "+
				"cluster.machines", liveCounts[role], role, expectedCounts[role])
		}
	}
	return nil
}
