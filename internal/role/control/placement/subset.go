package placement

import (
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
	Node  cluster.Node
	Share float64 // zero for an unavailable node
}

// GetDetectSubset returns the detect nodes of a capture node.
func (t *Topology) GetDetectSubset(name string) []Member {
	members := t.computeShares(name, cluster.RoleDetect, detectWindowSize)
	if len(members) == len(t.rings[cluster.RoleDetect]) {
		// A node that is down may return while the control nodes cannot record it.
		for _, node := range t.byRole[cluster.RoleDetect] {
			if node.State == cluster.NodeActive && node.DownSince != 0 && len(members) < fullSubsetSize {
				members = append(members, Member{Node: node})
			}
		}
		// A capture node uses a draining or decommissioning node only while no other works.
		for _, node := range t.byRole[cluster.RoleDetect] {
			if node.State != cluster.NodeActive && node.State != cluster.NodeRemoved && node.DownSince == 0 &&
				len(members) < 2*fullSubsetSize {
				members = append(members, Member{Node: node})
			}
		}
	}
	return members
}

// GetRecordSubset returns the record nodes of a capture node, or the peers of a record node. They are
// on at least MaxNodesetSize machines and in SpreadDomainCount failure domains, if the cluster has that
// many. Nodes that are down, draining or without a working disk are included only when too few machines remain.
func (t *Topology) GetRecordSubset(name string) []Member {
	members := t.computeShares(name, cluster.RoleRecord, recordWindowSize)
	domainCount := min(SpreadDomainCount, t.writableDomainCount)
	for size := recordWindowSize; size < len(t.rings[cluster.RoleRecord]) &&
		(countMachines(members) < MaxNodesetSize || CountDomains(listMemberNodes(members)) < domainCount); {
		size *= 2
		members = t.computeShares(name, cluster.RoleRecord, size)
	}
	for _, node := range t.byRole[cluster.RoleRecord] {
		if !node.CanTakeWork() && node.State != cluster.NodeDecommissioning && countMachines(members) < MinNodesetSize {
			members = append(members, Member{Node: node})
		}
	}
	return members
}

// computeShares spreads each point of the named node's arc evenly over a window that starts there, and
// returns the part that falls on each node of role. The arcs of the named node's role cover the circle
// once, so the sum of their shares is proportional to each receiver's weight.
func (t *Topology) computeShares(name string, role cluster.Role, windowSize int) []Member {
	ring := t.rings[role]
	source := t.getArc(name)
	window := float64(windowSize) / float64(len(ring))
	var members []Member
	for index := range ring {
		target := &ring[index]
		share := target.length
		if len(ring) > max(fullSubsetSize, windowSize) {
			share = 0
			for turn := range 3 {
				distance := target.start + float64(turn) - source.start
				share += integrateTrapezoid(distance+target.length, source.length, window) - integrateTrapezoid(distance,
					source.length, window)
			}
		}
		if share > minShare {
			members = append(members, Member{Node: target.node, Share: share})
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
	return ring[sort.Search(len(ring), func(index int) bool { return hashNames(ring[index].node.Name) >= hash })%len(ring)]
}

// integrateTrapezoid returns P(X+Y <= limit) for X uniform on [0, first] and Y uniform on [0, second].
func integrateTrapezoid(limit, first, second float64) float64 {
	if limit >= first+second {
		return 1
	}
	square := func(x float64) float64 { return max(x, 0) * max(x, 0) }
	return (square(limit) - square(limit-first) - square(limit-second)) / (2 * first * second)
}

func countMachines(members []Member) int {
	machines := map[string]bool{}
	for _, member := range members {
		machines[member.Node.Machine] = true
	}
	return len(machines)
}

func listMemberNodes(members []Member) []cluster.Node {
	nodes := make([]cluster.Node, len(members))
	for index, member := range members {
		nodes[index] = member.Node
	}
	return nodes
}
