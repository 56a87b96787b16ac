package control

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/planner"
)

const (
	minLoggedDelay = 3 * cluster.MaxTimelyDelay
	// maxLoggedReportCount limits the log of one uninterrupted period of lateness to its first 10 s.
	maxLoggedReportCount = 40
)

// lateNodeLog is the state of the log of one capture node's period of lateness.
type lateNodeLog struct {
	receivedAt  time.Time
	reportCount int
}

// logLateNodes logs the reports from which the planner starts trials and moves, so that an operator can trace a move.
func (o *ownerAssigner) logLateNodes(reports map[string]planner.Report) {
	if o.lateNodes == nil {
		o.lateNodes = map[string]lateNodeLog{}
	}
	for name, report := range reports {
		logged := o.lateNodes[name]
		if report.Capture == nil || report.ReceivedAt.Equal(logged.receivedAt) {
			continue
		}
		var receiveDelays, storageWaits []time.Duration
		for _, session := range report.Capture.Sessions {
			if camera := o.store.cameras[session.Camera]; camera != nil && camera.Owner == name && session.IsConnected &&
				session.ReceiveDelay+session.StorageWait > minLoggedDelay {
				receiveDelays, storageWaits = append(receiveDelays, session.ReceiveDelay), append(storageWaits, session.StorageWait)
			}
		}
		lacksDetector := report.Analysis != nil && report.Analysis.UsableDetectCount == 0 && len(report.Analysis.LaneCounts) > 0
		if len(receiveDelays) < 2 && !lacksDetector {
			delete(o.lateNodes, name)
			continue
		}
		o.lateNodes[name] = lateNodeLog{report.ReceivedAt, logged.reportCount + 1}
		if logged.reportCount < maxLoggedReportCount {
			o.logger.Info("capture node is late", "capture_node", name, "camera_count", report.Capture.CameraCount,
				"late_count", len(receiveDelays), "receive_delay_ms", summarizeDelays(receiveDelays),
				"storage_wait_ms", summarizeDelays(storageWaits), "cpu_wait_ms", report.Capture.CPUWait.Milliseconds(),
				"stolen_share", report.Capture.StolenShare, "shed_fraction", report.Capture.ShedFraction,
				"lacks_detector", lacksDetector, "heartbeat_gap_ms", max(report.EchoGap, report.Silence).Milliseconds())
		}
	}
}

// summarizeDelays returns the median and the maximum in milliseconds.
func summarizeDelays(delays []time.Duration) []int64 {
	if len(delays) == 0 {
		return nil
	}
	slices.Sort(delays)
	return []int64{delays[len(delays)/2].Milliseconds(), delays[len(delays)-1].Milliseconds()}
}
