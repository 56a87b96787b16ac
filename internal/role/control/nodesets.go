package control

import (
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
	"github.com/faircam/faircam/internal/role/control/planner"
)

const (
	// memberDownTimeout is how long a record node may be down before writers leave its nodesets. A
	// restart or a reboot is shorter, and costs no epoch.
	memberDownTimeout = time.Minute
	// These bound the epochs that one scan marks as outdated, because of a member and for balance.
	maxRenewals          = 200
	maxBalancingRenewals = 20
)

// markOutdatedNodesets asks writers for a new epoch where it would have more usable members, or would
// even out the load of the record nodes.
func (c *controller) markOutdatedNodesets() {
	usableMachines := map[string]string{}
	for _, node := range c.getLayout().ListNodes(cluster.RoleRecord) {
		if node.State == cluster.NodeActive &&
			(node.DownSince == 0 || c.clock.Now().Sub(node.DownSince) < memberDownTimeout) {
			usableMachines[node.Name] = node.Machine
		}
	}
	bestCount := min(c.config.NodesetSize, len(slices.Compact(slices.Sorted(maps.Values(usableMachines)))))
	markedCount, pendingCount := 0, 0
	for _, camera := range c.cameras {
		epoch, exists := camera.GetLatestEpoch()
		switch {
		case !exists || epoch.Seal != nil || camera.RemovedAt != 0:
		case epoch.Outdated:
			pendingCount++
		case markedCount < maxRenewals && c.hasBetterNodeset(camera, &epoch, usableMachines, bestCount):
			c.markOutdated(camera.ID, epoch.Number)
			markedCount++
		}
	}
	if markedCount == 0 && pendingCount < maxRenewals && c.areRecordNodesStable() {
		c.rebalanceNodesets()
	}
}

func (c *controller) hasBetterNodeset(camera *cluster.Camera, epoch *cluster.Epoch, usableMachines map[string]string,
	bestCount int) bool {
	usableCount := countUsableMachines(epoch.Nodeset, usableMachines)
	if usableCount < len(epoch.Nodeset) && slices.ContainsFunc(epoch.Nodeset, func(member string) bool {
		return isLeaving(c.nodes[member])
	}) {
		return true
	}
	pairCount := countUsableMachines(epoch.Nodeset[:min(placement.CopyCount, len(epoch.Nodeset))], usableMachines)
	if usableCount >= bestCount && pairCount >= min(bestCount, placement.CopyCount) {
		return false
	}
	proposed := c.chooseNodeset(camera, epoch.Owner)
	return countUsableMachines(proposed, usableMachines) > usableCount ||
		countUsableMachines(proposed[:min(placement.CopyCount, len(proposed))], usableMachines) > pairCount
}

func countUsableMachines(nodeset []string, usableMachines map[string]string) int {
	machines := make([]string, 0, placement.MaxNodesetSize)
	for _, member := range nodeset {
		if machine, isUsable := usableMachines[member]; isUsable && !slices.Contains(machines, machine) {
			machines = append(machines, machine)
		}
	}
	return len(machines)
}

// areRecordNodesStable reports whether no record node has just started, or is about to return.
func (c *controller) areRecordNodesStable() bool {
	return !slices.ContainsFunc(c.getLayout().ListNodes(cluster.RoleRecord), func(node cluster.Node) bool {
		if node.DownSince != 0 {
			return c.clock.Now().Sub(node.DownSince) < memberDownTimeout
		}
		health := c.monitor.getHealth(node.Name)
		return !health.isStable()
	})
}

func (c *controller) rebalanceNodesets() {
	imbalance := c.load.GetRecordImbalance(c.getLayout().Topology)
	markedCount := 0
	for _, camera := range c.cameras {
		if len(imbalance) == 0 || markedCount == maxBalancingRenewals {
			return
		}
		epoch, _ := camera.GetLatestEpoch()
		if c.isSettled(camera) && imbalance.ApplyIfReduced(&camera.Spec, epoch.Nodeset,
			c.chooseNodeset(camera, epoch.Owner)) {
			c.markOutdated(camera.ID, epoch.Number)
			markedCount++
		}
	}
}

func (c *controller) markOutdated(cameraID string, epochNumber uint32) {
	if camera, epoch, err := c.copyEpoch(cameraID, epochNumber); err == nil {
		epoch.Outdated = true
		c.storeCamera(camera)
		c.hasPendingWork = true
	}
}

// isSettled reports whether a camera may get a new epoch only for the sake of balance.
func (c *controller) isSettled(camera *cluster.Camera) bool {
	epoch, _ := camera.GetLatestEpoch()
	return planner.MayRebalance(camera) && c.clock.Now().Sub(epoch.OpenedAt) >= stablePeriod
}
