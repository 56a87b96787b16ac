package checker

import (
	"slices"

	"github.com/faircam/faircam/internal/lab/scenario"
)

// classifySeveralAlerts returns the kind of violation for an intrusion that has all of alertIDs, or "". A fault of the
// camera can hide the object. Otherwise each further alert must be linked, and needs a failure or slowdown of the owner.
func (e *evaluation) classifySeveralAlerts(camera *cameraEvaluation, intrusion Interval, alertIDs []string) Kind {
	if slices.ContainsFunc(camera.exemptions, func(exempt exemption) bool {
		return exempt.fault.Cameras != nil && exempt.fault.Type != scenario.Burst && exempt.Overlaps(intrusion)
	}) {
		return ""
	}
	ownerFaultCount, standbyFaultCount := 0, 0
	for _, fault := range e.truth.Faults {
		affected := Interval{fault.Start - fault.Tolerance - failoverMargin, fault.End + fault.Tolerance + failoverRecoveryTime}
		if fault.isCrash() {
			affected.End = fault.Start + fault.Tolerance + failoverRecoveryTime
		}
		switch {
		case !affected.Overlaps(intrusion):
		case fault.Type == scenario.ColdRestart,
			(fault.isMachineFailure() || fault.isSlowdown()) && fault.hitsOwner(camera.ID, camera.observed.ReportingPeriods):
			ownerFaultCount++
		case fault.Type == scenario.Partition && fault.StandbyCameras[camera.ID]:
			standbyFaultCount++
		}
	}
	switch furtherCount := len(alertIDs) - 1; {
	case !e.areAlertsLinked(alertIDs) || furtherCount > ownerFaultCount+standbyFaultCount:
		return DuplicateAlert
	case furtherCount > ownerFaultCount:
		return StandbySecondAlert
	}
	return ""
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
