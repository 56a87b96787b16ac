package control

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// A change of the retention from 0 revives the stored video that the byte budget had expired. No watermark tells it from
// the video that was deleted by then, so the audit notes it with the camera, as it does the stored part of a hold.

// maxRevivedIntervals bounds RevivedVideo.Intervals. Beyond it, the shortest are omitted.
const maxRevivedIntervals = 256

// getRevivedBounds returns the interval that revived, unexpired video can lie in, or zero.
func (a *inventoryAudit) getRevivedBounds() clock.Interval {
	if a.retentionRevision == 0 || a.expiryTime >= a.budgetExpiryTime {
		return clock.Interval{}
	}
	return clock.Interval{Start: a.expiryTime, End: a.budgetExpiryTime}
}

// listRevivedIntervals returns the noted intervals that have not expired completely.
func (a *inventoryAudit) listRevivedIntervals(camera *cluster.Camera) []clock.Interval {
	if camera.Revived.RetentionRevision != a.retentionRevision {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(camera.Revived.Intervals), func(interval clock.Interval) bool {
		return interval.End <= a.expiryTime
	})
}

// extendRevivedVideo returns Camera.Revived with the video that the members store now.
func (a *inventoryAudit) extendRevivedVideo(camera *cluster.Camera,
	inventories map[uint32]*epochInventory) cluster.RevivedVideo {
	intervals := a.listRevivedIntervals(camera)
	for _, inventory := range inventories {
		intervals = append(intervals, inventory.revived...)
	}
	if intervals = clock.MergeIntervals(intervals); len(intervals) == 0 {
		return cluster.RevivedVideo{}
	}
	slices.SortStableFunc(intervals, func(a, b clock.Interval) int { return cmp.Compare(b.End-b.Start, a.End-a.Start) })
	return cluster.RevivedVideo{
		RetentionRevision: a.retentionRevision,
		Intervals:         clock.MergeIntervals(intervals[:min(len(intervals), maxRevivedIntervals)]),
	}
}
