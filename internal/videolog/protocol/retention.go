package protocol

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// Retention tells a reader what the members that have not answered may still store. Another member's deletion does not:
// holds survive it, and an eviction affects only that member.
type Retention struct {
	Camera   *cluster.Camera
	Settings cluster.Settings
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
	// With fewer silent members, one that has answered has the keyframe if the hold needs it.
	var keyframeDistance time.Duration
	if silentCount >= CopyCount {
		keyframeDistance = cluster.MaxKeyframeDistance
	}
	return clock.MergeIntervals(append(r.Camera.ListHeldIntervals(keyframeDistance), unexpired))
}
