package control

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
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
