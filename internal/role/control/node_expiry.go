package control

import (
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// removedNodeLifetime is how long a removed node that is down stays registered. If it starts within that time it gets
// no work. Afterwards it joins as a new node, unless its certificate was revoked.
const removedNodeLifetime = 30 * 24 * time.Hour

// deleteRemovedNodes keeps the machines of earlier years out of every view and every periodic task. Until the
// event group exists, a removed record node stays as the sign that some events have one copy.
func (n *nodeService) deleteRemovedNodes() {
	_, hasEventGroup := n.store.documents[eventGroupID]
	for name, node := range n.store.nodes {
		if node.State == cluster.NodeRemoved && node.DownSince != 0 && (hasEventGroup || node.Role != cluster.RoleRecord) &&
			n.clock.Now().Sub(node.DownSince) > removedNodeLifetime &&
			n.store.load.GetCameraCount(name)+n.store.load.GetEpochCount(name) == 0 {
			n.store.deleteNode(name)
			n.monitor.deleteNode(name)
		}
	}
}

func (m *monitor) deleteNode(name string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.nodes, name)
	delete(m.inactiveNodes, name)
}
