package placement

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// The range of the configurable nodeset size.
const (
	MinNodesetSize = 4
	MaxNodesetSize = 6
)

// partnerWeight trades the even load of a writer's members against the even spread of each member's partners.
const partnerWeight = 8

// ChooseNodeset returns up to size members of writer's record subset, on distinct machines, for a new
// epoch of camera. The first is on writer's machine if that has the capacity, since its copy then needs no network.
// Each next member is in a failure domain with the fewest members so far. The first
// WriteCopyCount are far below their share of writer's traffic, and share little video with each other. If they are full,
// the others complete a write quorum that has space.
func (l *Load) ChooseNodeset(camera *cluster.Camera, writer string, subset []Member, size int) []string {
	l.addRecordLoad(camera, -1) // The new epoch replaces the current one.
	defer l.addRecordLoad(camera, 1)
	halfDemand := float64(GetDemand(&camera.Spec).MainBytesPerSecond) / 2
	remaining := make([]candidate, len(subset))
	for index, member := range subset {
		remaining[index] = l.newCandidate(camera.ID, writer, member, halfDemand)
	}
	nodeset := make([]string, 0, size)
	var hasDownMember, isFirstLocal bool
	var domainsWithSpace []string
	for len(nodeset) < size && len(remaining) > 0 {
		var best candidate
		var bestRank memberRank
		for index := range remaining {
			next := &remaining[index]
			rank := memberRank{
				domainMemberCount: next.domainMemberCount, lastAlive: cmp.Or(next.Node.DownSince, clock.MaxTime),
				load: l.computeMemberLoad(nodeset, next, halfDemand), hash: next.hash,
			}
			if len(nodeset) >= cluster.WriteCopyCount && len(domainsWithSpace) < cluster.WriteCopyCount &&
				(next.Node.Capacity.IsFull || slices.Contains(domainsWithSpace, next.domain)) {
				rank.spacePenalty = 1
			}
			if len(nodeset) == 0 && next.isPreferredLocal {
				rank.load = -1 / next.totalLoad // below every remote load
			} else if len(nodeset) == 1 && isFirstLocal { // Only half of the copies remain to balance the load.
				rank.load *= next.totalLoad * next.totalLoad
			}
			if next.Share == 0 {
				rank.domainMemberCount = size
			}
			if index == 0 || rank.compare(bestRank) < 0 {
				best, bestRank = *next, rank
			}
		}
		remaining = slices.DeleteFunc(remaining, func(other candidate) bool { return other.Node.Machine == best.Node.Machine })
		// Two members that are down could be a write quorum, which would block the seal.
		if best.Node.DownSince == 0 || !hasDownMember || len(nodeset) < cluster.WriteCopyCount {
			nodeset, isFirstLocal = append(nodeset, best.Node.Name), isFirstLocal || best.isPreferredLocal
			for index := range remaining {
				if remaining[index].domain == best.domain {
					remaining[index].domainMemberCount++
				}
			}
			if best.Node.DownSince == 0 && !best.Node.Capacity.IsFull && !slices.Contains(domainsWithSpace, best.domain) {
				domainsWithSpace = append(domainsWithSpace, best.domain)
			}
			hasDownMember = hasDownMember || best.Node.DownSince != 0
		}
	}
	return nodeset
}

// candidate is a member of a subset during the choice of one nodeset.
type candidate struct {
	Member
	domain            string
	domainMemberCount int // in the nodeset so far
	hash              uint64
	// pairLoad is its load relative to its share as one of the first WriteCopyCount members, and spareLoad as a later one.
	// Both are +Inf for an unavailable member.
	pairLoad, spareLoad float64
	totalLoad           float64 // from all writers, relative to its weight
	isPreferredLocal    bool
}

