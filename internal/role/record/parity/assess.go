package parity

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
)

// rowPeriod is the capture time whose rebuilt rows go to one node, which joins all their epochs.
const rowPeriod = 12 * time.Hour

// maxFreedCandidateCount bounds the attempts of planTransfers, which all fail while the cluster lacks space or domains.
const maxFreedCandidateCount = 2 * RowCount

// Transfer gives a part of a stripe to a node. The sender copies it from a whole copy or rebuilds it. It first adds the
// destination to the nodeset of the span's epoch, or for a row to that of every epoch of the stripe.
type Transfer struct {
	// Span is zero for a row.
	Span        Span
	Row         int
	Destination string
	// Bytes is an estimate for a span.
	Bytes int64
}

// IsRow reports whether the transfer is of Row and not of Span.
func (t Transfer) IsRow() bool { return t.Span == Span{} }

// Assessment is a round's result for one stripe.
type Assessment struct {
	Tolerance Tolerance
	// AllowsDrop means that the stripe replaces the journal copies of its segments.
	AllowsDrop bool
	// ExcusesSecondCopy is false if the node must not report the stripe's segments as coded, so that they get two copies.
	ExcusesSecondCopy bool
	// IsUnrecoverable means that too many shards are gone for good. Until then, the node reports that the stripe's segments
	// may exist, even if it excuses nothing.
	IsUnrecoverable bool
	// IsPending means that Tolerance is Degraded and that repair has not given the stripe up, or that it is about to rise.
	IsPending bool
	// IsShortOfSpace means that no transfers can give the stripe a tolerance.
	IsShortOfSpace bool
	// Repairer is the one holder of a row that makes the transfers.
	Repairer string
	// IncompleteShardCount is the number of shards of which a part has no source.
	IncompleteShardCount int
	Transfers            []Transfer
}

// part is a row, or segments of a column that have the same holders.
type part struct {
	Transfer    // without a Destination
	shard       int
	bytes       int64
	firstHolder string
	// holders are staying, and do not count a journal. hasSource also counts what can only be read.
	holders   []*Node
	hasSource bool
}

// Assess compares a stripe with the survey. The caller has had one of its rows since before the survey began.
func (s *Survey) Assess(stripe *Stripe) Assessment {
	parts, repairer, lowest := s.listParts(stripe)
	planner := &planner{survey: s, stripe: stripe, parts: parts}
	result := Assessment{ExcusesSecondCopy: true, Repairer: repairer}
	for _, tolerance := range []Tolerance{ToleratesDomain, ToleratesMachines} {
		if planner.isSatisfied(tolerance) {
			result.Tolerance, result.AllowsDrop = tolerance, tolerance >= s.Required
			break
		}
	}
	if result.AllowsDrop {
		return result
	}
	result.IncompleteShardCount = planner.countIncompleteShards()
	if lowest == Awaited && planner.mustWait() || !s.IsViewCurrent {
		result.IsPending = true
		return result
	} else if result.IncompleteShardCount > RowCount {
		result.ExcusesSecondCopy, result.IsUnrecoverable = false, lowest >= Dead
		return result
	}
	for tolerance := s.Required; tolerance > result.Tolerance; tolerance-- {
		if transfers, isComplete := planner.planTransfers(tolerance, true); isComplete {
			result.Transfers, result.IsPending = listTransfers(transfers), true
			return result
		}
	}
	if result.Tolerance == Degraded {
		// Nodes or space are lacking. What has no holder goes wherever it fits, because a whole copy survives by itself.
		result.IsShortOfSpace = true
		_, result.ExcusesSecondCopy = planner.planTransfers(ToleratesMachines, false)
		transfers, _ := planner.planTransfers(Degraded, true)
		result.Transfers = listTransfers(slices.DeleteFunc(transfers, func(next part) bool { return next.IsRow() }))
		result.IsPending = result.ExcusesSecondCopy ||
			slices.ContainsFunc(parts, func(next part) bool { return !next.IsRow() && len(next.holders) == 0 })
	}
	return result
}

// listParts also returns the lowest Presence of the members.
func (s *Survey) listParts(stripe *Stripe) (parts []part, repairer string, lowest Presence) {
	lowest = Answered
	membershipCounts, epochs := map[*Node]int{}, stripe.ListEpochs()
	for _, id := range epochs {
		members := s.listMembers(id)
		if len(members) == 0 {
			lowest = Awaited
		}
		for _, member := range members {
			membershipCounts[member]++
			lowest = min(lowest, member.Presence)
		}
	}
	for column, pieces := range stripe.Columns {
		for _, piece := range pieces {
			parts = appendPieceParts(parts, column, piece, s.listMembers(piece.EpochID))
		}
	}
	for row, firstHolder := range stripe.FirstRowHolders {
		next := part{Transfer: Transfer{Row: row}, shard: len(stripe.Columns) + row, bytes: stripe.RowBytes, firstHolder: firstHolder}
		for _, node := range s.Nodes {
			if node.Rows[RowID{stripe.ID, row}] {
				next.hasSource, repairer = true, cmp.Or(repairer, node.Name)
				if node.isStaying() && membershipCounts[node] == len(epochs) { // Readers ask only members.
					next.holders = append(next.holders, node)
				}
			}
		}
		parts = append(parts, next)
	}
	return parts, repairer, lowest
}

