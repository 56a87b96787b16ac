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
func (x auditedExpiry) getRevivedBounds() clock.Interval {
	if x.retentionRevision == 0 || x.expiryTime >= x.budgetExpiryTime {
		return clock.Interval{}
	}
	return clock.Interval{Start: x.expiryTime, End: x.budgetExpiryTime}
}

// listRevivedIntervals returns the noted intervals that have not expired completely.
func (x auditedExpiry) listRevivedIntervals(camera *cluster.Camera) []clock.Interval {
	if camera.Revived.RetentionRevision != x.retentionRevision {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(camera.Revived.Intervals), func(interval clock.Interval) bool {
		return interval.End <= x.expiryTime
	})
}

// extendRevivedVideo returns Camera.Revived with the video that the members store now.
func (x auditedExpiry) extendRevivedVideo(camera *cluster.Camera,
	inventories map[uint32]*epochInventory) cluster.RevivedVideo {
	intervals := x.listRevivedIntervals(camera)
	for _, inventory := range inventories {
		intervals = append(intervals, inventory.revived...)
	}
	if intervals = clock.MergeIntervals(intervals); len(intervals) == 0 {
		return cluster.RevivedVideo{}
	}
	slices.SortStableFunc(intervals, func(a, b clock.Interval) int { return cmp.Compare(b.End-b.Start, a.End-a.Start) })
	return cluster.RevivedVideo{
		RetentionRevision: x.retentionRevision,
		Intervals:         clock.MergeIntervals(intervals[:min(len(intervals), maxRevivedIntervals)]),
	}
}
