package control

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// checkWitness refuses a witness while a control node could take it for a node that stores video, and a node that may hold
// video and has become a witness, because admission and repair would no longer count that video.
func (m *monitor) checkWitness(heartbeat *controlclient.Heartbeat, stored cluster.Node) *controlclient.Error {
	if heartbeat.Registration == nil || !heartbeat.Registration.Capacity.IsWitness {
		return nil
	}
	if stored.Name != "" && stored.State != cluster.NodeRemoved && !stored.Capacity.IsWitness {
		// The node exits on this code.
		return controlclient.ErrDuplicate.WithMessage("record node %q may hold video: start it without --witness, and "+
			"decommission it before it becomes a witness", heartbeat.Name)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if version := m.versionGate.clusterVersion; version < cluster.FormatVersion3 {
		return controlclient.ErrRefused.WithMessage("--witness needs cluster version %d and the cluster has %d: upgrade the "+
			"nodes that `faircam status` names", cluster.FormatVersion3, version)
	}
	return nil
}

// checkRemainingWitness refuses to take a working node from a witness's machine if the control quorum needs that machine
// to survive the loss of a failure domain.
func (n *nodeService) checkRemainingWitness(leaving cluster.Node, isForced bool) *controlclient.Error {
	layout := n.store.getLayout()
	hasVote := leaving.Role == cluster.RoleControl || leaving.Role == cluster.RoleRecord
	if isForced || !hasVote || leaving.DownSince != 0 || leaving.IsLeaving() ||
		!slices.ContainsFunc(layout.ListSnapshotHolders(), func(node cluster.Node) bool {
			return node.Capacity.IsWitness && node.Machine == leaving.Machine
		}) {
		return nil
	}
	remaining := slices.DeleteFunc(slices.Clone(layout.ListNodes(cluster.RoleControl)), func(node cluster.Node) bool {
		return node.Machine == leaving.Machine || node.IsLeaving()
	})
	if domain, isCritical := placement.FindCriticalDomain(remaining, len(remaining)/2+1); isCritical {
		return controlclient.ErrConflict.WithMessage("node %q is on the witness machine %q, without which the loss of failure domain %q "+
			"stops failovers and acknowledgements of alerts: join another witness first, or decommission it with --force",
			leaving.Name, leaving.Machine, domain)
	}
	return nil
}
