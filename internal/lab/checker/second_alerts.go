package checker

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/scenario"
)

// permitsSeveralAlerts reports whether one intrusion may have all of alertIDs. That needs a fault of the
// camera, or a failure of its owner. An owner that has crashed cannot be taken for a slow one, so the alerts
// must then be linked, unless the successor of a camera without a standby saw no onset.
func (e *evaluation) permitsSeveralAlerts(camera *cameraEvaluation, intrusion Interval, alertIDs []string) bool {
	if camera.hasOwnFault(intrusion) {
		return true
	}
	lostAnalysis := camera.exemptions.overlaps(scopeAnalysis, intrusion)
	unlinkedCount := 0
	for index, id := range alertIDs {
		alert := e.observations.Alerts[id]
		cannotBeLinked := lostAnalysis && alert.LacksOnset
		if !cannotBeLinked && !slices.ContainsFunc(alertIDs[:index], func(other string) bool {
			return slices.Contains(alert.SameAs, other) || slices.Contains(e.observations.Alerts[other].SameAs, id)
		}) {
			unlinkedCount++
		}
	}
	if camera.HasSingleSession && lostAnalysis && unlinkedCount <= 1 { // Each of its moves is like a failover.
		return true
	}
	return slices.ContainsFunc(e.truth.Faults, func(fault Fault) bool {
		around := Interval{fault.Start - fault.Tolerance - failoverMargin, fault.End + fault.Tolerance + failoverRecoveryTime}
		switch {
		case fault.Type == scenario.ColdRestart:
			return lostAnalysis && unlinkedCount <= 1
		case fault.Type == scenario.Partition && fault.countMachines(cluster.RoleCapture) > 0 &&
			around.Overlaps(intrusion) && unlinkedCount <= 1:
			return true // A standby or a successor that cannot reach the owner must assume that it has failed.
		case !around.Overlaps(intrusion) || !fault.hitsOwner(camera.ID, camera.observed.ReportingPeriods):
			return false
		case fault.isCrash():
			return unlinkedCount <= 1 && intrusion.Start < fault.Start+fault.Tolerance+failoverRecoveryTime
		}
		return fault.isMachineFailure() || fault.isSlowdown() || fault.Type == scenario.LimitUplink
	})
}

func (f *Fault) isCrash() bool {
	return f.isMachineFailure() && f.Type != scenario.Pause && f.Type != scenario.Partition
}
