package control

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// completeDecommissions marks the decommissioning nodes on which nothing depends as removed.
func (n *nodeService) completeDecommissions() {
	n.store.extendPartnerIndex()
	for name, node := range n.store.nodes {
		if node.State != cluster.NodeDecommissioning || n.store.load.GetCameraCount(name)+n.countStrandedLanes(node) > 0 ||
			n.planner.CountUntestedMoves(name) > 0 {
			continue
		}
		if progress := n.getDecommissionProgress(node); progress.RemainingBytes == 0 && len(progress.WaitingFor) == 0 {
			node.State = cluster.NodeRemoved
			n.store.storeNode(node)
			n.logger.Info("node is decommissioned", "peer", name)
		}
	}
}

// getDecommissionProgress returns what a decommissioning node's data still needs.
//
// A running record node leaves each nodeset itself. A dead one stays in its nodesets, so that its video is
// readable again if it is ever undrained. It is done when each node that shares an epoch with it has reported so.
func (n *nodeService) getDecommissionProgress(node cluster.Node) (progress controlclient.DecommissionProgress) {
	if node.Role == cluster.RoleCapture && !node.IsDeclaredDead() {
		return n.getSpoolProgress(node)
	} else if node.Role == cluster.RoleGateway && n.awaitsGatewayEvents(node) {
		return controlclient.DecommissionProgress{WaitingFor: []string{node.Name}}
	} else if node.Role != cluster.RoleRecord {
		return progress
	}
	for _, other := range n.store.getLayout().ListNodes(cluster.RoleRecord) {
		if report := n.monitor.getHealth(other.Name).report.Record; report != nil && other.DownSince == 0 {
			progress.RemainingBytes += report.Repair.EvacuationBytes[node.Name]
		}
	}
	switch {
	case !node.IsDeclaredDead():
		if n.store.load.GetEpochCount(node.Name) > 0 || node.DownSince == 0 && !n.monitor.getHealth(node.Name).report.Evacuated {
			progress.WaitingFor = []string{node.Name}
		} else {
			progress.RemainingBytes = 0 // The reports are older than the last change of a nodeset.
			progress.WaitingFor = n.eventGroup.listPendingEventMembers(node.Name)
		}
	case progress.RemainingBytes == 0:
		partners, isKnown := n.store.listPartners(node.Name)
		if !isKnown {
			return controlclient.DecommissionProgress{WaitingFor: []string{n.monitor.leaderName}}
		}
		progress.WaitingFor = slices.DeleteFunc(partners, func(partner string) bool {
			report := n.monitor.getHealth(partner).report.Record
			if report == nil || n.store.nodes[partner].DownSince != 0 {
				return n.store.nodes[partner].IsDeclaredDead()
			}
			_, hasReported := report.Repair.EvacuationBytes[node.Name]
			return hasReported
		})
	}
	return progress
}

// getSpoolProgress returns the video that a decommissioning capture node has yet to store.
func (n *nodeService) getSpoolProgress(node cluster.Node) (progress controlclient.DecommissionProgress) {
	report := n.monitor.getHealth(node.Name).report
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
func (n *nodeService) awaitsGatewayEvents(node cluster.Node) bool {
	health := n.monitor.getHealth(node.Name)
	report := health.report.Gateway
	if node.DownSince != 0 {
		wasAwaited := health.registration == nil && node.GetStateRevision() < n.store.header.Settings.LeaderRevision
		return !node.IsDeclaredDead() && (wasAwaited || report != nil && report.HasUnstoredEvents)
	}
	return health.registration == nil || report != nil && !health.report.Evacuated
}
