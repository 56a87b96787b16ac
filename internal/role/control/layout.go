package control

import (
	"maps"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// layout caches what depends only on the nodes.
type layout struct {
	*placement.Topology
	recordSubsets map[string][]placement.Member
}

func (s *stateStore) getLayout() *layout {
	if s.layout == nil {
		s.layout = &layout{Topology: placement.NewTopology(maps.Clone(s.nodes)), recordSubsets: map[string][]placement.Member{}}
	}
	return s.layout
}

// computePermanentLimits returns the admission limits, without holds, as if the nodes that are down or draining had
// returned.
func (s *stateStore) computePermanentLimits() placement.Limits {
	return placement.NewTopology(s.listPermanentNodes()).ComputeLimits(s.header.Settings.Retention)
}

// listPermanentNodes returns the nodes as if those that are down or draining had returned.
func (s *stateStore) listPermanentNodes() map[string]cluster.Node {
	nodes := maps.Clone(s.nodes)
	for name, node := range nodes {
		node.DownSince = 0
		if node.State == cluster.NodeDraining {
			node.State = cluster.NodeActive
		}
		nodes[name] = node
	}
	return nodes
}
