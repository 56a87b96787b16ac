package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// imbalanceShare of the disk space is reserved beyond the projection, because nodes do not fill evenly. With repair's own
// reserve it stays within admission's margin.
const imbalanceShare = 0.03

// rateSampleCount bounds spaceEstimator.receivedRates. One sample covers only a second, and repair cannot return the
// space that it takes during a dip.
const rateSampleCount = int(time.Minute / maintenanceInterval)

// measureRates returns the admitted rates, scaled down to the highest recent sample of the received rate. Each call adds
// a sample, in which a capture node that is down counts with its last report.
func (e *spaceEstimator) measureRates() placement.StoredRates {
	demand, segmentDuration, receivedBytesPerSecond := e.store.load.Total, e.store.getLayout().GetSegmentDuration(), 0.0
	rates := demand.GetStoredRates(segmentDuration)
	for _, node := range e.store.getLayout().ListNodes(cluster.RoleCapture) {
		if report := e.monitor.getHealth(node.Name).report.Capture; report != nil {
			receivedBytesPerSecond += report.IngestBytesPerSecond
		} else if e.store.load.GetOwnedCount(node.Name) > 0 {
			return rates
		}
	}
	samples := &e.receivedRates
	*samples = append((*samples)[max(len(*samples)+1-rateSampleCount, 0):], int64(receivedBytesPerSecond))
	admittedRate := max(demand.GetStoredBytesPerSecond(segmentDuration), 1)
	demand.MainBytesPerSecond = min(demand.MainBytesPerSecond, slices.Max(*samples))
	for ownRetention := range rates {
		rates[ownRetention] *= demand.GetStoredBytesPerSecond(segmentDuration) / admittedRate
	}
	return rates
}

// spaceNeed is what one copy of the admitted video needs.
type spaceNeed struct {
	retention                 time.Duration // of the cluster
	rates                     placement.StoredRates
	retentionScale, heldBytes float64
}

// computeReservedBytes returns the part of each record node's available space that admitted recording will need. All
// nodes together take new video and its redundancy. It survives any failure domain, so the nodes outside one take a copy's worth.
// Each node takes its share by capacity, since a nodeset may have no other member in its domain.
func (e *spaceEstimator) computeReservedBytes(retention time.Duration) map[string]int64 {
	// A cluster that is overcommitted without a failure evicts whatever repair does, so it keeps a shorter retention.
	limit := findDiskSpaceLimit(e.store.computePermanentLimits())
	cameraBytes, retentionScale := limit.GetUsage(e.store.load.Total), 1.0
	if cameraBytes > limit.MachineAmount {
		retentionScale = limit.MachineAmount / cameraBytes
	}
	spaceFactor, layout := cluster.GetRedundancy().GetSpaceFactor(), e.store.getLayout()
	if copyBytes := e.store.load.Total.GetStoredRates(layout.GetSegmentDuration()).ComputeStoredBytes(retention); copyBytes > 0 {
		spaceFactor = layout.getRawRates(e.store.load.Total, retention).ComputeStoredBytes(retention) / copyBytes
	}
	need := spaceNeed{
		retention: retention, rates: e.measureRates(), retentionScale: retentionScale,
		// Holds may exceed the limit by holdAllowance, which must not take the space of the machine in reserve.
		heldBytes: min(e.store.holdIndex.heldBytes, max(limit.MachineAmount-cameraBytes, 0)) / spaceFactor,
	}
	nodes, reports := e.store.getLayout().ListNodes(cluster.RoleRecord), e.listRecordReports()
	reservedBytes := map[string]int64{}
	reserveSpace := func(nodes []cluster.Node, copyCount float64) {
		share := e.computeReservedShare(nodes, reports, need, copyCount)
		for _, node := range nodes {
			if report := reports[node.Name]; report != nil {
				reservedBytes[node.Name] = max(reservedBytes[node.Name], int64(share*float64(report.AvailableBytes)))
			}
		}
	}
	reserveSpace(nodes, spaceFactor)
	for _, domain := range e.listDomainsWithMostSpace(reports) {
		reserveSpace(slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Node) bool {
			return node.GetFailureDomain() == domain
		}), 1)
	}
	var writableBytes float64
	for _, node := range nodes {
		if node.CanTakeWork() {
			writableBytes += float64(node.Capacity.DiskBytes)
		}
	}
	for _, node := range nodes {
		if node.CanTakeWork() && node.Capacity.DiskBytes > 0 {
			reserveSpace([]cluster.Node{node}, min(spaceFactor*float64(node.Capacity.DiskBytes)/writableBytes, 1))
		}
	}
	return reservedBytes
}

