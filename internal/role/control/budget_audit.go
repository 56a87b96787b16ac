package control

import (
	"cmp"
	"math"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// A camera's video is spread over the record nodes of its epochs, so only a full audit can tell a busy period from a camera
// that is over budget.

// areBudgetsDue reports whether the cluster is short of space and has had no full audit for a step of its shortest retention.
func (l *lossAuditor) areBudgetsDue() bool {
	if !l.monitor.isDiskSpaceShort.Load() {
		return false
	}
	shortest := cmp.Or(l.store.header.Settings.Retention, math.MaxInt64)
	if own := l.store.load.ListOwnRetentions(); len(own) > 0 {
		shortest = min(shortest, own[0])
	}
	return time.Since(l.auditSchedule.nextFullAudit.Add(-fullAuditInterval)) >= placement.ComputeExpiryInterval(shortest)
}

// isOverBudget returns cluster.Camera.IsOverBudget. Evictions return a camera's stored video to its budget, so the verdict
// stands while the mean rate of that video is above the declared one.
func (a *inventoryAudit) isOverBudget(camera *cluster.Camera, inventories map[uint32]*epochInventory) bool {
	retention := a.getExpiry(camera).budgetRetention
	if retention == 0 || camera.Spec.BitrateMbps == 0 {
		return false
	}
	window := clock.Interval{Start: a.startTime.Add(-retention), End: clock.MaxTime}
	var storedBytes, storedSeconds float64
	for _, epoch := range camera.Epochs {
		inventory := inventories[epoch.Number]
		for _, run := range inventory.runs {
			if part, found := intersectIntervals(run.Interval(), window); found && inventory.copyCount > 0 {
				seconds := part.End.Sub(part.Start).Seconds()
				storedSeconds += seconds
				storedBytes += float64(inventory.meanSegmentBytes) * float64(run.Last-run.First+1) * seconds / run.End.Sub(run.Start).Seconds()
			}
		}
	}
	allowedSeconds := (retention + cluster.ComputeBurstAllowance(retention)).Seconds()
	if camera.IsOverBudget {
		allowedSeconds = min(allowedSeconds, storedSeconds)
	}
	return storedBytes > allowedSeconds*cluster.AddRateTolerance(camera.GetHighestBitrate(window.Start)*1e6/8)
}
