package planner

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/cpupressure"
)

const (
	// cpuWaitSmoothing is the time over which a node's reported wait for a CPU is averaged.
	cpuWaitSmoothing = 10 * time.Second
	// A node whose wait is slowCPUFactor times the median's has no CPU for more cameras.
	slowCPUFactor = 1.5
	maxSlowdown   = 4
	// A machine whose hypervisor leaves it a stealTolerance-th of the median machine's CPU time still counts as equal to it.
	stealTolerance = 1.25
	// A node that omits over shortageShedFraction of its analysis is short of CPU.
	shortageShedFraction = 0.5
	// Shedding keeps every promise, so only a shortage that lasts for reliefDelay moves cameras. A node that has lost some
	// for lack of capacity is refilled after refillDelay without shedding or failing, because a host's load returns in bursts.
	reliefDelay = time.Minute
	refillDelay = 5 * time.Minute
	// reductionDuration is the time until the delays of a node show the effect of its first moves.
	reductionDuration = recentWindow
)

// measuredCapacity is what a node's reports show of its capacity, which its declared cores may overstate.
type measuredCapacity struct {
	meanCPUWait       time.Duration
	cpuWaitMeasuredAt time.Time
	// slowdown is the node's wait for a CPU over slowCPUFactor times the median node's, from 1 to maxSlowdown. It is zero until measured.
	slowdown float64
	// stealPenalty is how much more a camera loads the node than its peers, because its CPU time is stolen. It is zero for most.
	stealPenalty  float64
	lacksSpareCPU bool
	// shortSince is when the node was last not short, and spareSince when it last shed work or was failing.
	shortSince, spareSince time.Time

	// initialBitrate is the node's demand at reductionStart, when a camera was first overdue, and sustainableBitrate the part
	// of it with which the node would catch up. Both are in bytes a second.
	initialBitrate, sustainableBitrate float64
	reductionStart, bitrateMeasuredAt  time.Time
}

// isShort reports whether the node has given recording most of the CPU that it can. It is then expected to be late.
func (n *node) isShort() bool {
	return n.report.Capture != nil && n.report.Capture.ShedFraction > shortageShedFraction
}

// mayStall reports whether the node is short, or its hypervisor withholds most of its CPU time. Such a stall can begin
// before the node has shed any work.
func (n *node) mayStall() bool {
	return n.isShort() || n.report.Capture != nil && n.report.Capture.StolenShare > 0.5
}

// scaleLoad returns what a load of the node is worth on a peer. It only keeps cameras from going to a slow machine: one that
// keeps up loses none.
func (n *node) scaleLoad(load float64) float64 { return load * (1 + n.stealPenalty) }

// measureCPUPressure updates what each node's wait for a CPU, its stolen time and its shedding show.
func (s *State) measureCPUPressure() {
	reporting := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.report.Capture == nil || n.isDead })
	for _, n := range reporting {
		weight := min(s.now.Sub(n.cpuWaitMeasuredAt).Seconds()/cpuWaitSmoothing.Seconds(), 1)
		n.meanCPUWait += time.Duration(weight * float64(n.report.Capture.CPUWait-n.meanCPUWait))
		n.cpuWaitMeasuredAt = s.now
		if !n.isShort() || n.shortSince.IsZero() {
			n.shortSince = s.now
		}
		if n.report.Capture.ShedFraction > 0 || n.isFailing {
			n.spareSince = s.now
		}
	}
	median := computePeerMedian(reporting, func(n *node) time.Duration { return n.meanCPUWait })
	// Smaller differences are noise, and would spread a failover unevenly over equal machines.
	slowWait := max(cpupressure.MinContendedWait, time.Duration(slowCPUFactor*float64(median)))
	medianStolenShare := computePeerMedian(reporting, func(n *node) float64 { return n.report.Capture.StolenShare })
	for _, n := range reporting {
		relativeSpeed := stealTolerance * (1 - n.report.Capture.StolenShare) / max(1-medianStolenShare, 1.0/maxSlowdown)
		n.stealPenalty = 1/min(max(relativeSpeed, 1.0/maxSlowdown), 1) - 1
		n.slowdown = min(max(float64(n.meanCPUWait)/float64(slowWait), 1), maxSlowdown)
		n.lacksSpareCPU = n.report.Capture.ShedFraction > 0 || n.meanCPUWait > slowWait
		if n.isLimited { // It is refilled up to its capacity, which the mean would show too late.
			n.lacksSpareCPU = n.lacksSpareCPU || n.report.Capture.CPUWait > slowWait || s.now.Sub(n.spareSince) < refillDelay
		}
	}
}

// measureSustainableBitrate subtracts from the demand of n the rate at which its backlog has grown, and the rate that drains
// that backlog in recoveryDuration. Until moves take effect, the delays still result from the demand before them.
func (s *State) measureSustainableBitrate(n *node) {
	demand := float64(n.demand.MainBytesPerSecond)
	if !s.isReducing(n) {
		n.initialBitrate, n.sustainableBitrate, n.reductionStart = demand, demand, s.now
	} else if n.bitrateMeasuredAt.Equal(s.now) {
		return
	}
	var excess float64
	for _, c := range n.lateCameras {
		if c.owner != n || c.isAtFault || !n.sessions[c].IsConnected { // No load of the node delays these.
			continue
		}
		growthRate := max(c.storageHistory.computeGrowthRate(), c.receiveHistory.computeGrowthRate())
		drainRate := max(c.storageHistory.delay, c.receiveHistory.delay).Seconds() / recoveryDuration.Seconds()
		excess += min(growthRate+drainRate, 1) * float64(c.getBitrate())
	}
	n.sustainableBitrate, n.bitrateMeasuredAt = min(n.sustainableBitrate, n.initialBitrate*(1-excess/max(demand, 1))), s.now
}

// isReducing reports whether n has a current measurement, so that it gives up cameras or has just done so.
func (s *State) isReducing(n *node) bool { return s.now.Sub(n.reductionStart) < reductionDuration }

// mustMove reports whether a camera of n with the given urgency is part of the load that n cannot sustain.
func (s *State) mustMove(n *node, level urgency) bool {
	if level >= urgencyOverdue {
		s.measureSustainableBitrate(n)
	}
	return level == urgencyRequired ||
		level != urgencyNone && s.isReducing(n) && float64(n.demand.MainBytesPerSecond) > n.sustainableBitrate
}

// HasLastingCPUShortage reports whether most capture nodes have kept recording for reliefDelay only by sampling less. No move
// relieves that.
func (s *State) HasLastingCPUShortage() bool { return s.areMostNodes(s.hasLastingShortage) }

func (s *State) hasLastingShortage(n *node) bool {
	return n.isShort() && s.now.Sub(n.shortSince) >= reliefDelay
}

// relieveShortNodes moves one camera at a time from each node that keeps recording only by sampling less.
func (s *State) relieveShortNodes() {
	for _, n := range s.nodes {
		if !s.hasLastingShortage(n) || n.isDead || n.needsEvacuation() ||
			slices.ContainsFunc(n.cameras, func(c *camera) bool { return c.trial != nil && c.trial.purpose == purposeRebalance }) {
			continue
		}
		index := slices.IndexFunc(n.cameras, s.isMovable)
		if index >= 0 && s.startOwnerTrial(n.cameras[index], purposeRebalance, reliefSearch) {
			n.isLimited = true
			n.backoff.extend(s.now, nodeBackoffRange)
		}
	}
}