// appendPieceParts divides a piece wherever a run of a member starts or ends.
func appendPieceParts(parts []part, column int, piece Piece, members []*Node) []part {
	starts := []uint64{piece.First, piece.Last + 1}
	for _, member := range members {
		for _, runs := range [][]segment.Run{member.Data[piece.EpochID], member.Journal[piece.EpochID]} {
			for _, run := range runs {
				if run.First <= piece.Last && run.Last >= piece.First {
					starts = append(starts, max(run.First, piece.First), min(run.Last, piece.Last)+1)
				}
			}
		}
	}
	slices.Sort(starts)
	starts = slices.Compact(starts)
	for index, first := range starts[:len(starts)-1] {
		next := part{
			Transfer: Transfer{Span: Span{piece.EpochID, first, starts[index+1] - 1}}, shard: column, firstHolder: piece.FirstHolder,
			bytes: piece.Bytes * int64(starts[index+1]-first) / int64(piece.Last-piece.First+1),
		}
		for _, member := range members {
			hasData := containsSequence(member.Data[piece.EpochID], first)
			next.hasSource = next.hasSource || hasData || containsSequence(member.Journal[piece.EpochID], first)
			if hasData && member.isStaying() {
				next.holders = append(next.holders, member)
			}
		}
		parts = append(parts, next)
	}
	return parts
}

// planner assigns the parts of one stripe to nodes.
type planner struct {
	survey *Survey
	stripe *Stripe
	parts  []part
}

// mustWait reports whether an awaited member delays the repair. A drained one does so only while the parts without a source
// are those that drained nodes had.
func (p *planner) mustWait() bool {
	for _, id := range p.stripe.ListEpochs() {
		members := p.survey.listMembers(id)
		if len(members) == 0 || slices.ContainsFunc(members, func(node *Node) bool { return node.Presence == Awaited && !node.IsDrained }) {
			return true
		}
	}
	return !slices.ContainsFunc(p.parts, func(next part) bool {
		holder := p.survey.findNode(next.firstHolder)
		return !next.hasSource && (holder == nil || holder.Presence != Awaited)
	})
}

func (p *planner) countIncompleteShards() int {
	var incompleteShards uint
	for _, next := range p.parts {
		if !next.hasSource {
			incompleteShards |= 1 << next.shard
		}
	}
	return bits.OnesCount(incompleteShards)
}

func (p *planner) isSatisfied(tolerance Tolerance) bool {
	if slices.ContainsFunc(p.parts, func(next part) bool { return len(next.holders) == 0 }) {
		return false
	} else if len(p.keepHolders(newAssignment(tolerance), nil)) == 0 {
		return true
	}
	transfers, isComplete := p.consolidateShards(tolerance, false)
	return isComplete && len(transfers) == 0
}

// keepHolders assigns each part to a holder that is not on one of freedMachines, and returns the parts that are left. Parts
// with one holder come first, since the others have a choice. Those prefer their first holder.
func (p *planner) keepHolders(shards *assignment, freedMachines []string) []part {
	remaining := slices.Clone(p.parts)
	for _, pass := range []struct{ needsOneHolder, needsFirstHolder bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		remaining = slices.DeleteFunc(remaining, func(next part) bool {
			return (!pass.needsOneHolder || len(next.holders) == 1) && slices.ContainsFunc(next.holders, func(node *Node) bool {
				return (!pass.needsFirstHolder || node.Name == next.firstHolder) && !slices.Contains(freedMachines, node.Machine) &&
					shards.assignFirst([]*Node{node}, next.shard) != nil
			})
		})
	}
	return remaining
}

// planTransfers returns parts with their destinations. It moves only the parts without a valid holder if it can. In a small
// cluster a stripe can use every machine, so it then frees one that shares its column. Extra copies can make even that
// impossible, by letting one column occupy the spare machines.
func (p *planner) planTransfers(tolerance Tolerance, needsSpace bool) (transfers []part, isComplete bool) {
	if transfers, isComplete = p.placeParts(tolerance, needsSpace, nil); isComplete || tolerance == Degraded {
		return transfers, isComplete
	}
	sharing := p.listSharingMachines()
	sharing = sharing[:min(len(sharing), maxFreedCandidateCount)]
	for count := 1; count <= RowCount; count++ {
		for first := 0; first+count <= len(sharing); first++ {
			if transfers, isComplete = p.placeParts(tolerance, needsSpace, sharing[first:first+count]); isComplete {
				return transfers, true
			}
		}
	}
	return p.consolidateShards(tolerance, needsSpace)
}

