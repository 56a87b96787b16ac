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

func (e *spaceEstimator) projectSpace(usage []cluster.UsageBucket, retention time.Duration) spaceProjection {
	storedDuration := placement.ComputeStoredDuration(retention)
	projection := spaceProjection{storedDuration: storedDuration, segmentDuration: e.store.getLayout().GetSegmentDuration()}
	expiryTime := e.clock.Now().Add(-storedDuration)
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
func (e *spaceEstimator) computePeakShare(demand placement.Demand) float64 {
	return e.diskSpace.projection.computePeakBytes(demand) / float64(max(e.sumDiskBytes(), 1))
}

// sumDiskBytes returns the capacity of the record nodes that are not leaving.
func (e *spaceEstimator) sumDiskBytes() (capacityBytes int64) {
	for _, node := range e.store.getLayout().ListNodes(cluster.RoleRecord) {
		if !node.IsLeaving() {
			capacityBytes += node.Capacity.DiskBytes
		}
	}
	return capacityBytes
}

// updateDiskSpace decides how much space is spare for video above the rate contracts, and for repair.
func (e *spaceEstimator) updateDiskSpace() {
	state, retention := &e.diskSpace, e.store.header.Settings.Retention
	if *state = (diskSpaceState{}); retention == 0 {
		e.monitor.isDiskSpaceShort.Store(false)
		e.monitor.willDisksFill.Store(false)
		return
	}
	usage, limit := e.listStayingUsage(), findDiskSpaceLimit(e.getLimits())
	state.projection = e.projectSpace(usage, retention)
	peakBytes := state.projection.computePeakBytes(e.store.load.Total) + e.store.holdIndex.heldBytes
	e.monitor.isDiskSpaceShort.Store(!limit.Unlimited && peakBytes > limit.Amount)
	e.monitor.willDisksFill.Store(!limit.Unlimited && peakBytes > limit.TotalAmount)
	state.reservedBytes, state.availableBytes = e.computeReservedBytes(retention), map[string]int64{}
	for name, report := range e.listRecordReports() {
		state.availableBytes[name] = report.AvailableBytes
	}
}

// estimateShortage returns by how much the stored video and the admitted cameras would exceed the disks under retention.
func (e *spaceEstimator) estimateShortage(retention time.Duration) float64 {
	capacityBytes := e.sumDiskBytes()
	if retention == 0 || capacityBytes == 0 {
		return 0
	}
	return e.estimatePeakBytes(retention) - float64(capacityBytes)
}

// estimatePeakBytes returns the most held and unexpired video under retention, including that of the nodes which are
// being decommissioned. It is zero without a retention.
func (e *spaceEstimator) estimatePeakBytes(retention time.Duration) float64 {
	if retention == 0 {
		return 0
	}
	projection := e.projectSpace(e.listUsage(e.listRecordReports(), e.getDeletionTime()), retention)
	return projection.computePeakBytes(e.store.load.Total) + e.store.holdIndex.heldBytes
}

// checkRemainingDiskSpace refuses to take away a running record node without which the stored video would be evicted.
// That can exceed the reservations, as after the removal of cameras.
func (e *spaceEstimator) checkRemainingDiskSpace(leaving cluster.Node, isForced bool) *controlclient.Error {
	if isForced || leaving.Role != cluster.RoleRecord || leaving.DownSince != 0 || leaving.IsLeaving() {
		return nil
	}
	nodes, retention := maps.Clone(e.store.nodes), e.store.header.Settings.Retention
	delete(nodes, leaving.Name)
	limit, peakBytes := findDiskSpaceLimit(placement.NewTopology(nodes).ComputeLimits(retention)), e.estimatePeakBytes(retention)
	if limit.Unlimited || peakBytes <= limit.TotalAmount {
		return nil
	}
	return controlclient.ErrConflict.WithMessage("without node %q, %s is exhausted: the stored video and the cameras need %s "+
		"and the other nodes have %s; wait for video to expire, add record machines, or decommission it with --force",
		leaving.Name, limit.Name, humanize.Bytes(uint64(peakBytes)), humanize.Bytes(uint64(limit.TotalAmount)))
}

// checkRemainingCapacity refuses to take away a running node if that would lower a limit of admission below
// what the cameras have reserved. A node that is down offers no capacity to lose.
func (e *spaceEstimator) checkRemainingCapacity(leaving cluster.Node, isForced bool) *controlclient.Error {
	if isForced || leaving.DownSince != 0 || leaving.IsLeaving() {
		return nil
	}
	nodes := maps.Clone(e.store.nodes)
	delete(nodes, leaving.Name)
	for _, limit := range e.reserveHeldSpace(placement.NewTopology(nodes).ComputeLimits(e.store.header.Settings.Retention)) {
		if limit.Role == leaving.Role && !limit.Unlimited && limit.GetUsage(e.store.load.Total) > limit.Amount {
			return controlclient.ErrConflict.WithMessage("without node %q, %s; or decommission it with --force", leaving.Name,
				describeShortage(limit, e.store.load.Total))
		}
	}
	return nil
}
