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
func (c *controller) deleteRemovedNodes() {
	_, hasEventGroup := c.documents[eventGroupID]
	for name, node := range c.nodes {
		if node.State == cluster.NodeRemoved && node.DownSince != 0 && (hasEventGroup || node.Role != cluster.RoleRecord) &&
			c.clock.Now().Sub(node.DownSince) > removedNodeLifetime &&
			c.load.GetCameraCount(name)+c.load.GetEpochCount(name) == 0 {
			c.markChanged(nodePrefix + name)
			delete(c.nodes, name)
			c.monitor.deleteNode(name)
			c.layout = nil
		}
	}
}

func (m *monitor) deleteNode(name string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.nodes, name)
	delete(m.inactiveNodes, name)
}
