// Package placement decides where cameras run and whether they fit. It does no I/O and is
// deterministic: equal inputs give equal decisions on every control node.
package placement

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// Topology is an immutable index of the cluster's nodes.
type Topology struct {
	nodes  map[string]cluster.Node
	byRole map[cluster.Role][]cluster.Node // in ring order, without removed nodes
	rings  map[cluster.Role][]arc          // only nodes that can take work
	// writableDomainCount is the number of failure domains of ListWritableNodes.
	writableDomainCount int
	segmentDuration     time.Duration
}

// NewTopology indexes nodes, which the caller must not modify afterwards.
func NewTopology(nodes map[string]cluster.Node) *Topology {
	t := &Topology{nodes: nodes, byRole: map[cluster.Role][]cluster.Node{}, rings: map[cluster.Role][]arc{}}
	for _, node := range nodes {
		if node.State != cluster.NodeRemoved {
			t.byRole[node.Role] = append(t.byRole[node.Role], node)
		}
	}
	for role, members := range t.byRole {
		slices.SortFunc(members, func(a, b cluster.Node) int {
			return cmp.Or(cmp.Compare(hashNames(a.Name), hashNames(b.Name)), cmp.Compare(a.Name, b.Name))
		})
		t.rings[role] = buildRing(excludeFullNodes(members))
	}
	t.writableDomainCount = CountDomains(t.ListWritableNodes())
	t.segmentDuration = findShortestSegmentDuration(t.byRole[cluster.RoleCapture])
	return t
}

// ListNodes returns the nodes of a role that are not removed. The slice is read-only.
func (t *Topology) ListNodes(role cluster.Role) []cluster.Node { return t.byRole[role] }

// arc is the part [start, start+length) of the unit circle that a node occupies.
type arc struct {
	node          cluster.Node
	start, length float64
}

// excludeFullNodes returns the nodes that have space, unless those lack the bandwidth for all writes or are too
// few for a nodeset.
func excludeFullNodes(nodes []cluster.Node) []cluster.Node {
	var remaining []cluster.Node
	var remainingWeight, totalWeight float64
	for _, node := range nodes {
		if !node.CanTakeWork() {
			continue
		}
		totalWeight += getWeight(node)
		if !node.Capacity.IsFull {
			remaining, remainingWeight = append(remaining, node), remainingWeight+getWeight(node)
		}
	}
	if len(remaining) < MinNodesetSize || remainingWeight < rateHeadroom*totalWeight {
		return nodes
	}
	return remaining
}

// ListWritableNodes returns the record nodes that new nodesets may prefer.
func (t *Topology) ListWritableNodes() []cluster.Node {
	nodes := make([]cluster.Node, len(t.rings[cluster.RoleRecord]))
	for index, target := range t.rings[cluster.RoleRecord] {
		nodes[index] = target.node
	}
	return nodes
}

// buildRing gives each node that can take work an arc in proportion to its weight.
func buildRing(nodes []cluster.Node) []arc {
	var ring []arc
	var total float64
	for _, node := range nodes {
		if node.CanTakeWork() {
			ring = append(ring, arc{node: node, start: total, length: getWeight(node)})
			total += getWeight(node)
		}
	}
	for index := range ring {
		ring[index].start /= total
		ring[index].length /= total
	}
	return ring
}

func getWeight(node cluster.Node) float64 {
	switch node.Role {
	case cluster.RoleRecord:
		return cmp.Or(float64(node.Capacity.DiskBytes), 1)
	case cluster.RoleDetect:
		return cmp.Or(node.Capacity.FramesPerSecond, 1)
	default:
		return cmp.Or(node.Capacity.Cores, 1)
	}
}

// hashNames returns a hash that is the same in every process. The final multiplication spreads names
// that differ only in their last byte, which FNV leaves adjacent.
func hashNames(names ...string) uint64 {
	hash := fnv.New64a()
	for _, name := range names {
		_, _ = hash.Write([]byte(name))
	}
	sum := hash.Sum64()
	return (sum ^ sum>>32) * 0x9e3779b97f4a7c15
}
