package control

import (
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// limitsKey is what the limits of admission depend on.
type limitsKey struct {
	layout    *layout
	retention time.Duration
}

// spaceEstimator computes the limits of admission, and projects the use of the record nodes' disks.
type spaceEstimator struct {
	store   *stateStore
	monitor *monitor
	clock   *clock.Clock

	diskSpace diskSpaceState
	// receivedRates has the latest samples of the capture nodes' total bytes per second, oldest first.
	receivedRates []int64
	limits        placement.Limits // for limitsKey
	limitsKey     limitsKey
	// usageBuffer is reused by computeReservedShare, whose garbage would otherwise be most of the leader's.
	usageBuffer []usageBucket
}

// listRecordReports returns the latest report of each record node that is up and not removed.
func (e *spaceEstimator) listRecordReports() map[string]*cluster.RecordReport {
	reports := map[string]*cluster.RecordReport{}
	for _, node := range e.store.getLayout().ListNodes(cluster.RoleRecord) {
		report := e.monitor.getHealth(node.Name).report.Record
		if report != nil && node.DownSince == 0 && node.State != cluster.NodeRemoved {
			reports[node.Name] = report
		}
	}
	return reports
}

// listStayingUsage returns the unexpired video of the record nodes that are up. It omits decommissioning
// nodes, whose video counts where it is copied to.
func (e *spaceEstimator) listStayingUsage() []usageBucket {
	return e.listUsage(e.listStayingReports(), e.store.header.Settings.ExpiryTime)
}

func (e *spaceEstimator) listStayingReports() map[string]*cluster.RecordReport {
	reports := e.listRecordReports()
	maps.DeleteFunc(reports, func(name string, _ *cluster.RecordReport) bool { return e.store.nodes[name].IsLeaving() })
	return reports
}

// usageBucket is video whose volumes end within duration before End.
type usageBucket struct {
	cluster.UsageBucket
	duration time.Duration
}

// getBucketDuration returns the time since the previous bucket of the same series. The first takes that of the second.
func getBucketDuration(usage []cluster.UsageBucket, index int) time.Duration {
	if index == 0 || usage[index-1].OwnRetention != usage[index].OwnRetention {
		if index++; index == len(usage) || usage[index-1].OwnRetention != usage[index].OwnRetention {
			return 0
		}
	}
	return max(usage[index].End.Sub(usage[index-1].End), 0)
}

// listUsage returns the video of reports that is unexpired, or has the cluster's retention and ends after start.
func (e *spaceEstimator) listUsage(reports map[string]*cluster.RecordReport, start clock.Time) []usageBucket {
	count := 0
	for _, report := range reports {
		count += len(report.Usage)
	}
	buckets := make([]usageBucket, 0, count)
	for _, report := range reports {
		buckets = e.appendUsage(buckets, report, start)
	}
	return buckets
}

func (e *spaceEstimator) appendUsage(buckets []usageBucket, report *cluster.RecordReport, start clock.Time) []usageBucket {
	settings := &e.store.header.Settings
	for index, bucket := range report.Usage {
		if own := bucket.OwnRetention; own == 0 && bucket.End > start || own != 0 && bucket.End > settings.GetOwnExpiryTime(own) {
			buckets = append(buckets, usageBucket{bucket, getBucketDuration(report.Usage, index)})
		}
	}
	return buckets
}

// getDeletionTime returns the time up to which record nodes delete unheld video without needing its space.
func (e *spaceEstimator) getDeletionTime() clock.Time {
	if e.store.header.Settings.Retention == 0 {
		return 0
	}
	return e.store.header.Settings.ExpiryTime
}

// estimateExpiringBytes returns the stored video, counting both copies, that the cluster's expiryTime would newly
// delete.
func (e *spaceEstimator) estimateExpiringBytes(expiryTime clock.Time) (total int64) {
	for _, bucket := range e.listUsage(e.listRecordReports(), e.getDeletionTime()) {
		if bucket.OwnRetention == 0 && bucket.End <= expiryTime {
			total += bucket.Bytes
		}
	}
	return total
}

func findDiskSpaceLimit(limits placement.Limits) *placement.Limit {
	return &limits[slices.IndexFunc(limits, func(limit placement.Limit) bool { return limit.Name == diskSpaceResource })]
}

// reserveHeldSpace adds the holds to the usage of disk space. The projection counts too, scaled so that it reaches the
// limit when all disks would fill: third copies may use the machine that is in reserve.
func (e *spaceEstimator) reserveHeldSpace(limits placement.Limits) placement.Limits {
	limit := findDiskSpaceLimit(limits)
	getCameraUsage := limit.GetUsage
	limit.GetUsage = func(demand placement.Demand) float64 {
		projectedBytes := limit.Amount * e.computePeakShare(demand)
		return max(getCameraUsage(demand), projectedBytes) + e.store.holdIndex.heldBytes
	}
	return limits
}

// getLimits returns the limits of admission, with the holds and the stored video in the usage of disk space.
func (e *spaceEstimator) getLimits() placement.Limits {
	if key := (limitsKey{e.store.getLayout(), e.store.header.Settings.Retention}); key != e.limitsKey {
		e.limits, e.limitsKey = e.reserveHeldSpace(key.layout.ComputeLimits(key.retention)), key
	}
	return e.limits
}
