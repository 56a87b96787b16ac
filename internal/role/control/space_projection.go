package control

import (
	"cmp"
	"maps"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// spaceProjection says how the stored video that has a retention will expire. Admission reserves declared bitrates, but
// the disks also hold third copies and what cameras have sent above those rates.
type spaceProjection struct {
	getStoredDuration func(ownRetention time.Duration) time.Duration
	// getRates returns the rates at which a demand and its redundancy fill disks.
	getRates func(placement.Demand) placement.StoredRates
	// remainingBytes has, by cluster.CameraSpec.Retention, what is stored now and after each equal step of its stored
	// duration.
	remainingBytes map[time.Duration]*[expiryStepCount + 1]float64
}

// diskSpaceState is the leader's latest estimate of the future use of disk space. It is zero without a retention.
type diskSpaceState struct {
	projection spaceProjection
	// reservedBytes has the part of each record node's availableBytes that admitted recording will need.
	reservedBytes, availableBytes map[string]int64
}

// maxBucketSteps bounds the time over which a bucket expires, since a node may have stored nothing in most of its duration.
const maxBucketSteps = 2

// projectSpace multiplies every retention by retentionScale. Each bucket expires evenly over its duration: a node's
// capacity already leaves out the volume that is partly expired.
func (e *spaceEstimator) projectSpace(usage []usageBucket, clusterRetention time.Duration,
	retentionScale float64) spaceProjection {
	layout := e.store.getLayout()
	projection := spaceProjection{
		getStoredDuration: func(ownRetention time.Duration) time.Duration {
			return placement.ComputeStoredDuration(time.Duration(retentionScale * float64(cmp.Or(ownRetention, clusterRetention))))
		},
		getRates: func(demand placement.Demand) placement.StoredRates {
			return layout.getRawRates(demand, clusterRetention)
		},
		remainingBytes: map[time.Duration]*[expiryStepCount + 1]float64{},
	}
	now := e.clock.Now()
	for _, bucket := range usage {
		storedDuration := projection.getStoredDuration(bucket.OwnRetention)
		if lifetime := bucket.End.Add(storedDuration).Sub(now); lifetime > 0 && storedDuration > 0 {
			if projection.remainingBytes[bucket.OwnRetention] == nil {
				projection.remainingBytes[bucket.OwnRetention] = new([expiryStepCount + 1]float64)
			}
			// Until the sums below, each step has the bytes that expire before the next one.
			steps, stepDuration := projection.remainingBytes[bucket.OwnRetention], storedDuration.Seconds()/expiryStepCount
			end, length := min(lifetime.Seconds()/stepDuration, expiryStepCount), min(bucket.duration.Seconds()/stepDuration, maxBucketSteps)
			for step, laterShare := int(math.Ceil(end))-1, 0.0; step >= 0 && laterShare < 1; step-- {
				share := min((end-float64(step))/length, 1) // which is 1 without a length
				steps[step], laterShare = steps[step]+(share-laterShare)*float64(bucket.Bytes), share
			}
		}
	}
	for _, remainingBytes := range projection.remainingBytes {
		for step := expiryStepCount; step > 0; step-- {
			remainingBytes[step-1] += remainingBytes[step]
		}
	}
	return projection
}

// computePeakBytes returns the most unexpired video at any time, if the cameras of demand send their declared rates.
func (p *spaceProjection) computePeakBytes(demand placement.Demand) float64 {
	if p.remainingBytes == nil {
		return 0
	}
	return p.computePeakBytesAtRates(p.getRates(demand), 1)
}

// computePeakBytesAtRates adds the peaks of the retentions, which is an upper bound if they come at different times.
func (p *spaceProjection) computePeakBytesAtRates(rates placement.StoredRates, copyCount float64) (totalBytes float64) {
	getSteadyBytes := func(ownRetention time.Duration) float64 {
		return copyCount * rates[ownRetention] * p.getStoredDuration(ownRetention).Seconds()
	}
	for ownRetention := range rates {
		if p.remainingBytes[ownRetention] == nil {
			totalBytes += getSteadyBytes(ownRetention)
		}
	}
	for ownRetention, steps := range p.remainingBytes {
		peakBytes, stepBytes := 0.0, getSteadyBytes(ownRetention)/expiryStepCount
		for step, remainingBytes := range steps {
			peakBytes = max(peakBytes, remainingBytes+float64(step)*stepBytes)
		}
		totalBytes += peakBytes
	}
	return totalBytes
}

// computePeakShare returns computePeakBytes as a share of all current disks.
func (e *spaceEstimator) computePeakShare(demand placement.Demand) float64 {
	return e.diskSpace.projection.computePeakBytes(demand) / float64(max(e.store.getLayout().diskBytes, 1))
}

// hasRetention reports whether any camera has a retention while the cluster's is clusterRetention.
func (e *spaceEstimator) hasRetention(clusterRetention time.Duration) bool {
	return clusterRetention != 0 || len(e.store.load.ListOwnRetentions()) > 0
}

// updateDiskSpace decides how much space is spare for video above the rate contracts, and for repair.
func (e *spaceEstimator) updateDiskSpace() {
	state, retention := &e.diskSpace, e.store.header.Settings.Retention
	if *state = (diskSpaceState{}); !e.hasRetention(retention) {
		e.monitor.isDiskSpaceShort.Store(false)
		e.monitor.willDisksFill.Store(false)
		return
	}
	usage, limit := e.listStayingUsage(), findDiskSpaceLimit(e.getLimits())
	state.projection = e.projectSpace(usage, retention, 1)
	peakBytes := state.projection.computePeakBytes(e.store.load.Total) + e.store.holdIndex.heldBytes
	e.monitor.isDiskSpaceShort.Store(!limit.Unlimited && peakBytes > limit.Amount)
	e.monitor.willDisksFill.Store(!limit.Unlimited && peakBytes > limit.TotalAmount)
	if retention == 0 { // The byte budget makes room for recording.
		return
	}
	state.reservedBytes, state.availableBytes = e.computeReservedBytes(retention), map[string]int64{}
	for name, report := range e.listRecordReports() {
		state.availableBytes[name] = report.AvailableBytes
	}
}

// estimateShortage returns by how much the stored video and the admitted cameras would exceed the disks under retention.
func (e *spaceEstimator) estimateShortage(retention time.Duration) float64 {
	capacityBytes := e.store.getLayout().diskBytes
	if !e.hasRetention(retention) || capacityBytes == 0 {
		return 0
	}
	return e.estimatePeakBytes(retention) - float64(capacityBytes)
}

// estimatePeakBytes returns the most held and unexpired video under retention, including that of the nodes which are
// being decommissioned. It is zero without a retention.
func (e *spaceEstimator) estimatePeakBytes(retention time.Duration) float64 {
	if !e.hasRetention(retention) {
		return 0
	}
	projection := e.projectSpace(e.listUsage(e.listRecordReports(), e.getDeletionTime()), retention, 1)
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
