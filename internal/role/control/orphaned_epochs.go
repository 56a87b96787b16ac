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
	for id := range e.store.ownerSealedCameras {
		stored := e.store.cameras[id]
		for index := range stored.Epochs {
			orphan := &stored.Epochs[index]
			if !isSealedOnlyByOwner(stored, orphan) || canSeal(e.store.nodes[orphan.Owner]) {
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

func isSealedOnlyByOwner(camera *cluster.Camera, epoch *cluster.Epoch) bool {
	return (epoch.Import || camera.RemovedAt != 0) && !epoch.IsFinal()
}
