package control

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// reassignOrphanedEpochs gives a running capture node the epochs that only their Owner seals, if that node is down or
// removed. The nodeset of such an epoch is fixed until its seal is final, which blocks repair and decommissions.
func (e *epochService) reassignOrphanedEpochs() {
	canSeal := func(node cluster.Node) bool {
		return node.Role == cluster.RoleCapture && node.DownSince == 0 && node.State != cluster.NodeRemoved
	}
	sealers := slices.DeleteFunc(slices.Clone(e.store.getLayout().ListNodes(cluster.RoleCapture)),
		func(node cluster.Node) bool { return !canSeal(node) })
	if len(sealers) == 0 {
		return
	}
	assignedCount := 0
	for id, stored := range e.store.cameras {
		for index := range stored.Epochs {
			orphan := &stored.Epochs[index]
			if orphan.IsFinal() || !orphan.Import && stored.RemovedAt == 0 || canSeal(e.store.nodes[orphan.Owner]) {
				continue
			}
			if assignedCount == maxRenewals {
				e.store.hasPendingWork = true
				return
			}
			camera, epoch, _ := e.store.copyEpoch(id, orphan.Number) // Both exist.
			epoch.Owner, epoch.RequestID = sealers[assignedCount%len(sealers)].Name, 0
			e.store.storeCamera(camera)
			assignedCount++
		}
	}
}