// getReservedBytes returns the RepairTarget.ReservedBytes of a node. Space that has expired since the last projection is
// reserved too, because that projection already counts on it.
func (s *diskSpaceState) getReservedBytes(name string, availableBytes int64) int64 {
	if s.reservedBytes[name] == 0 {
		return 0
	}
	return s.reservedBytes[name] + max(availableBytes-s.availableBytes[name], 0)
}

// listDomainsWithMostSpace returns the WriteCopyCount failure domains with the most available space, which are those that
// can have more than one copy needs. It returns none if only one domain takes writes, because both copies go there.
func (e *spaceEstimator) listDomainsWithMostSpace(reports map[string]*cluster.RecordReport) []string {
	availableBytes := map[string]int64{}
	for name, report := range reports {
		if node := e.store.nodes[name]; node.CanTakeWork() {
			availableBytes[node.GetFailureDomain()] += report.AvailableBytes
		}
	}
	if len(availableBytes) < cluster.WriteCopyCount {
		return nil
	}
	return slices.SortedFunc(maps.Keys(availableBytes), func(a, b string) int {
		return cmp.Or(cmp.Compare(availableBytes[b], availableBytes[a]), cmp.Compare(a, b))
	})[:cluster.WriteCopyCount]
}

// computeReservedShare returns the share of the available space of nodes that copyCount copies of need will take.
func (e *spaceEstimator) computeReservedShare(nodes []cluster.Node, reports map[string]*cluster.RecordReport, need spaceNeed,
	copyCount float64) float64 {
	usage := e.usageBuffer[:0]
	growthBytes, availableBytes, heldBytes := 0.0, 1.0, copyCount*need.heldBytes
	for _, node := range nodes {
		if report := reports[node.Name]; report != nil && !node.IsLeaving() {
			var storedBytes int64
			earlierCount := len(usage)
			usage = e.appendUsage(usage, report, e.store.header.Settings.ExpiryTime)
			for _, bucket := range usage[earlierCount:] {
				storedBytes += bucket.Bytes
			}
			// The space beyond the node's capacity is available only until its next volumes are preallocated or partly expired.
			volumeBytes := max(report.AvailableBytes+storedBytes+report.HeldBytes-node.Capacity.DiskBytes, 0)
			growthBytes += imbalanceShare*float64(node.Capacity.DiskBytes) + float64(volumeBytes-storedBytes)
			heldBytes -= float64(report.HeldBytes)
			availableBytes += float64(report.AvailableBytes)
		} else if node.State == cluster.NodeDraining || node.IsAvailable() { // It is about to return or to report.
			growthBytes -= float64(node.Capacity.DiskBytes)
		}
	}
	e.usageBuffer = usage
	projection := e.projectSpace(usage, need.retention, need.retentionScale)
	growthBytes += projection.computePeakBytesAtRates(need.rates, copyCount)
	growthBytes += max(heldBytes, 0) // Held video above its estimate does not reduce what recording needs.
	return min(max(growthBytes/availableBytes, 0), 1)
}

// listRepairTargets returns the available record nodes that have reported their free space.
func (e *spaceEstimator) listRepairTargets() (targets []cluster.RepairTarget) {
	for _, node := range e.store.getLayout().ListNodes(cluster.RoleRecord) {
		if report := e.monitor.getHealth(node.Name).report.Record; node.IsAvailable() && report != nil {
			targets = append(targets, cluster.RepairTarget{
				Name: node.Name, Machine: node.Machine, Domain: node.GetFailureDomain(), Address: node.Address,
				AvailableBytes: report.AvailableBytes, CapacityBytes: report.CapacityBytes,
				ReservedBytes: e.diskSpace.getReservedBytes(node.Name, report.AvailableBytes),
			})
		}
	}
	return targets
}
