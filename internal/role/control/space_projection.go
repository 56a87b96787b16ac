package control

import (
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// imbalanceShare of the disk space is reserved beyond the projection, because nodes do not fill evenly. With repair's own
// reserve it stays within admission's margin, so the loss of one machine is still repaired completely.
const imbalanceShare = 0.03

// rateSampleCount bounds deletionState.receivedRates. One sample covers only a second, and repair cannot return the
// space that it takes during a dip.
const rateSampleCount = int(time.Minute / maintenanceInterval)

// spaceProjection says how the stored video will expire. Admission reserves declared bitrates, but the disks also hold
// third copies and what cameras have sent above those rates.
type spaceProjection struct {
	retention time.Duration
	// remainingBytes is what is unexpired now, and after each equal step of the retention.
	remainingBytes [expiryStepCount + 1]float64
}

// diskSpaceState is the leader's latest estimate of the future use of disk space. It is zero without a retention.
type diskSpaceState struct {
	projection spaceProjection
	// reservedBytes has the part of each record node's available space that admitted recording will need.
	reservedBytes map[string]int64
}

func (c *controller) projectSpace(usage []cluster.UsageBucket, retention time.Duration) spaceProjection {
	projection, expiryTime := spaceProjection{retention: retention}, c.clock.Now().Add(-retention)
	for _, bucket := range usage {
		if lifetime := bucket.End.Sub(expiryTime); lifetime > 0 {
			lastStep := int(min(lifetime.Seconds()/retention.Seconds()*expiryStepCount, expiryStepCount-1))
			projection.remainingBytes[lastStep] += float64(bucket.Bytes)
		}
	}
	for step := expiryStepCount; step > 0; step-- {
		projection.remainingBytes[step-1] += projection.remainingBytes[step]
	}
	return projection
}

// computePeakBytes returns the most unexpired video at any time, if the cameras of demand send their declared rates.
func (p *spaceProjection) computePeakBytes(demand placement.Demand) (peakBytes float64) {
	stepBytes := placement.CopyCount * float64(demand.MainBytesPerSecond) * p.retention.Seconds() / expiryStepCount
	for step, remainingBytes := range p.remainingBytes {
		peakBytes = max(peakBytes, remainingBytes+float64(step)*stepBytes)
	}
	return peakBytes
}

// computePeakShare returns computePeakBytes as a share of all current disks.
func (c *controller) computePeakShare(demand placement.Demand) float64 {
	return c.deletion.diskSpace.projection.computePeakBytes(demand) / float64(max(c.sumDiskBytes(), 1))
}

// sumDiskBytes returns the capacity of the record nodes that are not leaving.
func (c *controller) sumDiskBytes() (capacityBytes int64) {
	for _, node := range c.getLayout().ListNodes(cluster.RoleRecord) {
		if !node.IsLeaving() {
			capacityBytes += node.Capacity.DiskBytes
		}
	}
	return capacityBytes
}

// updateDiskSpace decides how much space is spare for video above the rate contracts, and for repair.
func (c *controller) updateDiskSpace() {
	state, retention := &c.deletion.diskSpace, c.header.Settings.Retention
	if *state = (diskSpaceState{}); retention == 0 {
		c.monitor.isDiskSpaceShort.Store(false)
		return
	}
	usage, limit := c.listStayingUsage(), findDiskSpaceLimit(c.getLayout().limits)
	state.projection = c.projectSpace(usage, retention)
	c.monitor.isDiskSpaceShort.Store(!limit.Unlimited &&
		state.projection.computePeakBytes(c.load.Total)+c.deletion.heldBytes > limit.Amount)
	reservedShare := c.computeReservedShare(usage, retention)
	state.reservedBytes = map[string]int64{}
	for name, report := range c.listRecordReports() {
		state.reservedBytes[name] = int64(reservedShare * float64(report.AvailableBytes))
	}
}

// estimateShortage returns by how much the stored video and the admitted cameras would exceed the disks under retention.
func (c *controller) estimateShortage(retention time.Duration) float64 {
	capacityBytes := c.sumDiskBytes()
	if retention == 0 || capacityBytes == 0 {
		return 0
	}
	return c.estimatePeakBytes(retention) - float64(capacityBytes)
}

// estimatePeakBytes returns the most held and unexpired video under retention, including that of the nodes which are
// being decommissioned. It is zero without a retention.
func (c *controller) estimatePeakBytes(retention time.Duration) float64 {
	if retention == 0 {
		return 0
	}
	projection := c.projectSpace(c.listUsage(c.listRecordReports(), c.getDeletionTime()), retention)
	return projection.computePeakBytes(c.load.Total) + c.deletion.heldBytes
}

// checkRemainingDiskSpace refuses to take away a running record node without which the stored video would be evicted.
// That can exceed the reservations, as after the removal of cameras.
func (c *controller) checkRemainingDiskSpace(leaving cluster.Node, isForced bool) *controlclient.Error {
	if isForced || leaving.Role != cluster.RoleRecord || leaving.DownSince != 0 || leaving.IsLeaving() {
		return nil
	}
	nodes, retention := maps.Clone(c.nodes), c.header.Settings.Retention
	delete(nodes, leaving.Name)
	limit, peakBytes := findDiskSpaceLimit(placement.NewTopology(nodes).ComputeLimits(retention)), c.estimatePeakBytes(retention)
	if limit.Unlimited || peakBytes <= limit.TotalAmount {
		return nil
	}
	return controlclient.ErrConflict.WithMessage("without node %q, %s is exhausted: the stored video and the cameras need %s "+
		"and the other nodes have %s; wait for video to expire, add record machines, or decommission it with --force",
		leaving.Name, limit.Name, humanize.Bytes(uint64(peakBytes)), humanize.Bytes(uint64(limit.TotalAmount)))
}

// measureDemand returns the admitted demand with the highest recent sample of the received rate, if that is lower. Each
// call adds a sample, in which a capture node that is down counts with its last report.
func (c *controller) measureDemand() placement.Demand {
	demand, receivedBytesPerSecond := c.load.Total, 0.0
	for _, node := range c.getLayout().ListNodes(cluster.RoleCapture) {
		if report := c.monitor.getHealth(node.Name).report.Capture; report != nil {
			receivedBytesPerSecond += report.IngestBytesPerSecond
		} else if c.load.GetOwnedCount(node.Name) > 0 {
			return demand
		}
	}
	rates := &c.deletion.receivedRates
	*rates = append((*rates)[max(len(*rates)+1-rateSampleCount, 0):], int64(receivedBytesPerSecond))
	demand.MainBytesPerSecond = min(demand.MainBytesPerSecond, slices.Max(*rates))
	return demand
}

// computeReservedShare returns the share of the available space by which the unexpired video will grow.
func (c *controller) computeReservedShare(usage []cluster.UsageBucket, retention time.Duration) float64 {
	// A cluster that is overcommitted without a failure evicts whatever repair does, so it keeps a shorter retention.
	limit := findDiskSpaceLimit(c.computePermanentLimits())
	if limit.GetUsage(c.load.Total) > limit.Amount {
		retention = time.Duration(float64(retention) * limit.Amount / limit.GetUsage(c.load.Total))
	}
	projection := c.projectSpace(usage, retention)
	// Holds may exceed the limit by holdAllowance, which must not take the space of the machine in reserve.
	heldBytes := min(c.deletion.heldBytes, max(limit.Amount-limit.GetUsage(c.load.Total), 0))
	growthBytes, availableBytes := projection.computePeakBytes(c.measureDemand()), 1.0
	for _, bucket := range usage {
		growthBytes -= float64(bucket.Bytes)
	}
	reports := c.listRecordReports()
	for _, node := range c.getLayout().ListNodes(cluster.RoleRecord) {
		if report := reports[node.Name]; report != nil && !node.IsLeaving() {
			growthBytes += imbalanceShare * float64(node.Capacity.DiskBytes)
			heldBytes -= float64(report.HeldBytes)
			availableBytes += float64(report.AvailableBytes)
		} else if node.State == cluster.NodeDraining || node.IsAvailable() { // It is about to return or to report.
			growthBytes -= float64(node.Capacity.DiskBytes)
		}
	}
	growthBytes += max(heldBytes, 0) // Held video above its estimate does not reduce what recording needs.
	return min(max(growthBytes/availableBytes, 0), 1)
}
