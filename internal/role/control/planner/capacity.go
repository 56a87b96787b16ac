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
	// A node that omits over shortageShedFraction of its analysis for reliefDelay gives cameras to nodes with spare CPU.
	// That is longer than it does after one stall.
	shortageShedFraction = 0.5
	reliefDelay          = 15 * time.Second
)

// cpuCapacity is what a node's reported CPU pressure shows of its capacity, which its declared cores may overstate.
type cpuCapacity struct {
	meanCPUWait time.Duration
	measuredAt  time.Time
	// slowdown is the node's wait for a CPU over slowCPUFactor times the median node's, from 1 to maxSlowdown. It is zero until measured.
	slowdown      float64
	lacksSpareCPU bool
	// shortSince is when the node last shed at most shortageShedFraction.
	shortSince time.Time
}

// measureCapacities updates the cpuCapacity of each node.
func (s *State) measureCapacities() {
	reporting := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.report.Capture == nil || n.isDead })
	for _, n := range reporting {
		weight := min(s.now.Sub(n.measuredAt).Seconds()/cpuWaitSmoothing.Seconds(), 1)
		n.meanCPUWait += time.Duration(weight * float64(n.report.Capture.CPUWait-n.meanCPUWait))
		n.measuredAt = s.now
		if n.report.Capture.ShedFraction <= shortageShedFraction || n.shortSince.IsZero() {
			n.shortSince = s.now
		}
	}
	median := computePeerMedian(reporting, func(n *node) time.Duration { return n.meanCPUWait })
	// Smaller differences are noise, and would spread a failover unevenly over equal machines.
	slowWait := max(cpupressure.MinContendedWait, time.Duration(slowCPUFactor*float64(median)))
	for _, n := range reporting {
		n.slowdown = min(max(float64(n.meanCPUWait)/float64(slowWait), 1), maxSlowdown)
		wait := n.meanCPUWait
		if n.isLimited { // It is refilled up to its capacity, which the mean would show too late.
			wait = max(wait, n.report.Capture.CPUWait)
		}
		n.lacksSpareCPU = n.report.Capture.ShedFraction > 0 || wait > slowWait
	}
}

// relieveShortNodes moves one camera at a time from each node that keeps recording only by sampling less.
func (s *State) relieveShortNodes() {
	for _, n := range s.nodes {
		if s.now.Sub(n.shortSince) < reliefDelay || n.report.Capture == nil || n.isDead || n.needsEvacuation() ||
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
