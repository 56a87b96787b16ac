package repair

import (
	"cmp"
	"slices"
	"sort"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// maxJobLength is the number of consecutive segments that go to one destination. It equals the length
// of a full extent in the destination's index.
const maxJobLength = 256

// Span is the range of sequences [First, End).
type Span struct {
	First uint64 `cbor:"First"`
	End   uint64 `cbor:"End"`
}

func (s Span) getLength() int64 { return int64(max(s.End, s.First) - s.First) }

func (s Span) intersect(other Span) Span {
	return Span{max(s.First, other.First), min(s.End, other.End)}
}

// Presence says how a member's copies count.
type Presence int

// Values of Presence.
const (
	// Lost is a member whose copies are to be replaced.
	Lost Presence = iota
	// Answered is a member whose Inventory is current.
	Answered
	// Absent is a member that is expected back. Its Inventory is from after the final seal, and what that lists
	// is not copied yet.
	Absent
	// AbsentUnknown is Absent without an Inventory, so the member may hold any segment.
	AbsentUnknown
)

// Member is a node of an epoch's nodeset.
type Member struct {
	Node      cluster.Node
	Presence  Presence
	Inventory MemberInventory
}

func (m *Member) lists(sequence uint64) bool {
	_, found := findRun(m.Inventory.Runs, sequence)
	return found
}

// excuses reports whether the member has parity that replaces the second copy of a segment.
func (m *Member) excuses(sequence uint64) bool {
	_, found := findRun(m.Inventory.ExcusedRuns, sequence)
	return found
}

// listSourceRuns returns the runs from which the member can make a copy. Only Self has unreliable ones.
func (m *Member) listSourceRuns() []segment.Run {
	return slices.Concat(m.Inventory.Runs, m.Inventory.UnreliableRuns)
}

// EpochInventory is what the node Self knows about one of its epochs.
type EpochInventory struct {
	Camera  string
	Epoch   cluster.Epoch
	Self    string
	Members []Member // in the order of the nodeset
	// LastSequence is the highest sequence known to be acknowledged, or that includeRemoteSpool found.
	LastSequence uint64
	expiryTime   clock.Time // of the camera
	// hasStripes means that Self has, or is computing, parity of the epoch.
	hasStripes bool
	// heldCopyCount is the number of copies of held video, if the epoch is coded.
	heldCopyCount int
	// Only RetainedSpans are copied.
	RetainedSpans
}

// Urgency orders the jobs of a node. The highest runs first.
type Urgency int

// Values of Urgency.
const (
	// SingleDomain is video with two copies in one failure domain.
	SingleDomain Urgency = iota
	// Evacuating is video that survives the loss of a machine, and lacks a copy outside the decommissioning nodes.
	Evacuating
	SingleCopy
	SingleCopyHeld
)

// Job copies consecutive segments of Self to one destination, which may have to join the nodeset first.
type Job struct {
	Span
	Camera      string
	Epoch       uint32
	Destination cluster.RepairTarget
	Urgency     Urgency
	Start       clock.Time // estimated
}

// Plan is the work that Self has to do for one epoch.
type Plan struct {
	Jobs []Job
	// Bytes estimates, by Urgency, what Self has to copy, including what has no job yet.
	Bytes [SingleCopyHeld + 1]int64
	// UnplacedBytes is the part of Bytes, without SingleDomain, for which no node has space.
	UnplacedBytes int64
	// IsReplicated means that each segment of Self has two copies on machines that stay in the cluster.
	IsReplicated bool
}

// underReplicatedRange is a range of Self's segments that needs another copy.
type underReplicatedRange struct {
	Span
	holders []*Member // that have answered
	staying []cluster.Node
	urgency Urgency
	// copyCount is the required number of copies.
	copyCount int
	// isWaiting means that an absent member may have the missing copy or that a holder of parity makes it.
	// hasAbsentCopy means that an absent member has listed it.
	isWaiting, hasAbsentCopy bool
}

// PlanEpoch decides what Self copies, and reserves the space in targets. It does no I/O. Each range has one
// source: its first holder that stays in the cluster, or else its first holder. Without a holder, every unreliable copy
// is a source.
func PlanEpoch(inventory *EpochInventory, targets *Targets) Plan {
	plan := Plan{IsReplicated: true}
	for _, missing := range slices.Backward(inventory.clipExpired(inventory.listUnderReplicated(inventory.getSelf()))) {
		plan.IsReplicated = plan.IsReplicated && missing.urgency == SingleDomain
		source := inventory.getSelf().Node
		if len(missing.staying) > 0 {
			source = missing.staying[0]
		} else if len(missing.holders) > 0 {
			source = missing.holders[0].Node
		}
		if source.Name != inventory.Self || missing.urgency == SingleDomain && !targets.hasOtherDomain(source) {
			continue
		}
		plan.Bytes[missing.urgency] += missing.getLength() * inventory.getSegmentBytes()
		if !missing.isWaiting {
			plan.addJobs(inventory, missing, targets)
		}
	}
	return plan
}

// addJobs places a range, newest part first.
func (p *Plan) addJobs(inventory *EpochInventory, missing underReplicatedRange, targets *Targets) {
	run, _ := findRun(inventory.getSelf().Inventory.Runs, missing.First)
	segmentDuration := (run.End - run.Start) / clock.Time(run.Last-run.First+1)
	selector := targets.newSelector(inventory, &missing)
	for remaining := missing.Span; remaining.getLength() > 0; {
		part := Span{max(remaining.First, (remaining.End-1)/maxJobLength*maxJobLength), remaining.End}
		destination, length := selector.reserveSpace(part)
		if length == 0 {
			if missing.urgency != SingleDomain && inventory.Epoch.IsFinal() {
				p.UnplacedBytes += remaining.getLength() * inventory.getSegmentBytes()
			}
			return
		}
		part.First = part.End - length
		remaining.End = part.First
		p.Jobs = append(p.Jobs, Job{
			Span: part, Camera: inventory.Camera, Epoch: inventory.Epoch.Number, Destination: destination,
			Urgency: missing.urgency, Start: run.Start + segmentDuration*clock.Time(part.First-run.First),
		})
	}
}

// SortJobs orders jobs by urgency, and then from the newest video, which has the longest time left to be lost in.
func SortJobs(jobs []Job) {
	slices.SortStableFunc(jobs, func(a, b Job) int {
		return cmp.Or(cmp.Compare(b.Urgency, a.Urgency), cmp.Compare(b.Start, a.Start))
	})
}

func (e *EpochInventory) getID() epochID { return epochID{e.Camera, e.Epoch.Number} }

func (e *EpochInventory) findMember(name string) *Member {
	if index := slices.Index(e.Epoch.Nodeset, name); index >= 0 {
		return &e.Members[index]
	}
	return nil
}

func (e *EpochInventory) getSelf() *Member { return e.findMember(e.Self) }

func (e *EpochInventory) getSegmentBytes() int64 {
	return max(e.getSelf().Inventory.MeanSegmentBytes, 1)
}

// findRun returns the run that contains sequence.
func findRun(runs []segment.Run, sequence uint64) (segment.Run, bool) {
	index := sort.Search(len(runs), func(index int) bool { return runs[index].Last >= sequence })
	if index == len(runs) || runs[index].First > sequence {
		return segment.Run{}, false
	}
	return runs[index], true
}

// listUnderReplicated returns, in order, the acknowledged ranges of holder that need another copy unless they have
// expired.
func (e *EpochInventory) listUnderReplicated(holder *Member) (ranges []underReplicatedRange) {
	var boundaries []uint64
	heldSpans := e.listHeldCodedSpans(holder)
	for _, held := range heldSpans {
		boundaries = append(boundaries, min(held.First, e.LastSequence+1), min(held.End, e.LastSequence+1))
	}
	for _, member := range e.Members {
		for _, run := range append(member.listSourceRuns(), member.Inventory.ExcusedRuns...) {
			boundaries = append(boundaries, min(run.First, e.LastSequence+1), min(run.Last, e.LastSequence)+1)
		}
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for index := 1; index < len(boundaries); index++ {
		_, isUnreliable := findRun(holder.Inventory.UnreliableRuns, boundaries[index-1])
		isReliable := holder.lists(boundaries[index-1])
		if !isUnreliable && !isReliable {
			continue
		}
		span := Span{boundaries[index-1], boundaries[index]}
		current, needsCopy := e.classifyRange(span, slices.ContainsFunc(heldSpans, func(held Span) bool {
			return held.intersect(span).getLength() > 0
		}))
		if needsCopy && (isReliable || len(current.holders) == 0) {
			ranges = append(ranges, current)
		}
	}
	return ranges
}

// listHeldCodedSpans returns the spans in which the segments of holder need heldCopyCount copies.
func (e *EpochInventory) listHeldCodedSpans(holder *Member) []Span {
	if e.Epoch.Parity == nil {
		return nil
	} else if holder.Node.Name == e.Self {
		return e.HeldSpans
	}
	return cmp.Or(holder.Inventory.Retained, &RetainedSpans{}).HeldSpans
}

// classifyRange takes a span of which each member lists, and excuses, all sequences or none.
func (e *EpochInventory) classifyRange(span Span, isHeldAndCoded bool) (current underReplicatedRange, needsCopy bool) {
	current.Span, current.copyCount = span, cluster.WriteCopyCount
	if isHeldAndCoded {
		current.copyCount = e.heldCopyCount
	}
	isExcused := false
	for index := range e.Members {
		member := &e.Members[index]
		if !isHeldAndCoded && member.excuses(span.First) {
			isExcused, current.isWaiting = isExcused || member.Presence == Answered, true
		}
		switch isListed := member.lists(span.First); {
		case member.Presence == AbsentUnknown:
			current.isWaiting = current.isWaiting || member.Node.State != cluster.NodeDraining ||
				!e.hasLostCopiesSince(member.Node.DownSince)
		case member.Presence == Absent && isListed:
			current.isWaiting, current.hasAbsentCopy = true, true
		case member.Presence == Answered && isListed:
			current.holders = append(current.holders, member)
			if !member.Node.IsLeaving() && !current.hasCopyOn(member.Node.Machine) {
				current.staying = append(current.staying, member.Node)
			}
		}
	}
	switch {
	case isExcused:
		current.urgency = Evacuating
		return current, len(current.staying) == 0
	case len(current.holders) < cluster.WriteCopyCount:
		current.urgency = SingleCopy
	case len(current.staying) < current.copyCount:
		current.urgency = Evacuating
	default:
		isInOtherDomain := func(node cluster.Node) bool {
			return node.GetFailureDomain() != current.staying[0].GetFailureDomain()
		}
		// Until the epoch is final, such video is only counted, and only if its writer has a member in another domain.
		current.isWaiting = current.isWaiting || !e.Epoch.IsFinal()
		return current, !slices.ContainsFunc(current.staying, isInOtherDomain) && (e.Epoch.IsFinal() ||
			slices.ContainsFunc(e.Members, func(member Member) bool { return isInOtherDomain(member.Node) }))
	}
	return current, true
}

// hasLostCopiesSince reports whether a fault after instant can explain a missing copy. Waiting hours for a drained node
// that may never have had the segment would then leave one copy.
func (e *EpochInventory) hasLostCopiesSince(instant clock.Time) bool {
	return slices.ContainsFunc(e.Members, func(member Member) bool {
		offline := member.Inventory.Offline
		return instant != 0 && (member.Inventory.LostCopiesAt > instant || offline.Start < instant && instant < offline.End ||
			member.Presence == Lost && member.Node.DownSince > instant)
	})
}

// arePartnersReplicated reports whether the other members' segments have two copies without Self. The inventory of Self
// does not show that: it omits what a failed, missing or erased disk had.
func (e *EpochInventory) arePartnersReplicated() bool {
	for index := range e.Members {
		switch member := &e.Members[index]; {
		case member.Inventory.SettledRevision != 0 && member.Inventory.SettledRevision < e.getSelf().Node.GetStateRevision():
			return false // A stripe may still count on this node.
		case member.Node.Name == e.Self || member.Node.IsDeclaredDead():
		case member.Presence != Answered:
			if e.getSelf().Node.Capacity.HasFailedDisk || e.Epoch.Parity != nil && member.Presence != Lost {
				return false
			}
		case slices.ContainsFunc(cmp.Or(member.Inventory.Retained, &RetainedSpans{}).clipExpired(e.listUnderReplicated(member)),
			func(missing underReplicatedRange) bool {
				return missing.urgency != SingleDomain && !missing.hasAbsentCopy
			}):
			return false
		}
	}
	return true
}

func (r *underReplicatedRange) hasCopyOn(machine string) bool {
	return slices.ContainsFunc(r.staying, func(node cluster.Node) bool { return node.Machine == machine })
}

func (r *underReplicatedRange) hasCopyIn(domain string) bool {
	return slices.ContainsFunc(r.staying, func(node cluster.Node) bool { return node.GetFailureDomain() == domain })
}

// clipExpired keeps the parts of ranges that are held or unexpired.
func (s *RetainedSpans) clipExpired(ranges []underReplicatedRange) (clipped []underReplicatedRange) {
	for _, remaining := range ranges {
		keepPart := func(bounds Span, isHeld bool) {
			part := remaining
			part.Span = remaining.intersect(bounds)
			if part.getLength() == 0 {
				return
			}
			if isHeld && part.urgency == SingleCopy {
				part.urgency = SingleCopyHeld
			}
			clipped, remaining.First = append(clipped, part), part.End
		}
		for _, held := range s.HeldSpans {
			keepPart(Span{s.FirstUnexpired, held.First}, false)
			keepPart(held, true)
		}
		keepPart(Span{s.FirstUnexpired, remaining.End}, false)
	}
	return clipped
}
