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
// epoch of camera. Each next member is in a failure domain with the fewest members so far. The first
// CopyCount are far below their share of writer's traffic, and share little video with each other. If they are full,
// the others complete a write quorum that has space.
func (l *Load) ChooseNodeset(camera *cluster.Camera, writer string, subset []Member, size int) []string {
	l.addRecordLoad(camera, -1) // The new epoch replaces the current one.
	defer l.addRecordLoad(camera, 1)
	halfDemand := float64(GetDemand(&camera.Spec).MainBytesPerSecond) / 2
	remaining := make([]*Member, len(subset))
	for index := range subset {
		remaining[index] = &subset[index]
	}
	var nodeset []string
	var hasDownMember bool
	memberCounts := map[string]int{} // by failure domain
	domainsWithSpace := map[string]bool{}
	for len(nodeset) < size && len(remaining) > 0 {
		var best *cluster.Node
		var bestRank memberRank
		for _, member := range remaining {
			node := &member.Node
			rank := memberRank{
				domainMemberCount: memberCounts[node.GetFailureDomain()], lastAlive: cmp.Or(node.DownSince, clock.MaxTime),
				load: l.computeMemberLoad(writer, nodeset, member, halfDemand), hash: hashNames(camera.ID, node.Name),
			}
			if len(nodeset) >= CopyCount && len(domainsWithSpace) < CopyCount &&
				(node.Capacity.IsFull || domainsWithSpace[node.GetFailureDomain()]) {
				rank.spacePenalty = 1
			}
			if member.Share == 0 {
				rank.domainMemberCount = size
			}
			if best == nil || rank.compare(bestRank) < 0 {
				best, bestRank = node, rank
			}
		}
		remaining = slices.DeleteFunc(remaining, func(member *Member) bool { return member.Node.Machine == best.Machine })
		// Two members that are down could be a write quorum, which would block the seal.
		if best.DownSince == 0 || !hasDownMember || len(nodeset) < CopyCount {
			nodeset = append(nodeset, best.Name)
			memberCounts[best.GetFailureDomain()]++
			if !best.Capacity.IsFull {
				domainsWithSpace[best.GetFailureDomain()] = true
			}
			hasDownMember = hasDownMember || best.DownSince != 0
		}
	}
	return nodeset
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

// computeMemberLoad returns member's load relative to its share if it follows nodeset, which is +Inf for an
// unavailable member.
func (l *Load) computeMemberLoad(writer string, nodeset []string, member *Member, addedBytes float64) float64 {
	key := ownerKey{writer, member.Node.Name}
	if len(nodeset) >= CopyCount {
		return (float64(l.spareBytes[key]) + addedBytes) / member.Share
	}
	load := (float64(l.pairBytes[key]) + addedBytes) / member.Share
	// A writer with few cameras cannot divide them evenly, so the member's load from all writers counts too.
	totalLoad := (float64(l.recordBytes[key.name]) + addedBytes) / getWeight(member.Node)
	load *= totalLoad * totalLoad
	if len(nodeset) == 1 {
		partnerBytes := l.partnerBytes[[CopyCount]string{nodeset[0], member.Node.Name}]
		load *= 1 + partnerWeight*float64(partnerBytes)/(float64(l.recordBytes[nodeset[0]])+addedBytes)
	}
	return load
}

// RecordImbalance maps each available record node whose load differs from its share by more than the
// tolerance to the excess in bytes per second, which is negative for a deficit.
type RecordImbalance map[string]float64

// GetRecordImbalance compares the load of each available record node with its share of the total.
func (l *Load) GetRecordImbalance(topology *Topology) RecordImbalance {
	var total float64
	for _, bytes := range l.recordBytes {
		total += float64(bytes)
	}
	imbalance := RecordImbalance{}
	for _, target := range topology.rings[cluster.RoleRecord] {
		expected := total * target.length
		if excess := float64(l.recordBytes[target.node.Name]) - expected; max(excess, -excess) > expected*balanceTolerance {
			imbalance[target.node.Name] = excess
		}
	}
	return imbalance
}

// ApplyIfReduced reports whether moving a camera from the current to the proposed nodeset reduces the
// imbalance, and if so records the move.
func (r RecordImbalance) ApplyIfReduced(spec *cluster.CameraSpec, current, proposed []string) bool {
	if len(current) < CopyCount || len(proposed) < CopyCount {
		return false
	}
	bytes := float64(GetDemand(spec).MainBytesPerSecond)
	changes := map[string]float64{}
	for index := range CopyCount {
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
