package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// ingestBytesPerCore converts bitrate to cores when comparing capture nodes. It sets no limit.
	ingestBytesPerCore = 100e6
	// balanceTolerance is the relative difference in utilization that counts as balanced.
	balanceTolerance = 0.1
)

// GetSaturation returns the declared resource of a capture node of which demand uses the largest share.
func GetSaturation(node *cluster.Node, demand Demand) (saturation float64, resourceName string) {
	for index := range resources {
		if resource := &resources[index]; resource.role == cluster.RoleCapture {
			if supply := resource.getSupply(node.Capacity); supply > 0 && resource.getUsage(demand, 0) > saturation*supply {
				saturation, resourceName = resource.getUsage(demand, 0)/supply, resource.name
			}
		}
	}
	return saturation, resourceName
}

// getUtilization returns the utilization of a capture node after adding extra to its load.
func (l *Load) getUtilization(node *cluster.Node, extra Demand) float64 {
	return GetUtilization(node, l.owned[node.Name].Add(extra, 1))
}

// GetUtilization returns the measure by which capture nodes are balanced. Unlike GetSaturation, it also grows
// with demand on a node that declares no limit.
func GetUtilization(node *cluster.Node, demand Demand) float64 {
	saturation, _ := GetSaturation(node, demand)
	return max(saturation, float64(demand.MainBytesPerSecond)/ingestBytesPerCore/getWeight(*node))
}

// FindExhaustedResource returns the resource that another camera would exceed on a capture node, or "".
func (l *Load) FindExhaustedResource(node cluster.Node, spec *cluster.CameraSpec) string {
	if saturation, resourceName := GetSaturation(&node, l.owned[node.Name].Add(GetDemand(spec), 1)); saturation > 1 {
		return resourceName
	}
	return ""
}

// HasHeadroom reports whether a capture node with another camera stays within what admission would reserve.
func (l *Load) HasHeadroom(node cluster.Node, spec *cluster.CameraSpec) bool {
	saturation, _ := GetSaturation(&node, l.owned[node.Name].Add(GetDemand(spec), 1))
	return saturation <= MaxCaptureShare
}

// ChooseOwner returns the candidate that should own a camera. Among the candidates whose utilization
// is close to the lowest, it picks the one with the fewest cameras of the same site, so that the
// reconnect storm of one switch is shared. candidates must not be empty.
func (l *Load) ChooseOwner(spec *cluster.CameraSpec, candidates []cluster.Node) cluster.Node {
	utilizations := make([]float64, len(candidates))
	for index := range candidates {
		utilizations[index] = l.getUtilization(&candidates[index], Demand{})
	}
	limit := slices.Min(utilizations) * (1 + balanceTolerance/2)
	bestIndex, bestSiteLoad := 0, math.Inf(1)
	for index, utilization := range utilizations {
		if utilization > limit {
			continue
		}
		siteLoad := l.getSiteLoad(&candidates[index], spec.Site)
		if cmp.Or(cmp.Compare(siteLoad, bestSiteLoad), cmp.Compare(utilization, utilizations[bestIndex])) < 0 {
			bestIndex, bestSiteLoad = index, siteLoad
		}
	}
	return candidates[bestIndex]
}

func (l *Load) getSiteLoad(node *cluster.Node, site string) float64 {
	return float64(l.siteCounts[ownerKey{node.Name, site}]) / getWeight(*node)
}

// ChooseStandby returns a candidate on another machine than owner, or "" if there is none. The
// standbys of one owner are spread, because they all take over at once.
func (l *Load) ChooseStandby(owner cluster.Node, candidates []cluster.Node) string {
	best, bestScore := "", math.Inf(1)
	for _, candidate := range candidates {
		count := l.standbyCounts[ownerKey{owner.Name, candidate.Name}] + l.standbyCounts[ownerKey{name: candidate.Name}]
		if score := float64(count+1) / getWeight(candidate); candidate.Machine != owner.Machine && score < bestScore {
			best, bestScore = candidate.Name, score
		}
	}
	return best
}

// FindImbalance returns the most and the least utilized of nodes, if they differ by more than the
// tolerance.
func (l *Load) FindImbalance(nodes []cluster.Node) (donor, receiver cluster.Node, found bool) {
	if len(nodes) == 0 {
		return donor, receiver, false
	}
	compare := func(a, b cluster.Node) int {
		return cmp.Compare(l.getUtilization(&a, Demand{}), l.getUtilization(&b, Demand{}))
	}
	donor, receiver = slices.MaxFunc(nodes, compare), slices.MinFunc(nodes, compare)
	return donor, receiver, l.getUtilization(&donor, Demand{}) > l.getUtilization(&receiver, Demand{})*(1+balanceTolerance)
}

// ChooseMove returns the one of donor's cameras whose move to receiver spreads its site best, or nil if
// every move would leave receiver more utilized than donor.
func (l *Load) ChooseMove(cameras []*cluster.Camera, donor, receiver cluster.Node) *cluster.Camera {
	var best *cluster.Camera
	bestGain := math.Inf(-1)
	for _, camera := range cameras {
		demand := GetDemand(&camera.Spec)
		if l.getUtilization(&receiver, demand) > l.getUtilization(&donor, Demand{}.Add(demand, -1)) {
			continue
		}
		gain := l.getSiteLoad(&donor, camera.Spec.Site) - l.getSiteLoad(&receiver, camera.Spec.Site)
		if gain > bestGain || gain == bestGain && cmp.Or(len(camera.Epochs)-len(best.Epochs),
			cmp.Compare(camera.ID, best.ID)) < 0 {
			best, bestGain = camera, gain
		}
	}
	return best
}