// listSharingMachines returns the machines that serve a column together with another, from the one with the fewest bytes.
func (p *planner) listSharingMachines() []string {
	shards, machineCounts, bytes := newAssignment(ToleratesMachines), map[int]int{}, map[string]int64{}
	p.keepHolders(shards, nil)
	for _, shard := range shards.shardByMachine {
		machineCounts[shard]++
	}
	for _, next := range p.parts {
		for _, holder := range next.holders {
			if shard, found := shards.shardByMachine[holder.Machine]; found && shard == next.shard && machineCounts[shard] > 1 {
				bytes[holder.Machine] += next.bytes
			}
		}
	}
	return slices.SortedFunc(maps.Keys(bytes), func(a, b string) int { return cmp.Or(cmp.Compare(bytes[a], bytes[b]), cmp.Compare(a, b)) })
}

// placeParts finds a destination for each part that keepHolders leaves.
func (p *planner) placeParts(tolerance Tolerance, needsSpace bool, freedMachines []string) (transfers []part, isComplete bool) {
	shards, reservedBytes := newAssignment(tolerance), map[*Node]int64{}
	remaining := p.keepHolders(shards, freedMachines)
	for _, next := range remaining {
		candidates := p.listCandidates(next, func(node *Node) bool {
			return !slices.Contains(next.holders, node) && (!needsSpace || node.SpareBytes-reservedBytes[node] >= next.bytes)
		}, func(node *Node) int64 { // A machine that serves the shard already leaves the others free.
			if shard, isUsed := shards.shardByMachine[node.Machine]; isUsed && shard == next.shard {
				return 0
			}
			return 1
		})
		if destination := shards.assignFirst(candidates, next.shard); destination != nil {
			next.Destination, reservedBytes[destination] = destination.Name, reservedBytes[destination]+next.bytes
			transfers = append(transfers, next)
		} else if tolerance != Degraded {
			return nil, false
		}
	}
	return transfers, len(transfers) == len(remaining)
}

// consolidateShards gives each shard to one machine, preferably the one that lacks the fewest of its bytes.
func (p *planner) consolidateShards(tolerance Tolerance, needsSpace bool) (transfers []part, isComplete bool) {
	shards := newAssignment(tolerance)
	for shard := range len(p.stripe.Columns) + RowCount {
		var totalBytes int64
		var last part
		heldBytes := map[*Node]int64{}
		for _, next := range p.parts {
			if next.shard == shard {
				last, totalBytes = next, totalBytes+next.bytes+1
				for _, holder := range next.holders {
					heldBytes[holder] += next.bytes + 1
				}
			}
		}
		getMissingBytes := func(node *Node) int64 { return totalBytes - heldBytes[node] }
		destination := shards.assignFirst(p.listCandidates(last, func(node *Node) bool {
			return !needsSpace || getMissingBytes(node) <= max(node.SpareBytes, 0)
		}, getMissingBytes), shard)
		if destination == nil {
			return nil, false
		}
		for _, next := range p.parts {
			if next.shard == shard && !slices.Contains(next.holders, destination) {
				next.Destination = destination.Name
				transfers = append(transfers, next)
			}
		}
	}
	return transfers, true
}

// listCandidates returns the eligible staying nodes by cost. Members come first, and then a hash of the part's epoch breaks
// ties. So the epochs of a lost machine go to all others, and the nodeset of each gets few new members.
func (p *planner) listCandidates(moved part, isEligible func(*Node) bool, getCost func(*Node) int64) []*Node {
	id := moved.Span.EpochID
	if moved.IsRow() {
		id = EpochID{Camera: p.stripe.FirstRowHolders[0] + p.stripe.FirstRowHolders[1], Epoch: uint32(moved.Row)}
		id.Epoch += RowCount * uint32(p.stripe.WindowEnd/clock.Time(rowPeriod))
	}
	type candidate struct {
		*Node
		cost int64
		rank uint64
	}
	candidates, members, hash, key := make([]candidate, 0, len(p.survey.Nodes)), p.survey.Epochs[id].Nodeset, fnv.New64a(), []byte(nil)
	for _, node := range p.survey.Nodes {
		if !node.isStaying() || !isEligible(node) {
			continue
		}
		key = binary.BigEndian.AppendUint32(append(append(key[:0], node.Name...), id.Camera...), id.Epoch)
		hash.Reset()
		_, _ = hash.Write(key) // It never fails.
		next := candidate{node, getCost(node), hash.Sum64() * 0x9e3779b97f4a7c15 >> 1}
		if !slices.Contains(members, node.Name) && (!moved.IsRow() || p.survey.SpreadsRows || node.Name != moved.firstHolder) {
			next.rank |= 1 << 63
		}
		candidates = append(candidates, next)
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.rank, b.rank)) })
	nodes := make([]*Node, len(candidates))
	for index := range candidates {
		nodes[index] = candidates[index].Node
	}
	return nodes
}

func listTransfers(parts []part) (transfers []Transfer) {
	for _, next := range parts {
		next.Bytes = next.bytes
		transfers = append(transfers, next.Transfer)
	}
	return transfers
}
