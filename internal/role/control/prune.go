package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// minEpochLifetime keeps a sealed epoch, or a removed camera, until a paused writer has seen it.
	minEpochLifetime = time.Hour
	// pruningInterval is long because each change makes every gateway persist its whole view.
	pruningInterval = 10 * time.Minute
	// maxPrunedCameras bounds the cameras that one transaction rewrites.
	maxPrunedCameras = 500
)

// pruneCameras deletes the epochs whose video has expired and is not held, and then removed cameras.
func (c *controller) pruneCameras() (isComplete bool) {
	now, horizons := c.clock.Now(), c.computeHorizons()
	prunedCount := 0
	for _, stored := range c.cameras {
		if prunedCount == maxPrunedCameras {
			return false
		}
		if camera, isChanged := pruneEpochs(stored, now, horizons); isChanged {
			c.storeCamera(camera)
			prunedCount++
		} else if stored.RemovedAt != 0 && now.Sub(stored.RemovedAt) > minEpochLifetime &&
			len(stored.Epochs)+len(stored.Holds) == 0 {
			c.deleteCamera(stored.ID)
			c.header.LastDeletedEpoch = max(c.header.LastDeletedEpoch, stored.LastEpoch)
			prunedCount++
		}
	}
	return true
}

// computeHorizons returns, for each record node, the time before which it keeps only held video.
func (c *controller) computeHorizons() map[string]clock.Time {
	horizons := map[string]clock.Time{}
	for name, node := range c.nodes {
		if node.Role != cluster.RoleRecord {
			continue
		}
		if retention := c.header.Settings.Retention; retention > 0 {
			horizons[name] = c.clock.Now().Add(-retention)
		}
		// The node's own report decides, so that one leader with a wrong --retention or clock cannot
		// discard the epochs of video that is still stored.
		if report := c.monitor.getHealth(name).report.Record; node.State == cluster.NodeRemoved {
			horizons[name] = cmp.Or(horizons[name], clock.MaxTime)
		} else if report != nil && report.OldestVideo != 0 && node.DownSince == 0 {
			horizons[name] = min(cmp.Or(horizons[name], clock.MaxTime), report.OldestVideo)
		}
	}
	return horizons
}

// pruneEpochs returns the camera without its expired epochs.
func pruneEpochs(stored *cluster.Camera, now clock.Time, horizons map[string]clock.Time) (camera cluster.Camera,
	isChanged bool) {
	latest, _ := stored.GetLatestEpoch()
	var previousEnd clock.Time // bounds the start of an epoch whose seal does not have it
	for index := range stored.Epochs {
		epoch := &stored.Epochs[index]
		interval, closedAt := getEpochInterval(stored, epoch, previousEnd)
		if !epoch.Import && epoch.Seal != nil {
			previousEnd = max(previousEnd, epoch.Seal.End)
		}
		isExpired := closedAt != 0 && now.Sub(closedAt) > minEpochLifetime &&
			(epoch.Number != latest.Number || stored.RemovedAt != 0) &&
			!slices.ContainsFunc(epoch.Nodeset, func(member string) bool { return horizons[member] < interval.End }) &&
			!slices.ContainsFunc(stored.Holds, func(hold cluster.Hold) bool { return hold.Interval.Overlaps(interval) })
		if isExpired && !isChanged {
			camera, isChanged = *stored, true
			camera.Epochs = slices.Clone(stored.Epochs[:index])
		}
		if isExpired {
			camera.ExpiredBefore = max(camera.ExpiredBefore, interval.End)
		} else if isChanged {
			camera.Epochs = append(camera.Epochs, *epoch)
		}
	}
	return camera, isChanged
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
	default: // Nobody seals the epoch of a removed camera whose writer has crashed.
		return clock.Interval{Start: previousEnd, End: camera.RemovedAt}, camera.RemovedAt
	}
}
