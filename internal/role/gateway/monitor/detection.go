package monitor

import (
	"fmt"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	kindDetectionOverload = "detection_overload"
	kindMotionDetector    = "motion_detector"
	// overloadGuarantee is what the guaranteed tier of sampling means to an operator.
	overloadGuarantee = "each keeps a sample a second, so someone who stays in a zone for 2 s alerts, but a runner can be missed"
)

// listDetectionWarnings returns what the running capture and detect nodes report about analysis.
func listDetectionWarnings(nodes []controlclient.NodeStatus) (warnings []controlclient.Warning) {
	shedCount, motionCount, failedCount := 0, 0, 0
	var failed *cluster.AnalysisReport
	for _, node := range nodes {
		if report := node.Report.Analysis; node.Alive && report != nil {
			shedCount, motionCount = shedCount+report.ShedLaneCount, motionCount+report.MotionLaneCount
			if failedCount += report.FailedLaneCount; report.FailedLaneCount > 0 && failed == nil {
				failed = report
			}
		}
		if report := node.Report.Detect; node.Alive && report != nil && report.ModelError != "" {
			warnings = append(warnings, controlclient.Warning{
				Code: "model_failed", Node: node.Node.Name,
				Message: fmt.Sprintf("%s cannot load the cluster's model: %s", node.Node.Name, report.ModelError),
			})
		}
	}
	if failed != nil {
		warnings = append(warnings, controlclient.Warning{
			Code:    "detector_failed",
			Message: fmt.Sprintf("%d cameras raise no alerts, such as %s: %s", failedCount, failed.FailedCamera, failed.DetectorError),
		})
	}
	if shedCount > 0 {
		warnings = append(warnings, controlclient.Warning{
			Code: kindDetectionOverload,
			Message: fmt.Sprintf("%d cameras lose samples to overload; %s: add capture or detect machines", shedCount,
				overloadGuarantee),
		})
	}
	if motionCount > 0 {
		warnings = append(warnings, controlclient.Warning{
			Code: kindMotionDetector,
			Message: fmt.Sprintf("%d cameras use the motion detector, which can miss people in front of trains and alert on "+
				"other things: run `faircam model set`, and give them the detector inference", motionCount),
		})
	}
	return warnings
}
