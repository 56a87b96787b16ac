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

// ChooseNodeset returns up to size members of writer's record subset, on distinct machines, for a new
// epoch of camera. The first CopyCount are those furthest below their share of writer's traffic.
func (l *Load) ChooseNodeset(camera *cluster.Camera, writer string, subset []Member, size int) []string {
	l.addRecordLoad(camera, -1) // The new epoch replaces the current one.
	defer l.addRecordLoad(camera, 1)
	halfDemand := float64(GetDemand(&camera.Spec).MainBytesPerSecond) / 2
	remaining := slices.Clone(subset)
	var nodeset []string
	var hasDownMember bool
	for len(nodeset) < size && len(remaining) > 0 {
		bytes := l.pairBytes
		if len(nodeset) >= CopyCount {
			bytes = l.spareBytes
		}
		getScore := func(member *Member) float64 { // +Inf for an unavailable member
			return (float64(bytes[ownerKey{writer, member.Node.Name}]) + halfDemand) / member.Share
		}
		best := slices.MinFunc(remaining, func(a, b Member) int {
			if order := cmp.Or(cmp.Compare(getScore(&a), getScore(&b)),
				cmp.Compare(getLastAlive(&b), getLastAlive(&a))); order != 0 {
				return order
			}
			return cmp.Compare(hashNames(camera.ID, a.Node.Name), hashNames(camera.ID, b.Node.Name))
		}).Node
		remaining = slices.DeleteFunc(remaining, func(member Member) bool { return member.Node.Machine == best.Machine })
		// A seal needs all but one member, so a second member that is down would block it.
		if best.DownSince == 0 || !hasDownMember || len(nodeset) < CopyCount {
			nodeset = append(nodeset, best.Name)
			hasDownMember = hasDownMember || best.DownSince != 0
		}
	}
	return nodeset
}

func getLastAlive(member *Member) clock.Time { return cmp.Or(member.Node.DownSince, clock.MaxTime) }

// ExtendNodeset returns nodeset with available record nodes appended until CopyCount+1 members are
// available and not in unusable. A new member shares no machine with one that may hold data.
func (t *Topology) ExtendNodeset(cameraID string, nodeset, unusable []string) []string {
	usedMachines := map[string]bool{}
	var usable []string
	for _, name := range nodeset {
		node := t.nodes[name]
		if node.IsAvailable() && !slices.Contains(unusable, name) {
			usable = append(usable, name)
		}
		if node.State == cluster.NodeActive || node.State == cluster.NodeDraining {
			usedMachines[node.Machine] = true
		}
	}
	nodeset = slices.Clone(nodeset)
	// The peers of a surviving member come first, which keeps the connections of repair bounded.
	candidates := t.GetRecordSubset(cmp.Or(usable...))
	slices.SortFunc(candidates, func(a, b Member) int {
		return cmp.Compare(hashNames(cameraID, a.Node.Name), hashNames(cameraID, b.Node.Name))
	})
	for _, target := range t.rings[cluster.RoleRecord] {
		candidates = append(candidates, Member{Node: target.node})
	}
	for _, candidate := range candidates {
		node := candidate.Node
		if len(usable) <= CopyCount && node.IsAvailable() && !usedMachines[node.Machine] &&
			!slices.Contains(unusable, node.Name) {
			nodeset, usable = append(nodeset, node.Name), append(usable, node.Name)
			usedMachines[node.Machine] = true
		}
	}
	return nodeset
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
