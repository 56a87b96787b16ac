package control

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// countStrandedLanes returns the number of cameras whose analysis would stop without a draining or decommissioning
// detect node, because no active one works.
func (n *nodeService) countStrandedLanes(leaving cluster.Node) (count int) {
	if leaving.Role != cluster.RoleDetect || leaving.State == cluster.NodeActive || leaving.State == cluster.NodeRemoved ||
		leaving.DownSince != 0 || n.hasWorkingDetectNode() {
		return 0
	}
	for _, camera := range n.store.cameras {
		if camera.RemovedAt == 0 && camera.Spec.SubURL != "" && camera.Spec.Detector.UsesDetectNode() {
			count++
		}
	}
	return count
}

// hasWorkingDetectNode reports whether an active detect node sends heartbeats, and no capture node avoids it.
func (n *nodeService) hasWorkingDetectNode() bool {
	isAvoided := map[string]bool{}
	for _, node := range n.store.getLayout().ListNodes(cluster.RoleCapture) {
		// A capture node that can use no detect node says nothing about any one of them.
		if health := n.monitor.getHealth(node.Name); health.isAlive() && health.report.Analysis != nil &&
			health.report.Analysis.UsableDetectCount > 0 {
			for _, name := range health.report.Analysis.SlowDetectNodes {
				isAvoided[name] = true
			}
		}
	}
	return slices.ContainsFunc(n.store.getLayout().ListNodes(cluster.RoleDetect), func(node cluster.Node) bool {
		health := n.monitor.getHealth(node.Name)
		return node.IsAvailable() && health.isAlive() && !health.report.Stopping && !isAvoided[node.Name]
	})
}
