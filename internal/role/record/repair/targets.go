package repair

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// Repair leaves this share of a destination's capacity to live writes, which would otherwise evict.
	reservedShare = 0.01
	// A third copy for another failure domain leaves the share that admission does not reserve.
	reservedShareForSpread = 0.05
	// A destination is balanced while it keeps balancedShare of the median node's available space. Members are
	// used while they are balanced, because a new member costs a write to the control state.
	balancedShare = 0.75
)

// Targets is the space of the cluster's record nodes, less what one round's plans have reserved.
type Targets struct {
	nodes []*cluster.RepairTarget
	// balancedBytes is balancedShare of the median of AvailableBytes.
	balancedBytes int64
	isComplete    bool // nodes is control's list, and not only the members seen so far
}

// NewTargets takes every available record node. Without any, plans use only the members of each nodeset.
func NewTargets(nodes []cluster.RepairTarget) *Targets {
	t := &Targets{isComplete: len(nodes) > 0}
	for _, node := range nodes {
		t.nodes = append(t.nodes, &node)
	}
	slices.SortFunc(t.nodes, func(a, b *cluster.RepairTarget) int {
		return cmp.Or(cmp.Compare(a.AvailableBytes, b.AvailableBytes), cmp.Compare(a.Name, b.Name))
	})
	if t.isComplete {
		t.balancedBytes = int64(balancedShare * float64(t.nodes[len(t.nodes)/2].AvailableBytes))
	}
	return t
}

func (t *Targets) hasOtherDomain(node cluster.Node) bool {
	return slices.ContainsFunc(t.nodes, func(target *cluster.RepairTarget) bool {
		return target.Domain != node.GetFailureDomain()
	})
}

// addMembers stands in for control's list, so that repair continues while control is down.
func (t *Targets) addMembers(members []Member) {
	for _, member := range members {
		node := member.Node
		if member.Presence == Answered &&
			!slices.ContainsFunc(t.nodes, func(target *cluster.RepairTarget) bool { return target.Name == node.Name }) {
			t.nodes = append(t.nodes, &cluster.RepairTarget{
				Name: node.Name, Machine: node.Machine, Domain: node.GetFailureDomain(), Address: node.Address,
				AvailableBytes: member.Inventory.AvailableBytes, CapacityBytes: member.Inventory.CapacityBytes,
			})
		}
	}
}

// candidate is a node that may take a copy of a range.
type candidate struct {
	*cluster.RepairTarget
	isMember, isInOtherDomain bool
	// weight multiplies the available bytes. Its distribution makes the greatest product a weighted rendezvous
	// hash: the sources of a lost node choose destinations in proportion to their space, without coordination.
	weight float64
}

// selector chooses the destinations of one range.
type selector struct {
	candidates                  []candidate
	segmentBytes, balancedBytes int64
	reservedShare               float64
	mayTakeReservedBytes        bool
}

func (t *Targets) newSelector(inventory *EpochInventory, missing *underReplicatedRange) *selector {
	if !t.isComplete {
		t.addMembers(inventory.Members)
	}
	s := &selector{segmentBytes: inventory.getSegmentBytes(), balancedBytes: t.balancedBytes, reservedShare: reservedShare}
	if missing.urgency == SingleDomain {
		s.reservedShare = reservedShareForSpread
	}
	s.mayTakeReservedBytes = missing.urgency == SingleCopyHeld || missing.copyCount > cluster.WriteCopyCount ||
		slices.ContainsFunc(inventory.Members,
			func(member Member) bool { return member.Node.State == cluster.NodeDecommissioning })
	for _, target := range t.nodes {
		member := inventory.findMember(target.Name)
		next := candidate{RepairTarget: target, isMember: member != nil, isInOtherDomain: !missing.hasCopyIn(target.Domain)}
		switch {
		case missing.hasCopyOn(target.Machine), !next.isInOtherDomain && len(missing.staying) >= missing.copyCount:
		case member == nil && (!t.isComplete || !inventory.Epoch.IsFinal()): // Fencing needs a fixed nodeset.
		case member != nil && (member.Presence != Answered || member.Node.State != cluster.NodeActive ||
			!member.Inventory.IsWritable || member.lists(missing.First)):
		default:
			hash := sha256.Sum256(fmt.Appendf(nil, "%s %d %s", inventory.Camera, inventory.Epoch.Number, target.Name))
			uniform := (float64(binary.BigEndian.Uint32(hash[:])) + 0.5) / (1 << 32)
			next.weight = -1 / math.Log(uniform)
			s.candidates = append(s.candidates, next)
		}
	}
	return s
}

// reserveSpace returns the destination of the last length segments of part. length is zero if no node has space.
func (s *selector) reserveSpace(part Span) (destination cluster.RepairTarget, length uint64) {
	var best *candidate
	var bestRank int
	var bestScore float64
	for index := range s.candidates {
		next := &s.candidates[index]
		rank, score := s.rankCandidate(next), next.weight*float64(next.AvailableBytes)
		if s.countFittingSegments(next) > 0 && (best == nil || rank > bestRank || rank == bestRank && score > bestScore) {
			best, bestRank, bestScore = next, rank, score
		}
	}
	if best == nil {
		return destination, 0
	}
	count := min(part.getLength(), s.countFittingSegments(best))
	best.AvailableBytes -= count * s.segmentBytes
	return *best.RepairTarget, uint64(count)
}

// rankCandidate prefers another failure domain, then a balanced node, and among those a member.
func (s *selector) rankCandidate(c *candidate) (rank int) {
	if c.isInOtherDomain {
		rank += 4
	}
	if c.AvailableBytes >= s.balancedBytes {
		rank += 2
		if c.isMember {
			rank++
		}
	}
	return rank
}

func (s *selector) countFittingSegments(c *candidate) int64 {
	spareBytes := c.AvailableBytes - int64(s.reservedShare*float64(c.CapacityBytes))
	if !s.mayTakeReservedBytes {
		spareBytes -= c.ReservedBytes
	}
	return spareBytes / s.segmentBytes
}
