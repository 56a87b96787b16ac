package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// minLaggingReportCount ignores the burst that follows a short pause of a node.
	minLaggingReportCount = 2
	// Up to maxSignaledReportCount, the throughput's window still includes time before the slowdown, so
	// each report is acted on at once.
	maxSignaledReportCount = 5
	// A saturated node that does not lag yet is relieved if it stores less than minStoredShare of its bitrate.
	minStoredShare = 0.75
	// A lagging node keeps reliefUtilization of the bitrate that it stores. The rest drains its backlog.
	reliefUtilization = 0.7
	// minRetainedShare of the bitrate that it writes stays, because a stall makes any node look slow.
	minRetainedShare = 0.3
	// A node whose own throughput is unknown keeps gradualRetainedShare after each reliefInterval of lag.
	gradualRetainedShare = 0.9
	reliefInterval       = 1500 * time.Millisecond
)

func (h *nodeHealth) mayNeedRelief() bool {
	report := h.report.Capture
	return report != nil && report.AcknowledgedMbps > 0 && (report.IsUplinkSaturated || h.isLagging()) &&
		!readRecordLink(&h.report).isMajor
}

// relieveLaggingNodes moves the largest cameras off each node that stores video more slowly than it arrives.
// Whatever the node receives before a move must still pass through it, so every delay adds to the lag.
func (c *controller) relieveLaggingNodes(captures *captureNodes) {
	congested := slices.DeleteFunc(slices.Clone(captures.candidates), func(node cluster.Node) bool {
		return !captures.congested[node.Name] && captures.reliefReports[node.Name] == nil
	})
	// More than a tenth of the nodes probably share a bottleneck, so their throughput is not their own limit.
	isBottleneckShared := len(congested) > max(1, len(captures.candidates)/10)
	for _, donor := range captures.candidates {
		report, isStepDue := captures.reliefReports[donor.Name], c.advanceLagTimer(donor.Name)
		if isBottleneckShared {
			report = nil
		}
		if report != nil || isStepDue {
			c.shedLargestCameras(donor.Name, report, captures)
		}
	}
}

// advanceLagTimer returns true once for each reliefInterval in which a node lags.
func (c *controller) advanceLagTimer(name string) bool {
	health := c.monitor.getHealth(name)
	if !health.isLagging() || health.links[recordLinkIndex].isMajor {
		delete(c.laggingSince, name)
		return false
	}
	since, wasLagging := c.laggingSince[name]
	if time.Since(since) < reliefInterval {
		return false
	}
	c.laggingSince[name] = time.Now()
	return wasLagging
}

// computeRetainedMbps returns the bitrate that a node keeps. report is nil if its throughput is unknown.
func computeRetainedMbps(ownedMbps float64, report *cluster.CaptureReport, isCongested bool) float64 {
	if report == nil {
		return gradualRetainedShare * ownedMbps
	}
	storedMbps := report.AcknowledgedMbps * float64(max(report.CameraCount, 1)) / float64(max(report.StreamingCount, 1))
	if storedMbps >= minStoredShare*ownedMbps && !isCongested {
		return ownedMbps
	}
	return max(reliefUtilization*storedMbps, minRetainedShare*report.DeclaredMbps)
}

// shedLargestCameras leaves critical cameras to their standbys, which replace a late writer without a handover.
func (c *controller) shedLargestCameras(donor string, report *cluster.CaptureReport, captures *captureNodes) {
	var owned []*cluster.Camera
	ownedMbps := 0.0
	for _, camera := range c.cameras {
		if camera.Owner == donor && camera.RemovedAt == 0 {
			owned, ownedMbps = append(owned, camera), ownedMbps+camera.Spec.BitrateMbps
		}
	}
	slices.SortFunc(owned, func(a, b *cluster.Camera) int {
		return cmp.Or(cmp.Compare(b.Spec.BitrateMbps, a.Spec.BitrateMbps), cmp.Compare(a.ID, b.ID))
	})
	targetMbps, movedCount := computeRetainedMbps(ownedMbps, report, captures.congested[donor]), 0
	for _, camera := range owned {
		if ownedMbps <= targetMbps || camera.Standby != "" {
			continue
		}
		// No node is stable during an outage of many cameras, and a node that is slow by itself cannot wait for one.
		if c.shedCamera(camera, captures.stable, captures) ||
			report != nil && c.shedCamera(camera, captures.sealing, captures) {
			ownedMbps -= camera.Spec.BitrateMbps
			movedCount++
		}
	}
	if movedCount > 0 {
		c.logger.Info("relieving a lagging node", "peer", donor, "retained_mbps", ownedMbps, "camera_count", movedCount)
	}
}
