package control

import (
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// checkRemainingCapacity refuses to take away a running node if that would lower a limit of admission below
// what the cameras have reserved. A node that is down offers no capacity to lose.
func (c *controller) checkRemainingCapacity(leaving cluster.Node, isForced bool) *controlclient.Error {
	if isForced || leaving.DownSince != 0 || leaving.IsLeaving() {
		return nil
	}
	nodes := maps.Clone(c.nodes)
	delete(nodes, leaving.Name)
	for _, limit := range c.reserveHeldSpace(placement.NewTopology(nodes).ComputeLimits(c.header.Settings.Retention)) {
		if limit.Role == leaving.Role && !limit.Unlimited && limit.GetUsage(c.load.Total) > limit.Amount {
			return controlclient.ErrConflict.WithMessage("without node %q, %s; or decommission it with --force", leaving.Name,
				describeShortage(limit, c.load.Total))
		}
	}
	return nil
}

// completeDecommissions marks the decommissioning nodes on which nothing depends as removed.
func (c *controller) completeDecommissions() {
	for name, node := range c.nodes {
		if node.State != cluster.NodeDecommissioning || c.load.GetCameraCount(name)+c.countStrandedLanes(node) > 0 ||
			c.planner.CountUntestedMoves(name) > 0 {
			continue
		}
		if progress := c.getDecommissionProgress(node); progress.RemainingBytes == 0 && len(progress.WaitingFor) == 0 {
			node.State = cluster.NodeRemoved
			c.storeNode(node)
			c.logger.Info("node is decommissioned", "peer", name)
		}
	}
}

// getDecommissionProgress returns what a decommissioning node's data still needs.
//
// A running record node leaves each nodeset itself. A dead one stays in its nodesets, so that its video is
// readable again if it is ever undrained. It is done when each node that shares an epoch with it has reported so.
func (c *controller) getDecommissionProgress(node cluster.Node) (progress controlclient.DecommissionProgress) {
	if node.Role == cluster.RoleCapture && !node.IsDeclaredDead() {
		return c.getSpoolProgress(node)
	} else if node.Role == cluster.RoleGateway && c.awaitsGatewayEvents(node) {
		return controlclient.DecommissionProgress{WaitingFor: []string{node.Name}}
	} else if node.Role != cluster.RoleRecord {
		return progress
	}
	for _, other := range c.getLayout().ListNodes(cluster.RoleRecord) {
		if report := c.monitor.getHealth(other.Name).report.Record; report != nil && other.DownSince == 0 {
			progress.RemainingBytes += report.Repair.EvacuationBytes[node.Name]
		}
	}
	switch {
	case !node.IsDeclaredDead():
		if c.load.GetEpochCount(node.Name) > 0 || node.DownSince == 0 && !c.monitor.getHealth(node.Name).report.Evacuated {
			progress.WaitingFor = []string{node.Name}
		} else {
			progress.RemainingBytes = 0 // The reports are older than the last change of a nodeset.
			progress.WaitingFor = c.listPendingEventMembers(node.Name)
		}
	case progress.RemainingBytes == 0:
		progress.WaitingFor = slices.DeleteFunc(c.listPartners(node.Name), func(partner string) bool {
			report := c.monitor.getHealth(partner).report.Record
			if report == nil || c.nodes[partner].DownSince != 0 {
				return c.nodes[partner].IsDeclaredDead()
			}
			_, hasReported := report.Repair.EvacuationBytes[node.Name]
			return hasReported
		})
	}
	return progress
}

// getSpoolProgress returns the video that a decommissioning capture node has yet to store.
func (c *controller) getSpoolProgress(node cluster.Node) (progress controlclient.DecommissionProgress) {
	report := c.monitor.getHealth(node.Name).report
	if report.Capture != nil {
		progress.RemainingBytes = report.UnstoredBytes
	}
	if !report.Evacuated {
		progress.WaitingFor = []string{node.Name}
	}
	return progress
}

// awaitsGatewayEvents reports whether a decommissioning gateway may have the only copy of an event. A running one must
// deny that after it has learned of its decommission. For one that is down, the last report counts, or
// without one the fact that an earlier leader has not removed it.
func (c *controller) awaitsGatewayEvents(node cluster.Node) bool {
	health := c.monitor.getHealth(node.Name)
	report := health.report.Gateway
	if node.DownSince != 0 {
		wasAwaited := health.registration == nil && node.GetStateRevision() < c.header.Settings.LeaderRevision
		return !node.IsDeclaredDead() && (wasAwaited || report != nil && report.HasUnstoredEvents)
	}
	return health.registration == nil || report != nil && !health.report.Evacuated
}

// listPartners returns the other members of the nodesets that include a record node.
func (c *controller) listPartners(name string) []string {
	partners := map[string]bool{}
	for _, camera := range c.cameras {
		for index := range camera.Epochs {
			if nodeset := camera.Epochs[index].Nodeset; slices.Contains(nodeset, name) {
				for _, member := range nodeset {
					partners[member] = true
				}
			}
		}
	}
	delete(partners, name)
	return slices.Sorted(maps.Keys(partners))
}
