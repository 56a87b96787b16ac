package control

import (
	"cmp"
	"log/slog"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
	"github.com/faircam/faircam/internal/role/control/planner"
)

// nodeService stores the nodes' registrations, failures and administrative states, and completes decommissions.
type nodeService struct {
	store       *stateStore
	monitor     *monitor
	clock       *clock.Clock
	logger      *slog.Logger
	listMembers func() map[string]bool
	planner     *planner.State
	recovery    *recoveryGuard
	space       *spaceEstimator
	eventGroup  *eventGroupService
}

// reconcileNodes stores the registrations and failures that the monitor has seen.
func (n *nodeService) reconcileNodes() {
	for name, health := range n.monitor.listHealth() {
		stored, exists := n.store.nodes[name]
		node := stored
		if registration := health.registration; registration != nil {
			node.Name, node.Role, node.Machine = name, registration.Role, registration.Machine
			node.Domain, node.FormatVersion = registration.Domain, registration.FormatVersion
			node.Address, node.Capacity, node.Settings = registration.Address, registration.Capacity, registration.Settings
			node.IsAbsentSinceRestore = false
		}
		if !exists {
			node.State, node.JoinedAt = cluster.NodeActive, max(n.clock.Now(), n.store.latestJoinTime+1)
		}
		if health.isSuspected && node.DownSince == 0 {
			node.DownSince = n.clock.Now()
			n.logger.Warn("node is down", "peer", name)
		} else if !health.isSuspected && health.registration != nil && (node.DownSince != 0 || !exists) {
			node.DownSince = 0
			n.logger.Info("node is up", "peer", name)
		}
		if node != stored && node.Name != "" {
			n.store.storeNode(node)
		}
	}
}

func (n *nodeService) setNodeState(request *controlclient.NodeStateRequest) *controlclient.Error {
	node, exists := n.store.nodes[request.Node]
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
		err = cmp.Or(n.checkRemainingMachines(node), n.checkRemainingWitness(node, request.IsForced),
			n.space.checkRemainingCapacity(node, request.IsForced), n.space.checkRemainingDiskSpace(node, request.IsForced))
	default:
		err = controlclient.ErrConflict.WithMessage("node %q is %s and cannot become %s", node.Name, node.State,
			request.State)
	}
	if err == nil {
		node.State, node.DeclaredDeadSince = request.State, 0
		node.StateRevision = n.store.markChanged(headerKey)
		if isDownWithData && node.IsLeaving() {
			node.DeclaredDeadSince = node.DownSince
		}
		n.store.storeNode(node)
		n.recovery.updateFormerRecordNode(node)
		n.monitor.expectNodes(n.store.nodes)
	}
	return err
}

// isNodeWorking is false for a node that is down, and for a control node that sends heartbeats from a hung disk.
func (n *nodeService) isNodeWorking(node cluster.Node) bool {
	return node.DownSince == 0 && (node.IsLeaving() || !n.monitor.isStalledVoter(node.Name))
}

// checkRemainingMachines refuses to take away a node without which the cluster could not work.
func (n *nodeService) checkRemainingMachines(leaving cluster.Node) *controlclient.Error {
	machines, availableCount, remainingCount := map[string]bool{}, 0, 0
	for _, node := range n.store.getLayout().ListNodes(leaving.Role) {
		// A quorum recovery has removed the lost control nodes from Raft.
		_, isMember := n.listMembers()[node.Name]
		isFormerMember := node.Role == cluster.RoleControl && node.DownSince != 0 && !isMember
		if node.Name != leaving.Name && !isLeaving(node) && !isFormerMember {
			machines[node.Machine] = true
			remainingCount++
			if n.isNodeWorking(node) {
				availableCount++
			}
		}
	}
	switch {
	case leaving.Role == cluster.RoleRecord && len(machines) < placement.GetMinMachineCount(leaving.Role):
		return controlclient.ErrConflict.WithMessage("without node %q fewer than %d record machines remain: add one first",
			leaving.Name, placement.GetMinMachineCount(leaving.Role))
	case leaving.Role == cluster.RoleControl && availableCount <= remainingCount/2:
		return controlclient.ErrConflict.WithMessage(
			"without node %q the control nodes have no quorum: add or start one first", leaving.Name)
	}
	return nil
}
