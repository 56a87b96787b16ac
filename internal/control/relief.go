package control

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// minLaggingReportCount ignores the burst that follows a short pause of a node.
	minLaggingReportCount = 2
	// A lagging node keeps reliefUtilization of the bitrate that it stores. The rest drains its backlog.
	reliefUtilization = 0.7
	// minRetainedShare of its bitrate stays in each pass, because a stall makes any node look slow.
	minRetainedShare = 0.25
)

// shedExcessBitrate moves at once the cameras that a lagging node's measured throughput cannot carry.
// Whatever the node receives before a move must still pass through it, so every delay adds to the lag.
// If more than a tenth of the nodes are congested, they probably share a bottleneck, and only
// relieveLaggingNodes applies.
func (c *controller) shedExcessBitrate(captures *captureNodes) {
	congested := slices.DeleteFunc(slices.Clone(captures.candidates), func(node cluster.Node) bool { return !captures.congested[node.Name] })
	if len(congested) > max(1, len(captures.candidates)/10) {
		return
	}
	for _, donor := range congested {
		health := c.monitor.getHealth(donor.Name)
		if health.laggingReportCount >= minLaggingReportCount && health.report.Capture.AcknowledgedMbps > 0 && !readRecordLink(&health.report).isMajor {
			c.shedLargestCameras(donor.Name, health.report.Capture, captures)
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
	streamingShare := float64(max(report.StreamingCount, 1)) / float64(max(report.CameraCount, 1))
	targetMbps, movedCount := max(reliefUtilization*report.AcknowledgedMbps/streamingShare, minRetainedShare*ownedMbps), 0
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
