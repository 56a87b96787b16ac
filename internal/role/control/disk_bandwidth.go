package control

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

const (
	// diskMeasurementRequestPeriod is how long heartbeat replies carry a request. It covers a lost reply.
	diskMeasurementRequestPeriod = 5 * time.Second
	// minDiskMeasurementInterval bounds the writes that repeated refusals cause.
	minDiskMeasurementInterval = time.Hour
)

// isStorageSaturated reports whether at least half of the available record nodes have a saturated disk.
// A write cache or a shared device makes the bandwidth that nodes declare too high (journal/disk-saturation.md).
func (e *spaceEstimator) isStorageSaturated() bool {
	var availableCount, saturatedCount int
	for _, node := range e.store.getLayout().ListNodes(cluster.RoleRecord) {
		if !node.IsAvailable() {
			continue
		}
		availableCount++
		if report := e.monitor.getHealth(node.Name).report.Record; report != nil && report.IsSaturated {
			saturatedCount++
		}
	}
	return saturatedCount > 0 && 2*saturatedCount >= availableCount
}

// canDiskMeasurementAdmit reports whether faster disks would suffice for a refused change of the demand,
// and a record node would measure its disks.
func (e *spaceEstimator) canDiskMeasurementAdmit(current, proposed placement.Demand) bool {
	otherLimits := slices.DeleteFunc(slices.Clone(e.getLimits()), func(limit placement.Limit) bool {
		return limit.Name == placement.DiskBandwidth
	})
	_, isExhausted := otherLimits.FindExhausted(current, proposed)
	return !isExhausted && slices.ContainsFunc(e.store.getLayout().ListNodes(cluster.RoleRecord), func(node cluster.Node) bool {
		report := e.monitor.getHealth(node.Name).report.Record
		return node.IsAvailable() && report != nil && report.MeasuresBandwidth
	})
}

// requestDiskMeasurement asks all record nodes at once, so that those on one device each measure their
// share of it. It returns the time until the results are due, which is not positive after a recent one.
func (m *monitor) requestDiskMeasurement() (timeLeft time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.diskMeasurementStart) >= minDiskMeasurementInterval {
		m.diskMeasurementStart = time.Now()
	}
	return time.Until(m.diskMeasurementStart.Add(diskMeasurementRequestPeriod + controlclient.DiskMeasurementDuration))
}
