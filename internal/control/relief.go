package control

import (
	"cmp"
	"slices"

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
)

func (h *nodeHealth) mayNeedRelief() bool {
	report := h.report.Capture
	return report != nil && report.AcknowledgedMbps > 0 && (report.IsUplinkSaturated || h.isLagging()) && !readRecordLink(&h.report).isMajor
}

// shedExcessBitrate moves at once the cameras that a lagging node's measured throughput cannot carry.
// Whatever the node receives before a move must still pass through it, so every delay adds to the lag.
// If more than a tenth of the nodes are congested, they probably share a bottleneck, and only
// relieveLaggingNodes applies.
func (c *controller) shedExcessBitrate(captures *captureNodes) {
	congested := slices.DeleteFunc(slices.Clone(captures.candidates), func(node cluster.Node) bool {
		return !captures.congested[node.Name] && captures.reliefReports[node.Name] == nil
	})
	for _, donor := range congested {
		if report := captures.reliefReports[donor.Name]; report != nil && len(congested) <= max(1, len(captures.candidates)/10) {
			c.shedLargestCameras(donor.Name, report, captures)
		}
	}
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
	storedMbps := report.AcknowledgedMbps * float64(max(report.CameraCount, 1)) / float64(max(report.StreamingCount, 1))
	if storedMbps >= minStoredShare*ownedMbps && !captures.congested[donor] {
		return
	}
	targetMbps, movedCount := max(reliefUtilization*storedMbps, minRetainedShare*report.DeclaredMbps), 0
	for _, camera := range owned {
		if ownedMbps > targetMbps && camera.Standby == "" && c.shedCamera(camera, captures) {
			ownedMbps -= camera.Spec.BitrateMbps
			movedCount++
		}
	}
	if movedCount > 0 {
		c.logger.Info("relieving a lagging node", "peer", donor, "acknowledged_mbps", report.AcknowledgedMbps, "camera_count", movedCount)
	}
}
