package placement

import (
	"iter"
	"slices"
	"sort"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// A role with at most fullSubsetSize available nodes is not divided into subsets.
	fullSubsetSize = 16
	// The window widths, in nodes of average weight. recordWindowSize determines the number of partners that
	// repair a lost node in parallel (journal/repair-destinations.md).
	recordWindowSize = 24
	detectWindowSize = 12
	// minShare discards the rounding error of a share that is zero.
	minShare = 1e-9
)

// Member is a node of a subset with the share of the subset owner's work that it should get.
type Member struct {
	Node  *cluster.Node // read-only
	Share float64       // zero for an unavailable node
	// LocalCapacityShare is the node's share of its role's capacity if it can take work on the subset owner's machine.
	LocalCapacityShare float64
}

// GetDetectSubset returns the detect nodes of a capture node.
func (t *Topology) GetDetectSubset(name string) []Member {
	members, nodes := t.computeShares(name, cluster.RoleDetect, detectWindowSize), t.byRole[cluster.RoleDetect]
	if len(members) == len(t.rings[cluster.RoleDetect]) {
		// A node that is down may return while the control nodes cannot record it.
		for index, node := range nodes {
			if node.State == cluster.NodeActive && node.DownSince != 0 && len(members) < fullSubsetSize {
				members = append(members, Member{Node: &nodes[index]})
			}
		}
		// A capture node uses a draining or decommissioning node only while no other works.
		for index, node := range nodes {
			if node.State != cluster.NodeActive && node.State != cluster.NodeRemoved && node.DownSince == 0 &&
				len(members) < 2*fullSubsetSize {
				members = append(members, Member{Node: &nodes[index]})
			}
		}
	}
	return t.includeLocalNodes(members, name, cluster.RoleDetect)
}

// GetRecordSubset returns the record nodes of a capture node, or the peers of a record node. They are
// on at least MaxNodesetSize machines and in SpreadDomainCount failure domains, if the cluster has that
// many. Nodes that are down, draining or without a working disk are included only when too few machines remain.
func (t *Topology) GetRecordSubset(name string) []Member {
	members, nodes := t.computeShares(name, cluster.RoleRecord, recordWindowSize), t.byRole[cluster.RoleRecord]
	domainCount := min(SpreadDomainCount, t.writableDomainCount)
	for size := recordWindowSize; size < len(t.rings[cluster.RoleRecord]) &&
		(!hasDistinct(members, MaxNodesetSize, getMachine) || !hasDistinct(members, domainCount, (*cluster.Node).GetFailureDomain)); {
		size *= 2
		members = t.computeShares(name, cluster.RoleRecord, size)
	}
	for index := 0; index < len(nodes) && !hasDistinct(members, MinNodesetSize, getMachine); index++ {
		if node := &nodes[index]; !node.CanTakeWork() && node.State != cluster.NodeDecommissioning {
			members = append(members, Member{Node: node})
		}
	}
	return t.includeLocalNodes(members, name, cluster.RoleRecord)
}

// includeLocalNodes marks the nodes of role on the machine of a capture node, and adds those outside its window.
func (t *Topology) includeLocalNodes(members []Member, name string, role cluster.Role) []Member {
	owner := t.nodes[name]
	for _, target := range t.arcsByMachine[owner.Machine] {
		if target.node.Role != role || owner.Role != cluster.RoleCapture || target.length <= minShare {
			continue
		}
		index := slices.IndexFunc(members, func(member Member) bool { return member.Node.Name == target.node.Name })
		if index < 0 {
			index, members = len(members), append(members, Member{Node: target.node, Share: minShare})
		}
		members[index].LocalCapacityShare = target.length
	}
	return members
}

// computeShares spreads each point of the named node's arc evenly over a window that starts there, and
// returns the part that falls on each node of role, in ring order. The arcs of the named node's role cover the circle
// once, so the sum of their shares is proportional to each receiver's weight.
func (t *Topology) computeShares(name string, role cluster.Role, windowSize int) []Member {
	ring := t.rings[role]
	members := make([]Member, 0, min(len(ring), windowSize+4))
	if len(ring) <= max(fullSubsetSize, windowSize) {
		for _, target := range ring {
			if target.length > minShare {
				members = append(members, Member{Node: target.node, Share: target.length})
			}
		}
		return members
	}
	source, window := t.getArc(name), float64(windowSize)/float64(t.arcCounts[role])
	countArcsBefore := func(position float64) int {
		return sort.Search(len(ring), func(index int) bool { return ring[index].start >= position })
	}
	end := source.start + source.length + window
	wrappedCount := countArcsBefore(end - 1)
	for _, overlapped := range [][]arc{ring[:wrappedCount], ring[max(countArcsBefore(source.start)-1, wrappedCount):countArcsBefore(end)]} {
		for _, target := range overlapped {
			var share float64
			for turn := range 3 {
				distance := target.start + float64(turn) - source.start
				share += integrateTrapezoid(distance+target.length, source.length, window) -
					integrateTrapezoid(distance, source.length, window)
			}
			if share > minShare {
				members = append(members, Member{Node: target.node, Share: share})
			}
		}
	}
	return members
}

// getArc returns the arc of a node, or of its successor on the ring if it is unavailable.
func (t *Topology) getArc(name string) arc {
	ring := t.rings[t.nodes[name].Role]
	if len(ring) == 0 {
		return arc{length: 1.0 / fullSubsetSize}
	}
	hash := hashNames(name)
	return ring[sort.Search(len(ring), func(index int) bool { return ring[index].hash >= hash })%len(ring)]
}

// ListNeighbors returns the count nodes of a node's role from its position on the ring, or all if there are no more.
func (t *Topology) ListNeighbors(name string, count int) iter.Seq[*cluster.Node] {
	nodes, hash := t.byRole[t.nodes[name].Role], hashNames(name)
	first := sort.Search(len(nodes), func(index int) bool { return hashNames(nodes[index].Name) >= hash })
	return func(yield func(*cluster.Node) bool) {
		for offset := 0; offset < min(count, len(nodes)) && yield(&nodes[(first+offset)%len(nodes)]); {
			offset++
		}
	}
}

// integrateTrapezoid returns P(X+Y <= limit) for X uniform on [0, first] and Y uniform on [0, second].
func integrateTrapezoid(limit, first, second float64) float64 {
	if limit >= first+second {
		return 1
	}
	square := func(x float64) float64 { return max(x, 0) * max(x, 0) }
	return (square(limit) - square(limit-first) - square(limit-second)) / (2 * first * second)
}

func getMachine(node *cluster.Node) string { return node.Machine }

// hasDistinct reports whether members have at least count different keys.
func hasDistinct(members []Member, count int, getKey func(*cluster.Node) string) bool {
	keys := make([]string, 0, MaxNodesetSize)
	for index := 0; index < len(members) && len(keys) < count; index++ {
		if key := getKey(members[index].Node); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return len(keys) >= count
}
