package control

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// addOutdatedNodeWarnings names the running nodes that cannot read what the others write. The event group is the first
// format to be raised: it forms once every running node has cluster.FormatVersion.
func (c *controller) addOutdatedNodeWarnings(status *statusBuilder) {
	if controlclient.DecodeEventGroup(c.documents[eventGroupID]).Version == 0 {
		return
	}
	for _, entry := range status.Nodes {
		if node := entry.Node; entry.Alive && node.State != cluster.NodeRemoved &&
			node.FormatVersion < cluster.FormatVersion {
			status.addWarning("node_outdated", node.Name, "%s reads format version %d and the cluster writes version %d, so "+
				"it cannot read new video and events: upgrade or stop it", node.Name, node.FormatVersion, cluster.FormatVersion)
		}
	}
}
