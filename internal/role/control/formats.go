package control

import (
	"maps"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// checkFormatVersion refuses change, which needs version, while a node with one of roles is below it. Empty roles
// selects every role.
func (c *controller) checkFormatVersion(change string, version int, roles ...cluster.Role) *controlclient.Error {
	return controlclient.CheckFormatVersion(maps.Values(c.nodes), change, version, roles...)
}

// checkRequestFormat refuses an administrative change that a node of an earlier release would undo.
func (c *controller) checkRequestFormat(request *controlclient.Request) *controlclient.Error {
	if request.Retention != nil && request.Retention.Set != nil { // Such a leader takes the retention from the flags.
		return c.checkFormatVersion("setting the retention", cluster.FormatVersion1, cluster.RoleControl)
	}
	return nil
}

// addOutdatedNodeWarnings names the running nodes that cannot read what the others write. The event group is the first
// format to be raised: it forms once every node has cluster.FormatVersion1.
func (c *controller) addOutdatedNodeWarnings(status *statusBuilder) {
	if controlclient.DecodeEventGroup(c.documents[eventGroupID]).Version == 0 {
		c.addBlockedDecommissionWarnings(status)
		return
	}
	for _, entry := range status.Nodes {
		if node := entry.Node; entry.Alive && node.State != cluster.NodeRemoved &&
			node.FormatVersion < cluster.FormatVersion1 {
			status.addWarning("node_outdated", node.Name, "%s reads format version %d and the cluster writes version %d, so "+
				"it cannot read new video and events: upgrade or stop it", node.Name, node.FormatVersion, cluster.FormatVersion1)
		}
	}
}

// addBlockedDecommissionWarnings names the nodes that keep the event group from forming while an upgraded record node
// is decommissioning. Only the group gives that node's events two copies elsewhere.
func (c *controller) addBlockedDecommissionWarnings(status *statusBuilder) {
	index := slices.IndexFunc(status.Nodes, func(entry controlclient.NodeStatus) bool {
		node := entry.Node
		return entry.Alive && node.Role == cluster.RoleRecord && node.State == cluster.NodeDecommissioning &&
			node.FormatVersion >= cluster.FormatVersion1
	})
	if index < 0 {
		return
	}
	for _, name := range cluster.ListOutdatedNodes(maps.Values(c.nodes), cluster.FormatVersion1) {
		status.addWarning("node_outdated", name, "%s has format version 0, and the decommission of %s moves its events only "+
			"once every node has version %d: upgrade or decommission %[1]s", name, status.Nodes[index].Node.Name,
			cluster.FormatVersion1)
	}
}
