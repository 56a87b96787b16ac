package control

import (
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/cluster"
)

// settleProvisionalLosses decides the provisional losses whose members have all answered or are declared dead. It keeps
// what is still missing, and drops what has expired meanwhile, unless every silent member was given up.
func (a *inventoryAudit) settleProvisionalLosses(camera *cluster.Camera, losses []cluster.Loss,
	inventories map[uint32]*epochInventory) (settled []cluster.Loss) {
	for _, loss := range losses {
		if loss.SilentMembers == "" || slices.ContainsFunc(camera.Epochs, func(epoch cluster.Epoch) bool {
			interval, closedAt := getEpochInterval(camera, &epoch, 0)
			return !inventories[epoch.Number].isComplete && (closedAt == 0 || interval.Overlaps(loss.Interval))
		}) {
			settled = append(settled, loss)
			continue
		}
		// A member may have returned with the video under a state that was lost.
		isGivenUp := loss.Interval.Start >= a.getExpiry(camera).lostExpiryTime &&
			!slices.ContainsFunc(strings.Fields(loss.SilentMembers), func(name string) bool {
				member := a.nodes[name]
				return !member.IsDeclaredDead() || member.DownSince == 0 || member.DownSince > loss.DetectedAt
			})
		if loss.SilentMembers = ""; isGivenUp {
			settled = append(settled, loss)
		} else {
			settled = append(settled, intersectLosses([]cluster.Loss{loss}, a.findLosses(camera, inventories))...)
		}
	}
	return settled
}
