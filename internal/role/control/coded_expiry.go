package control

import (
	"cmp"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// A segment of a stripe protects the others, so they must expire together. While any epoch is coded, an expiry time is
// therefore the end of a window. It passes a stripe only once the video that outlives it, by a hold or a longer retention,
// has two whole copies. The holders of the rows report that.

// expiryWarningDelay is how long an expiry time may wait for copies before the status says so.
const expiryWarningDelay = time.Minute

// getExpiryStep returns the multiple of the window to which the expiry time of a retention is rounded down, or zero.
func (r *retentionPolicy) getExpiryStep(retention time.Duration) time.Duration {
	if !r.store.load.HasCodedEpochs() || cluster.ComputeParityWindow(retention) == 0 {
		return 0
	}
	return cluster.FloorToPowerOfTwoSeconds(placement.ComputeExpiryInterval(retention))
}

func floorTime(instant clock.Time, step time.Duration) clock.Time {
	return instant - instant%clock.Time(max(step, 1))
}

// restrictExpiries lowers the expiry times of next to what parity allows, and reports whether to commit them. isDue means
// that the interval between two commits has passed.
func (r *retentionPolicy) restrictExpiries(next *cluster.Settings, isDue bool) (shouldCommit bool) {
	if !r.alignExpiries(next, nil) && !isDue && r.pendingChangeCount == 0 {
		return false
	}
	unlimited := *next
	hasAdvanced := r.alignExpiries(next, r.findExpiryLimits(next))
	if r.limitedSince = cmp.Or(r.limitedSince, r.clock.Now()); *next == unlimited && r.pendingChangeCount == 0 {
		r.limitedSince = 0
	}
	return hasAdvanced || isDue
}

// alignExpiries lowers the expiry times of next to the ends of windows, but not below the committed ones. It reports whether
// one of those has reached another window.
func (r *retentionPolicy) alignExpiries(next *cluster.Settings, limits map[time.Duration]clock.Time) (hasAdvanced bool) {
	align := func(ownRetention time.Duration, expiryTime *clock.Time) {
		committed, step := r.store.header.Settings.GetOwnExpiryTime(ownRetention), r.getExpiryStep(cmp.Or(ownRetention, next.Retention))
		if limit, isLimited := limits[ownRetention]; isLimited {
			*expiryTime = min(*expiryTime, limit)
		}
		*expiryTime = max(floorTime(*expiryTime, step), committed)
		hasAdvanced = hasAdvanced || step != 0 && *expiryTime > committed
	}
	align(0, &next.ExpiryTime)
	for index := range next.OwnExpiries {
		if own := &next.OwnExpiries[index]; own.Retention != 0 {
			align(own.Retention, &own.Time)
		}
	}
	return hasAdvanced
}

// findExpiryLimits returns, by cluster.CameraSpec.Retention, the latest expiry time that breaks no stripe on which video
// depends. next has the times that are due. It also ends the pending changes of retention that need no more copies.
func (r *retentionPolicy) findExpiryLimits(next *cluster.Settings) map[time.Duration]clock.Time {
	limits := map[time.Duration]clock.Time{}
	addLimit := func(ownRetention time.Duration, limit clock.Time) {
		if previous, found := limits[ownRetention]; !found || limit < previous {
			limits[ownRetention] = limit
		}
	}
	reports, isLimited := r.space.listRecordReports(), map[string]bool{}
	for _, report := range reports {
		for id, limit := range cmp.Or(report.Repair.Parity, &cluster.ParityReport{}).ExpiryLimits {
			if camera := r.store.cameras[id]; camera != nil && !camera.RetentionChange.IsPending {
				addLimit(camera.Spec.Retention, limit)
			}
			isLimited[id] = true
		}
	}
	r.pendingChangeCount = 0
	for _, camera := range r.store.cameras {
		if !camera.RetentionChange.IsPending && len(camera.Holds) == 0 {
			continue
		}
		// The stripes of a camera that has changed its retention expire with any of the others.
		revision, start := int64(0), clock.MaxTime
		if camera.RetentionChange.IsPending {
			revision, start = camera.RetentionChange.Revision, 0
		}
		for _, hold := range camera.Holds {
			revision, start = max(revision, hold.Revision), min(start, hold.Interval.Start.Add(-cluster.MaxKeyframeDistance))
		}
		switch {
		case !r.haveMembersAssessed(camera, revision, reports):
			addLimit(0, start)
			for _, own := range next.OwnExpiries {
				addLimit(own.Retention, start)
			}
		case camera.RetentionChange.IsPending && !isLimited[camera.ID] && len(r.store.changedKeys) < maxBatchSize:
			changed := *camera
			changed.RetentionChange.IsPending = false
			r.store.storeCamera(changed)
			continue
		}
		if camera.RetentionChange.IsPending {
			r.pendingChangeCount++
		}
	}
	return limits
}

// haveMembersAssessed reports whether each member of the camera's coded epochs has assessed its stripes under revision. One
// that is down counts until the others replace its copies.
func (r *retentionPolicy) haveMembersAssessed(camera *cluster.Camera, revision int64, reports map[string]*cluster.RecordReport) bool {
	for index := range camera.Epochs {
		epoch := &camera.Epochs[index]
		for position := 0; epoch.Parity != nil && position < len(epoch.Nodeset); position++ {
			name := epoch.Nodeset[position]
			if node := r.store.nodes[name]; node.IsDeclaredDead() || node.DownSince != 0 && r.clock.Now().Sub(node.DownSince) >= memberDownTimeout {
				continue
			}
			if report := reports[name]; report == nil || report.Repair.Parity == nil || report.Repair.Parity.Revision < revision {
				return false
			}
		}
	}
	return true
}

func (r *retentionPolicy) addExpiryLimitWarning(status *statusBuilder) {
	if r.limitedSince != 0 && r.clock.Now().Sub(r.limitedSince) >= expiryWarningDelay {
		status.addWarning("expiry_delayed", "", "video has been kept beyond its retention since %s, because held video or video "+
			"with another retention depends on it through parity and has yet to get two copies: restart or decommission the record "+
			"nodes that are down, or add disks", r.limitedSince.Std().Format(time.RFC3339))
	}
}
