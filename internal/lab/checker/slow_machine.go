package checker

import (
	"time"

	"github.com/faircam/faircam/internal/lab/scenario"
)

// evacuationTime after a machine slows down, its cameras' new video should be recorded on time again.
const evacuationTime = 3 * time.Second

// isSlowdown reports whether the fault leaves a machine too little CPU or bandwidth.
func (f *Fault) isSlowdown() bool {
	return f.Type.Category() == scenario.CategoryMachine && !f.ExemptsNoCamera
}

const (
	earlierLagName = "slow_machine.earlier_lag"
	laterLagName   = "slow_machine.later_lag"
)

// measureSlowMachine adds the recording lag of a camera that a slow machine owned, which the other
// measures omit. The earlier video was captured before evacuationTime had passed, and the later after.
func (e *evaluation) measureSlowMachine(camera *cameraEvaluation, faultIndex int) {
	fault := &e.truth.Faults[faultIndex]
	window := Interval{fault.Start - fault.Tolerance - failoverMargin, fault.End + fault.Tolerance}
	if !fault.hitsOwner(camera.ID, camera.observed.ReportingPeriods) || camera.hasOwnFault(window) {
		return
	}
	earlier := e.getDistribution(distributionKey{Name: earlierLagName, Index: faultIndex})
	later := e.getDistribution(distributionKey{Name: laterLagName, Index: faultIndex})
	boundary := fault.Start + fault.Tolerance + evacuationTime
	for _, segment := range camera.observed.Segments {
		for sequence := segment.FirstSequence; segment.FrameCount > 0 && sequence <= segment.LastSequence; sequence++ {
			switch at := camera.getCaptureTime(sequence); {
			case !window.Contains(at):
			case at < boundary:
				earlier.AddSample(camera.ID, at, segment.AcknowledgedAt-at)
			default:
				later.AddSample(camera.ID, at, segment.AcknowledgedAt-at)
			}
		}
	}
}
