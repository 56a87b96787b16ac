// Package placement decides where cameras run and whether they fit. It does no I/O and is
// deterministic: equal inputs give equal decisions on every control node.
package placement

import (
	"cmp"
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// maxVacantShare is the share of a role's capacity up to which the nodes that take no work keep their arcs. Their failure
// or return then changes only the subsets that have them. Beyond it the ring closes, because vacancies unbalance the load.
const maxVacantShare = 1.0 / 32

// Topology is an immutable index of the cluster's nodes.
type Topology struct {
	nodes map[string]cluster.Node
	// nodesByName and leavingNodes point into byRole, unless a node is removed or a witness.
	nodesByName   map[string]*cluster.Node
	leavingNodes  []*cluster.Node
	byRole        map[cluster.Role][]cluster.Node // in ring order, without removed nodes and witnesses
	witnesses     []cluster.Node
	rings         map[cluster.Role][]arc // only nodes that can take work
	arcsByMachine map[string][]*arc
	// arcCounts includes the vacant arcs, which rings omits.
	arcCounts     map[cluster.Role]int
	writableNodes []cluster.Node
	// writableDomainCount is the number of failure domains of writableNodes.
	writableDomainCount int
	segmentDuration     time.Duration

	code, reservedCode  Code
	recordNodesByDomain map[string][]*cluster.Node
	recordDomains       []string // in order
}

// NewTopology indexes nodes, which the caller must not modify afterwards.
func NewTopology(nodes map[string]cluster.Node) *Topology {
	t := &Topology{
		nodes: nodes, byRole: map[cluster.Role][]cluster.Node{}, rings: map[cluster.Role][]arc{}, arcCounts: map[cluster.Role]int{},
		arcsByMachine: map[string][]*arc{},
	}
	t.nodesByName = make(map[string]*cluster.Node, len(nodes))
	type ringKey struct {
		hash uint64
		name string
	}
	keys := map[cluster.Role][]ringKey{}
	for name, node := range nodes {
		switch {
		case node.State == cluster.NodeRemoved:
			t.addNode(name, new(node))
		case node.Capacity.IsWitness:
			t.addNode(name, new(node))
			t.witnesses = append(t.witnesses, node)
		default:
			keys[node.Role] = append(keys[node.Role], ringKey{hashNames(node.Name), name})
		}
	}
	slices.SortFunc(t.witnesses, func(a, b cluster.Node) int { return cmp.Compare(a.Name, b.Name) })
	for role, roleKeys := range keys {
		slices.SortFunc(roleKeys, func(a, b ringKey) int {
			if a.hash != b.hash {
				return cmp.Compare(a.hash, b.hash)
			}
			return cmp.Compare(a.name, b.name)
		})
		members := make([]cluster.Node, len(roleKeys))
		for index, key := range roleKeys {
			members[index] = nodes[key.name]
			t.addNode(key.name, &members[index])
		}
		t.byRole[role] = members
		t.rings[role], t.arcCounts[role] = buildRing(members)
		for index, target := range t.rings[role] {
			t.arcsByMachine[target.node.Machine] = append(t.arcsByMachine[target.node.Machine], &t.rings[role][index])
		}
	}
	t.writableNodes = make([]cluster.Node, len(t.rings[cluster.RoleRecord]))
	for index, target := range t.rings[cluster.RoleRecord] {
		t.writableNodes[index] = *target.node
	}
	t.writableDomainCount = CountDomains(t.writableNodes)
	t.indexRecordNodes()
	t.segmentDuration = findShortestSegmentDuration(t.byRole[cluster.RoleCapture])
	return t
}

// indexRecordNodes sets the fields that parity needs.
func (t *Topology) indexRecordNodes() {
	nodes := t.byRole[cluster.RoleRecord]
	t.code = computeCode(slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Node) bool { return !node.CanTakeWork() }))
	t.reservedCode, t.recordNodesByDomain = t.computeReservedCode(), map[string][]*cluster.Node{}
	for index := range nodes {
		node := &nodes[index]
		t.recordNodesByDomain[node.GetFailureDomain()] = append(t.recordNodesByDomain[node.GetFailureDomain()], node)
	}
	t.recordDomains = slices.Sorted(maps.Keys(t.recordNodesByDomain))
}

func (t *Topology) addNode(name string, node *cluster.Node) {
	if t.nodesByName[name] = node; node.IsLeaving() {
		t.leavingNodes = append(t.leavingNodes, node)
	}
}

// FindNode returns a read-only node, or nil.
func (t *Topology) FindNode(name string) *cluster.Node { return t.nodesByName[name] }

// GetNodes returns every node by name, including the removed ones. The map is read-only.
func (t *Topology) GetNodes() map[string]*cluster.Node { return t.nodesByName }

// ListLeavingNodes returns the nodes that are decommissioning or removed. The slice is read-only.
func (t *Topology) ListLeavingNodes() []*cluster.Node { return t.leavingNodes }

// ListNodes returns the nodes of a role that are neither removed nor witnesses. The slice is read-only.
func (t *Topology) ListNodes(role cluster.Role) []cluster.Node { return t.byRole[role] }

// ListSnapshotHolders returns the record nodes that are not removed, including witnesses. Each stores a control snapshot.
// The slice is read-only.
func (t *Topology) ListSnapshotHolders() []cluster.Node {
	return append(slices.Clip(t.byRole[cluster.RoleRecord]), t.witnesses...)
}

// ListWritableNodes returns the record nodes that new nodesets may prefer. The slice is read-only.
func (t *Topology) ListWritableNodes() []cluster.Node { return t.writableNodes }

// CountWritableDomains returns the number of failure domains of ListWritableNodes.
func (t *Topology) CountWritableDomains() int { return t.writableDomainCount }

// arc is the part [start, start+length) of the unit circle that a node occupies.
type arc struct {
	node          *cluster.Node
	hash          uint64
	start, length float64
}

// canAvoidFullNodes is false if the nodes that have space lack the bandwidth for all writes, or are too few for a nodeset.
func canAvoidFullNodes(nodes []cluster.Node) bool {
	var remainingCount int
	var remainingWeight, totalWeight float64
	for index := range nodes {
		if node := &nodes[index]; node.CanTakeWork() {
			totalWeight += getWeight(node)
			if !node.Capacity.IsFull {
				remainingCount, remainingWeight = remainingCount+1, remainingWeight+getWeight(node)
			}
		}
	}
	return remainingCount >= MinNodesetSize && remainingWeight >= rateHeadroom*totalWeight
}

// buildRing gives each node that can take work an arc in proportion to its weight. arcCount includes the vacant arcs.
func buildRing(nodes []cluster.Node) (ring []arc, arcCount int) {
	ring, avoidsFullNodes := make([]arc, 0, len(nodes)), canAvoidFullNodes(nodes)
	var total, occupied float64
	for index := range nodes {
		node := &nodes[index]
		if node.CanTakeWork() && (!avoidsFullNodes || !node.Capacity.IsFull) {
			ring = append(ring, arc{node: node, hash: hashNames(node.Name), start: total, length: getWeight(node)})
			occupied += getWeight(node)
		}
		total += getWeight(node)
	}
	arcCount = len(nodes)
	if total-occupied > maxVacantShare*total || float64(len(nodes)-len(ring)) > maxVacantShare*float64(len(nodes)) {
		total, arcCount = 0, len(ring)
		for index := range ring {
			ring[index].start, total = total, total+ring[index].length
		}
	}
	for index := range ring {
		ring[index].start /= total
		ring[index].length /= total
	}
	return ring, arcCount
}

func getWeight(node *cluster.Node) float64 {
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
