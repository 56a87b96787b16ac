package control

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// settleProvisionalLosses decides the provisional losses whose members have all answered or are declared dead. It keeps
// what is still missing, and drops what has expired meanwhile, unless the silent member was given up.
func (a *inventoryAudit) settleProvisionalLosses(camera *cluster.Camera, losses []cluster.Loss,
	inventories map[uint32]*epochInventory) (settled []cluster.Loss) {
	for _, loss := range losses {
		isDecidable, isGivenUp := loss.IsProvisional, false
		for index := 0; index < len(camera.Epochs) && isDecidable; index++ {
			epoch := &camera.Epochs[index]
			if interval, closedAt := getEpochInterval(camera, epoch, 0); closedAt == 0 || interval.Overlaps(loss.Interval) {
				isDecidable = inventories[epoch.Number].isComplete
				isGivenUp = isGivenUp || slices.ContainsFunc(epoch.Nodeset, func(name string) bool {
					return a.nodes[name].IsDeclaredDead() && getRevisionTime(a.nodes[name].Revision) > loss.DetectedAt
				})
			}
		}
		loss.IsProvisional = loss.IsProvisional && !isDecidable
		if isDecidable && !isGivenUp {
			settled = append(settled, intersectLosses([]cluster.Loss{loss}, a.findLosses(camera, inventories))...)
		} else {
			settled = append(settled, loss)
		}
	}
	return settled
}
