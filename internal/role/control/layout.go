package control

import (
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// layout caches what depends only on the nodes.
type layout struct {
	*placement.Topology
	recordSubsets map[string][]placement.Member
	// diskBytes is the capacity of the record nodes that are not leaving.
	diskBytes int64
	// permanentLimits is the result of computePermanentLimits under permanentRetention, or nil.
	permanentLimits    placement.Limits
	permanentRetention time.Duration
}

func (s *stateStore) getLayout() *layout {
	if s.layout == nil {
		s.layout = &layout{Topology: placement.NewTopology(maps.Clone(s.nodes)), recordSubsets: map[string][]placement.Member{}}
		for _, node := range s.layout.ListNodes(cluster.RoleRecord) {
			if !node.IsLeaving() {
				s.layout.diskBytes += node.Capacity.DiskBytes
			}
		}
	}
	return s.layout
}

// computePermanentLimits returns the admission limits, without holds, as if the nodes that are down or draining had
// returned.
func (s *stateStore) computePermanentLimits() placement.Limits {
	layout, retention := s.getLayout(), s.header.Settings.Retention
	if layout.permanentLimits == nil || layout.permanentRetention != retention {
		layout.permanentLimits = placement.NewTopology(s.listPermanentNodes()).ComputeLimits(retention)
		layout.permanentRetention = retention
	}
	return slices.Clone(layout.permanentLimits)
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

func (l *layout) getRecordSubset(writer string) []placement.Member {
	if l.recordSubsets[writer] == nil {
		l.recordSubsets[writer] = l.GetRecordSubset(writer)
	}
	return l.recordSubsets[writer]
}

// getRawRates returns the rates at which demand fills disks, with its second copies or parity.
func (l *layout) getRawRates(demand placement.Demand, clusterRetention time.Duration) placement.StoredRates {
	return l.GetReservedCode().ScaleRates(demand.GetStoredRates(l.GetSegmentDuration()), demand, clusterRetention)
}
