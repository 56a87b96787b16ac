package placement

import (
	"github.com/faircam/faircam/internal/cluster"
)

// ingestBytesPerCore converts bitrate to cores when comparing capture nodes. It sets no limit.
const ingestBytesPerCore = 100e6

// balanceTolerance is the relative difference in utilization that counts as balanced.
const balanceTolerance = 0.1

// GetSaturation returns the declared resource of a capture node of which demand uses the largest share.
func GetSaturation(node *cluster.Node, demand Demand) (saturation float64, resourceName string) {
	return computeSaturation(node.Capacity, demand)
}

func computeSaturation(capacity cluster.Capacity, demand Demand) (saturation float64, resourceName string) {
	for index := range resources {
		if resource := &resources[index]; resource.role == cluster.RoleCapture {
			if supply := resource.getSupply(capacity); supply > 0 && resource.getUsage(demand, storageSettings{}) > saturation*supply {
				saturation, resourceName = resource.getUsage(demand, storageSettings{})/supply, resource.name
			}
		}
	}
	return saturation, resourceName
}

// GetUtilization returns the measure by which capture nodes are balanced. Unlike GetSaturation, it also grows
// with demand on a node that declares no limit. It ignores Capacity.CoresPerSubstream, which describes the node's current
// cameras and changes at different times on equal nodes (journal/bugs/measurement-moves-cameras.md).
func GetUtilization(node *cluster.Node, demand Demand) float64 {
	capacity := node.Capacity
	capacity.CoresPerSubstream = 0
	saturation, _ := computeSaturation(capacity, demand)
	return max(saturation, float64(demand.MainBytesPerSecond)/ingestBytesPerCore/getWeight(node))
}

// FindExhaustedResource returns the resource that another camera would exceed on a capture node, or "".
func (l *Load) FindExhaustedResource(node cluster.Node, spec *cluster.CameraSpec) string {
	if saturation, resourceName := GetSaturation(&node, l.owned[node.Name].Add(GetDemand(spec), 1)); saturation > 1 {
		return resourceName
	}
	return ""
}
