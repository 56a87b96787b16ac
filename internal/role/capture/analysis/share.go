package analysis

import (
	"cmp"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// saturationHoldTime is how long overload is assumed after a detector last reported saturation.
	saturationHoldTime = time.Second
	// A lane counts as resumed for resumedPeriod after an interval of minOutage in capture time without
	// frames. The period covers the session setups and the backlog of a reconnect storm.
	minOutage     = 3 * time.Second
	resumedPeriod = 10 * time.Second
)

// samplingShares are the shares in force on one node. Zero does not limit the rate.
type samplingShares struct{ established, resumed float64 }

// laneCounts counts a pool's lanes that have demand, by priority.
type laneCounts struct{ established, resumed map[cluster.Priority]int }

// divideShare redistributes the frames that share grants to a node. Established lanes are served first,
// and resumed ones get the rest but at least the floor, so a reconnect storm slows its own cameras first.
func divideShare(share float64, lanes laneCounts) samplingShares {
	if share <= 0 || share >= cluster.MaxSamplingFPS || len(lanes.resumed) == 0 {
		return samplingShares{share, share}
	}
	totalFPS := cluster.SumSamplingRates(lanes.established, share) + cluster.SumSamplingRates(lanes.resumed, share)
	floorFPS := cluster.SumSamplingRates(lanes.resumed, cluster.MinSamplingShare)
	established := cluster.FitSamplingShare(lanes.established, totalFPS-floorFPS)
	remainingFPS := totalFPS - cluster.SumSamplingRates(lanes.established, established)
	return samplingShares{established, cluster.FitSamplingShare(lanes.resumed, remainingFPS)}
}

// SetCPUHeadroom scales the analysis above the guaranteed rate. At 1, the default, lanes sample as usual. Below 1 backlogs
// and silent lanes pause. At 0 every lane samples at the floor, and no frame is resent before maxFrameTimeout.
func (d *Dispatcher) SetCPUHeadroom(fraction float64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.cpuShortage = 1 - min(max(fraction, 0), 1)
}

// The methods below run under the dispatcher's mutex.

func (l *Lane) isResumed(now time.Time) bool { return now.Sub(l.resumedAt) < resumedPeriod }

// lowerShare applies SetCPUHeadroom to a sampling share.
func (d *Dispatcher) lowerShare(share float64) float64 {
	share = cmp.Or(min(share, cluster.MaxSamplingFPS), cluster.MaxSamplingFPS)
	return share - d.cpuShortage*(share-cluster.MinSamplingShare)
}

// isYielding reports whether the lane leaves the detectors to those that publish alerts.
func (l *Lane) isYielding(now time.Time) bool {
	return l.pool != nil && l.alerts.isSilent() && now.Sub(l.pool.saturatedAt) < silentBackoff
}

// hasSpareShare reports whether the camera's share covers a sample beyond the guaranteed ones.
func (l *Lane) hasSpareShare(now time.Time) bool { return l.sampler.credit >= 1 && !l.isYielding(now) }

// getPictureCost returns the part of a camera's share that a sample uses. A share of the detectors is a budget of
// pixels, so small crops cost less than the mean sample. A share of this node's CPU is a budget of pictures.
func (l *Lane) getPictureCost(frame analysisFrame) float64 {
	switch {
	case l.pool == nil || l.dispatcher.cpuShortage > 0:
		return 1
	case frame.mosaic == nil:
		return 0
	default:
		return float64(l.pool.getCost(frame)) / l.pool.meanCost
	}
}

func (l *Lane) getSamplingRate(now time.Time) float64 {
	if l.pool == nil {
		return cluster.ComputeSamplingRate(l.dispatcher.lowerShare(cluster.MaxSamplingFPS), l.camera.Spec.Priority)
	}
	if l.isResumed(now) {
		return cluster.ComputeSamplingRate(l.pool.shares.resumed, l.camera.Spec.Priority)
	}
	return cluster.ComputeSamplingRate(l.pool.shares.established, l.camera.Spec.Priority)
}

func (p *pool) countLanes(now time.Time) laneCounts {
	lanes := laneCounts{map[cluster.Priority]int{}, map[cluster.Priority]int{}}
	for lane := range p.dispatcher.lanes {
		switch {
		case lane.pool != p || !lane.hasDemand(now):
		case lane.isResumed(now):
			lanes.resumed[lane.camera.Spec.Priority]++
		default:
			lanes.established[lane.camera.Spec.Priority]++
		}
	}
	return lanes
}

// updateShare applies control's share only while a detector is saturated. A share that is stale or
// too low therefore never idles detectors, and recovery does not wait for control.
func (p *pool) updateShare(share float64, now time.Time) {
	usableCount := 0
	for _, connection := range p.connections {
		if connection.isUsable() {
			usableCount++
			if connection.credit.Saturated {
				p.saturatedAt = now
			}
		}
	}
	if now.Sub(p.saturatedAt) >= saturationHoldTime {
		share = cluster.MaxSamplingFPS
	}
	if p.dispatcher.cpuShortage > 0 {
		share, p.saturatedAt = p.dispatcher.lowerShare(share), now
	}
	lanes := p.countLanes(now)
	p.isOverloaded, p.shares = share < cluster.MaxSamplingFPS, divideShare(share, lanes)
	demandFPS := cluster.SumSamplingRates(lanes.established, p.shares.established) +
		cluster.SumSamplingRates(lanes.resumed, p.shares.resumed)
	p.demandFPS = demandFPS / float64(max(usableCount, 1))
}