func (l *Load) newCandidate(cameraID, writer string, member Member, addedBytes float64) candidate {
	key := ownerKey{writer, member.Node.Name}
	// A writer with few cameras cannot divide them evenly, so the member's load from all writers counts too.
	totalLoad := (float64(l.recordBytes[key.name]) + addedBytes) / getWeight(member.Node)
	return candidate{
		Member: member, domain: member.Node.GetFailureDomain(), hash: hashNames(cameraID, key.name),
		pairLoad:  (float64(l.pairBytes[key]) + addedBytes) / member.Share * (totalLoad * totalLoad),
		spareLoad: (float64(l.spareBytes[key]) + addedBytes) / member.Share,
		totalLoad: totalLoad, isPreferredLocal: l.hasLocalCapacity(writer, member),
	}
}

// hasLocalCapacity reports whether member is on writer's machine, and one copy of writer's cameras leaves enough of its
// share for the second copies to balance the load.
func (l *Load) hasLocalCapacity(writer string, member Member) bool {
	const maxLocalShare = 0.75
	return member.LocalCapacityShare > 0 && !member.Node.Capacity.IsFull && float64(l.owned[writer].MainBytesPerSecond) <=
		maxLocalShare*member.LocalCapacityShare*cluster.WriteCopyCount*float64(l.Total.MainBytesPerSecond)
}

// memberRank orders the candidates for the next member of a nodeset. The lowest is chosen.
type memberRank struct {
	domainMemberCount int
	spacePenalty      int
	load              float64
	lastAlive         clock.Time
	hash              uint64
}

func (r memberRank) compare(other memberRank) int {
	return cmp.Or(cmp.Compare(r.domainMemberCount, other.domainMemberCount),
		cmp.Compare(r.spacePenalty, other.spacePenalty), cmp.Compare(r.load, other.load),
		cmp.Compare(other.lastAlive, r.lastAlive), cmp.Compare(r.hash, other.hash))
}

// computeMemberLoad returns the load of next if it follows nodeset.
func (l *Load) computeMemberLoad(nodeset []string, next *candidate, addedBytes float64) float64 {
	if len(nodeset) >= cluster.WriteCopyCount {
		return next.spareLoad
	} else if len(nodeset) == 0 {
		return next.pairLoad
	}
	partnerBytes := l.partnerBytes[[cluster.WriteCopyCount]string{nodeset[0], next.Node.Name}]
	return next.pairLoad * (1 + partnerWeight*float64(partnerBytes)/(float64(l.recordBytes[nodeset[0]])+addedBytes))
}

// RecordImbalance maps each available record node whose load differs from its share by more than the
// tolerance to the excess in bytes per second, which is negative for a deficit.
type RecordImbalance map[string]float64

// GetRecordImbalance compares the load of each available record node with its share of the total.
func (l *Load) GetRecordImbalance(topology *Topology) RecordImbalance {
	var total, occupiedLength float64
	for _, target := range topology.rings[cluster.RoleRecord] {
		occupiedLength += target.length
	}
	for _, bytes := range l.recordBytes {
		total += float64(bytes)
	}
	imbalance := RecordImbalance{}
	for _, target := range topology.rings[cluster.RoleRecord] {
		expected := total * target.length / occupiedLength
		if excess := float64(l.recordBytes[target.node.Name]) - expected; max(excess, -excess) > expected*balanceTolerance {
			imbalance[target.node.Name] = excess
		}
	}
	return imbalance
}

// ApplyIfReduced reports whether moving a camera from the current to the proposed nodeset reduces the
// imbalance, and if so records the move.
func (r RecordImbalance) ApplyIfReduced(spec *cluster.CameraSpec, current, proposed []string) bool {
	if len(current) < cluster.WriteCopyCount || len(proposed) < cluster.WriteCopyCount {
		return false
	}
	bytes := float64(GetDemand(spec).MainBytesPerSecond)
	changes := map[string]float64{}
	for index := range cluster.WriteCopyCount {
		changes[current[index]] -= bytes
		changes[proposed[index]] += bytes
	}
	var isReduced bool
	for name, change := range changes {
		if r[name]*change > 0 {
			return false
		}
		isReduced = isReduced || change != 0 && r[name]/change <= -1
	}
	if isReduced {
		for name, change := range changes {
			if r[name] != 0 {
				r[name] += change
			}
		}
	}
	return isReduced
}
