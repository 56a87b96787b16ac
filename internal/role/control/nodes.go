package control

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// reconcileNodes stores the registrations and failures that the monitor has seen.
func (c *controller) reconcileNodes() {
	for name, health := range c.monitor.listHealth() {
		stored, exists := c.nodes[name]
		node := stored
		if registration := health.registration; registration != nil {
			node.Name, node.Role, node.Machine = name, registration.Role, registration.Machine
			node.Domain, node.FormatVersion = registration.Domain, registration.FormatVersion
			node.Address, node.Capacity, node.Settings = registration.Address, registration.Capacity, registration.Settings
			node.IsAbsentSinceRestore = false
		}
		if !exists {
			node.State, node.JoinedAt = cluster.NodeActive, c.getNextJoinTime()
		}
		if health.isSuspected && node.DownSince == 0 {
			node.DownSince = c.clock.Now()
			c.logger.Warn("node is down", "peer", name)
		} else if !health.isSuspected && health.registration != nil && (node.DownSince != 0 || !exists) {
			node.DownSince = 0
			c.logger.Info("node is up", "peer", name)
		}
		if node != stored && node.Name != "" {
			c.storeNode(node)
		}
	}
}

func (c *controller) getNextJoinTime() clock.Time {
	next := c.clock.Now()
	for _, node := range c.nodes {
		next = max(next, node.JoinedAt+1)
	}
	return next
}

func (c *controller) setNodeState(request *controlclient.NodeStateRequest) *controlclient.Error {
	node, exists := c.nodes[request.Node]
	if !exists {
		return controlclient.ErrNotFound.WithMessage("node %q does not exist", request.Node)
	}
	var err *controlclient.Error
	isDownWithData := node.Role != cluster.RoleControl && node.Role != cluster.RoleDetect && node.DownSince != 0
	switch {
	case request.RequiresAlive && isDownWithData && node.State != cluster.NodeRemoved:
		err = controlclient.ErrConflict.WithMessage("node %q is down, so a decommission would declare it dead: start it, "+
			"or request the decommission again", node.Name)
	case node.State == cluster.NodeDecommissioning && request.State == node.State && isDownWithData:
	case node.State == request.State, node.State == cluster.NodeRemoved && request.State == cluster.NodeDecommissioning:
		return nil
	case request.State == cluster.NodeActive:
	case request.State == cluster.NodeDraining && !isLeaving(node):
	case request.State == cluster.NodeDecommissioning,
		request.State == cluster.NodeRemoved && (node.DownSince != 0 || isLeaving(node)):
		err = cmp.Or(c.checkRemainingMachines(node), c.checkRemainingCapacity(node, request.IsForced),
			c.checkRemainingDiskSpace(node, request.IsForced))
	default:
		err = controlclient.ErrConflict.WithMessage("node %q is %s and cannot become %s", node.Name, node.State,
			request.State)
	}
	if err == nil {
		node.State, node.DeclaredDeadSince = request.State, 0
		node.StateRevision = c.markChanged(headerKey)
		if isDownWithData && node.IsLeaving() {
			node.DeclaredDeadSince = node.DownSince
		}
		c.storeNode(node)
		c.updateFormerRecordNode(node)
		c.monitor.expectNodes(c.nodes)
	}
	return err
}

func (c *controller) isStalledVoter(name string) bool {
	stalledVoters, _ := c.monitor.stalledVoters.Load().([]string)
	return slices.Contains(stalledVoters, name)
}

// isNodeWorking is false for a node that is down, and for a control node that sends heartbeats from a hung disk.
func (c *controller) isNodeWorking(node cluster.Node) bool {
	return node.DownSince == 0 && (node.IsLeaving() || !c.isStalledVoter(node.Name))
}

// checkRemainingMachines refuses to take away a node without which the cluster could not work.
func (c *controller) checkRemainingMachines(leaving cluster.Node) *controlclient.Error {
	machines, availableCount, remainingCount := map[string]bool{}, 0, 0
	for _, node := range c.getLayout().ListNodes(leaving.Role) {
		// A quorum recovery has removed the lost control nodes from Raft.
		_, isMember := c.listMembers()[node.Name]
		isFormerMember := node.Role == cluster.RoleControl && node.DownSince != 0 && !isMember
		if node.Name != leaving.Name && !isLeaving(node) && !isFormerMember {
			machines[node.Machine] = true
			remainingCount++
			if c.isNodeWorking(node) {
				availableCount++
			}
		}
	}
	switch {
	case leaving.Role == cluster.RoleRecord && len(machines) < placement.CopyCount:
		return controlclient.ErrConflict.WithMessage("without node %q fewer than %d record machines remain: add one first",
			leaving.Name, placement.CopyCount)
	case leaving.Role == cluster.RoleControl && availableCount <= remainingCount/2:
		return controlclient.ErrConflict.WithMessage(
			"without node %q the control nodes have no quorum: add or start one first", leaving.Name)
	}
	return nil
}
