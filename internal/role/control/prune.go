package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// minEpochLifetime keeps a sealed epoch, or a removed camera, until a paused writer has seen it.
const minEpochLifetime = time.Hour

// pruneEpochs removes from a copy of a camera the epochs that have expired, are not held, and of which every member
// is removed or has reported nothing. It reports whether there were any.
func (a *inventoryAudit) pruneEpochs(camera *cluster.Camera, inventories map[uint32]*epochInventory) bool {
	latest, _ := camera.GetLatestEpoch()
	expiryTime := a.getExpiry(camera).expiryTime
	var remaining []cluster.Epoch
	var previousEnd clock.Time // bounds the start of an epoch whose seal does not have it
	for _, epoch := range camera.Epochs {
		interval, closedAt := getEpochInterval(camera, &epoch, previousEnd)
		if !epoch.Import && epoch.Seal != nil {
			previousEnd = max(previousEnd, epoch.Seal.End)
		}
		inventory := inventories[epoch.Number]
		// A remote spool is an import that is sealed as empty. Its writer finds the members through the epoch.
		isEmpty := interval.End == 0 && (!epoch.Import || epoch.Seal == nil)
		isPrunable := closedAt != 0 && a.startTime.Sub(closedAt) > minEpochLifetime &&
			(epoch.Number != latest.Number || camera.RemovedAt != 0) &&
			(isEmpty || interval.End <= expiryTime && inventory.isComplete && !inventory.hasSegments) &&
			!camera.IsHeld(interval)
		if isPrunable {
			camera.RecordPruning(interval)
		} else {
			remaining = append(remaining, epoch)
		}
	}
	isChanged := len(remaining) < len(camera.Epochs)
	camera.Epochs = remaining
	return isChanged
}

// deleteRemovedCameras forgets the removed cameras that have no video, hold or unacknowledged loss.
func (l *lossAuditor) deleteRemovedCameras() {
	for id, camera := range l.store.cameras {
		if camera.RemovedAt != 0 && l.clock.Now().Sub(camera.RemovedAt) > minEpochLifetime &&
			len(camera.Epochs)+len(camera.Holds) == 0 && !slices.ContainsFunc(camera.Losses, isUnacknowledged) &&
			len(l.store.changedKeys) < maxBatchSize {
			l.access.storeCameraTombstone(camera)
			l.store.deleteCamera(id)
			l.store.header.LastDeletedEpoch = max(l.store.header.LastDeletedEpoch, camera.LastEpoch)
		}
	}
}

// getEpochInterval returns an interval that contains an epoch's readable video, and the time at which
// the epoch stopped changing, which is zero if it still can.
func getEpochInterval(camera *cluster.Camera, epoch *cluster.Epoch, previousEnd clock.Time) (clock.Interval,
	clock.Time) {
	const importTimeout = 24 * time.Hour
	if epoch.Import {
		previousEnd = 0
	}
	switch {
	case epoch.IsFinal() && epoch.Seal.LastSequence == 0:
		return clock.Interval{}, epoch.Seal.SealedAt
	case epoch.IsFinal():
		return clock.Interval{Start: cmp.Or(epoch.Seal.Start, previousEnd), End: epoch.Seal.End}, epoch.Seal.SealedAt
	case epoch.Import: // Readers ignore it, and its writer starts a new one after a restart.
		return clock.Interval{}, epoch.OpenedAt.Add(importTimeout)
	default: // The epoch of a removed camera stays open while no capture node can seal it.
		return clock.Interval{Start: previousEnd, End: camera.RemovedAt}, camera.RemovedAt
	}
}
