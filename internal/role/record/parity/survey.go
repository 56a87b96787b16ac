package parity

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/faircam/faircam/internal/media/segment"
)

// Tolerance is the further loss that a stripe survives. Each value includes the lower ones.
type Tolerance uint8

// Values of Tolerance.
const (
	// Degraded promises nothing beyond the whole copies.
	Degraded Tolerance = iota
	// ToleratesMachines is any RowCount machines.
	ToleratesMachines
	// ToleratesDomain is also any one failure domain.
	ToleratesDomain
)

// Presence says what a round knows about a node.
type Presence uint8

// Values of Presence.
const (
	// Awaited is a node that has not answered and is expected back. It may hold anything.
	Awaited Presence = iota
	// Lost is a node whose shards are to be replaced, although it may return with them.
	Lost
	// Dead is a node that an admin has given up.
	Dead
	// Answered is a node whose inventory is from this round.
	Answered
)

// Node is a record node as one round sees it.
type Node struct {
	// Domain is cluster.Node.GetFailureDomain, so a machine without a named one has its own.
	Name, Machine, Domain string
	Presence              Presence
	// IsLeaving is set if the view or the node's answer says so.
	IsLeaving bool
	// IsDrained means that the node is Awaited for hours, and not for seconds.
	IsDrained bool
	// SpareBytes is what repair may write now. Assess plans each stripe as if it were the first, and the caller deducts what
	// it transfers: the spare space of an empty node grows as it receives old video, which expires before recording needs it.
	SpareBytes int64
	// Data and Journal have the ordered runs of the whole copies.
	Data, Journal map[EpochID][]segment.Run
	Rows          map[RowID]bool
}

// RowID names a row.
type RowID struct {
	Stripe StripeID
	Row    int
}

func (n *Node) isStaying() bool { return n.Presence == Answered && !n.IsLeaving }

// Epoch is what a round knows about an epoch.
type Epoch struct {
	Nodeset []string
	// Acknowledged is the final seal's last sequence, or else the highest watermark.
	Acknowledged uint64
}

// Survey is one round's knowledge. The caller updates its view before it asks the nodes.
type Survey struct {
	// Nodes are ordered by name.
	Nodes  []*Node
	Epochs map[EpochID]Epoch
	// Required is ToleratesDomain, unless control has declared that too few failure domains are left for that.
	Required Tolerance
	// IsViewCurrent means that control answered at the start of the round. An older view lacks the members that repair has
	// added, and the reclaim time that explains missing segments.
	IsViewCurrent bool
	// SpreadsRows sends the rows of each period to another node, and not back to their first holder.
	SpreadsRows bool
}

func (s *Survey) findNode(name string) *Node {
	index := sort.Search(len(s.Nodes), func(index int) bool { return s.Nodes[index].Name >= name })
	if index == len(s.Nodes) || s.Nodes[index].Name != name {
		return nil
	}
	return s.Nodes[index]
}

// listMembers omits a name that the view has no node for.
func (s *Survey) listMembers(id EpochID) (members []*Node) {
	for _, name := range s.Epochs[id].Nodeset {
		if member := s.findNode(name); member != nil {
			members = append(members, member)
		}
	}
	return members
}

func containsSequence(runs []segment.Run, sequence uint64) bool {
	index := sort.Search(len(runs), func(index int) bool { return runs[index].Last >= sequence })
	return index < len(runs) && runs[index].First <= sequence
}

// assignment maps machines to the shards of one stripe, within the limits of a tolerance.
type assignment struct {
	tolerance      Tolerance
	shardByMachine map[string]int
	shardsByDomain map[string]uint
}

func newAssignment(tolerance Tolerance) *assignment {
	return &assignment{tolerance, map[string]int{}, map[string]uint{}}
}

func (a *assignment) canAssign(node *Node, shard int) bool {
	current, isUsed := a.shardByMachine[node.Machine]
	return a.tolerance == Degraded || (!isUsed || current == shard) &&
		(a.tolerance < ToleratesDomain || bits.OnesCount(a.shardsByDomain[node.Domain]|1<<shard) <= RowCount)
}

// assignFirst gives shard to the first of candidates that can take it, and returns that node or nil.
func (a *assignment) assignFirst(candidates []*Node, shard int) *Node {
	index := slices.IndexFunc(candidates, func(node *Node) bool { return a.canAssign(node, shard) })
	if index < 0 {
		return nil
	}
	node := candidates[index]
	a.shardByMachine[node.Machine] = shard
	a.shardsByDomain[node.Domain] |= 1 << shard
	return node
}
