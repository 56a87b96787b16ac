package control

import (
	"maps"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// spaceProjection says how the stored video will expire. Admission reserves declared bitrates, but the disks also hold
// third copies and what cameras have sent above those rates.
type spaceProjection struct {
	storedDuration, segmentDuration time.Duration
	// remainingBytes is what is stored now, and after each equal step of storedDuration.
	remainingBytes [expiryStepCount + 1]float64
}

// diskSpaceState is the leader's latest estimate of the future use of disk space. It is zero without a retention.
type diskSpaceState struct {
	projection spaceProjection
	// reservedBytes has the part of each record node's availableBytes that admitted recording will need.
	reservedBytes, availableBytes map[string]int64
}

func (c *controller) projectSpace(usage []cluster.UsageBucket, retention time.Duration) spaceProjection {
	storedDuration := placement.ComputeStoredDuration(retention)
	projection := spaceProjection{storedDuration: storedDuration, segmentDuration: c.getLayout().GetSegmentDuration()}
	expiryTime := c.clock.Now().Add(-storedDuration)
	for _, bucket := range usage {
		if lifetime := bucket.End.Sub(expiryTime); lifetime > 0 {
			lastStep := int(min(lifetime.Seconds()/storedDuration.Seconds()*expiryStepCount, expiryStepCount-1))
			projection.remainingBytes[lastStep] += float64(bucket.Bytes)
		}
	}
	for step := expiryStepCount; step > 0; step-- {
		projection.remainingBytes[step-1] += projection.remainingBytes[step]
	}
	return projection
}

// computePeakBytes returns the most unexpired video at any time, if the cameras of demand send their declared rates.
func (p *spaceProjection) computePeakBytes(demand placement.Demand) float64 {
	if p.storedDuration == 0 {
		return 0
	}
	return p.computePeakBytesAtRate(placement.CopyCount * demand.GetStoredBytesPerSecond(p.segmentDuration))
}

func (p *spaceProjection) computePeakBytesAtRate(bytesPerSecond float64) (peakBytes float64) {
	stepBytes := bytesPerSecond * p.storedDuration.Seconds() / expiryStepCount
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
		c.monitor.willDisksFill.Store(false)
		return
	}
	usage, limit := c.listStayingUsage(), findDiskSpaceLimit(c.getLayout().limits)
	state.projection = c.projectSpace(usage, retention)
	peakBytes := state.projection.computePeakBytes(c.load.Total) + c.deletion.heldBytes
	c.monitor.isDiskSpaceShort.Store(!limit.Unlimited && peakBytes > limit.Amount)
	c.monitor.willDisksFill.Store(!limit.Unlimited && peakBytes > limit.TotalAmount)
	state.reservedBytes, state.availableBytes = c.computeReservedBytes(retention), map[string]int64{}
	for name, report := range c.listRecordReports() {
		state.availableBytes[name] = report.AvailableBytes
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
