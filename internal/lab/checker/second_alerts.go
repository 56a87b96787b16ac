package checker

import (
	"slices"

	"github.com/faircam/faircam/internal/lab/scenario"
)

// permitsSeveralAlerts reports whether one intrusion may have all of alertIDs. That needs a fault of the camera,
// which can hide the object, or else linked alerts and a failure or slowdown of one of the camera's capture nodes.
func (e *evaluation) permitsSeveralAlerts(camera *cameraEvaluation, intrusion Interval, alertIDs []string) bool {
	if camera.hasOwnFault(intrusion) {
		return true
	}
	return e.areAlertsLinked(alertIDs) && slices.ContainsFunc(e.truth.Faults, func(fault Fault) bool {
		hitsOwner := fault.hitsOwner(camera.ID, camera.observed.ReportingPeriods)
		affected := Interval{fault.Start - fault.Tolerance - failoverMargin, fault.End + fault.Tolerance + failoverRecoveryTime}
		switch {
		case fault.Type == scenario.ColdRestart:
			return affected.Overlaps(intrusion)
		case fault.isCrash():
			affected.End = fault.Start + fault.Tolerance + failoverRecoveryTime
			return hitsOwner && affected.Overlaps(intrusion)
		case fault.Type == scenario.Partition && fault.StandbyCameras[camera.ID]:
			return affected.Overlaps(intrusion) // A standby that cannot reach the owner must assume that it has failed.
		}
		return hitsOwner && affected.Overlaps(intrusion) && (fault.isMachineFailure() || fault.isSlowdown())
	})
}

// areAlertsLinked reports whether each of alertIDs after the first is linked to an earlier one.
func (e *evaluation) areAlertsLinked(alertIDs []string) bool {
	for index, id := range alertIDs[1:] {
		if !slices.ContainsFunc(alertIDs[:index+1], func(other string) bool {
			return slices.Contains(e.observations.Alerts[id].SameAs, other) ||
				slices.Contains(e.observations.Alerts[other].SameAs, id)
		}) {
			return false
		}
	}
	return true
}

func (f *Fault) isCrash() bool {
	return f.isMachineFailure() && f.Type != scenario.Pause && f.Type != scenario.Partition
}
