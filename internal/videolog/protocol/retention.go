package protocol

import (
	"cmp"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// Retention tells a reader what the members that have not answered may still store. Another member's deletion does not:
// holds survive it, and an eviction affects only that member.
type Retention struct {
	Camera   *cluster.Camera
	Settings cluster.Settings
}

// getCommittedDeletion stands in for the deletion of a silent member whose partners got only held video from repair, and
// so have deleted nothing.
func (r Retention) getCommittedDeletion(silentCount int) LastDeletion {
	if silentCount == 0 || cluster.GetRedundancy().CanLoseVideo(silentCount) || r.Camera == nil {
		return LastDeletion{}
	}
	return LastDeletion{Run: segment.Run{End: r.Settings.ExpiryTime}, Cause: cluster.CauseExpired}
}

// ListRetained returns, ordered and disjoint, the times for which silentCount members may have video that is held or
// unexpired. deletion is the latest of the other members.
func (r Retention) ListRetained(silentCount int, deletion LastDeletion) []clock.Interval {
	if silentCount == 0 || r.Camera == nil {
		return nil
	}
	unexpired := clock.Interval{Start: r.Settings.ExpiryTime, End: clock.MaxTime}
	if deletion.Cause == cluster.CauseExpired && deletion.Run.End > r.Settings.GetLatestExpiryTime() {
		unexpired.Start = deletion.Run.End // The member's view is newer.
	}
	if cluster.GetRedundancy().CanLoseVideo(silentCount) {
		return clock.MergeIntervals(append(r.Camera.ListHeldIntervals(cluster.MaxKeyframeDistance), unexpired))
	}
	// A member that has answered has a copy of each held segment, including the keyframe, unless that copy was lost. That
	// matters only where control has seen video: the rest of a hold can be a gap, which missing sequences seem to span.
	retained := []clock.Interval{unexpired}
	for _, hold := range r.Camera.Holds {
		if !hold.IsEmpty {
			retained = append(retained, cmp.Or(hold.Stored, hold.Interval))
		}
	}
	return clock.MergeIntervals(retained)
}
