package simulator

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// scheduledFault is a fault of one camera, active in [Start, end).
type scheduledFault struct {
	Fault
	end clock.Time
	// gopRestart is when the camera's GOP restarts, or zero.
	gopRestart clock.Time
	// backlogSent is true, by stream index, once a session has begun to send the backlog.
	backlogSent [2]atomic.Bool
}

func (f *scheduledFault) isActive(instant clock.Time) bool {
	return f.Start <= instant && instant < f.end
}

// getLastOutage returns the latest interval that starts at or before now in which the fault keeps
// sessions from existing, or the zero interval.
func (f *scheduledFault) getLastOutage(now clock.Time) clock.Interval {
	if now < f.Start {
		return clock.Interval{}
	}
	switch f.Kind {
	case FaultVanish, FaultDisconnect, FaultReboot, FaultHangHandshake, FaultRejectAuth:
		return clock.Interval{Start: f.Start, End: f.end}
	case FaultFlap:
		start := f.getPeriodStart(min(now, f.end-1))
		return clock.Interval{Start: start, End: min(start.Add(f.Period/2), f.end)}
	}
	return clock.Interval{}
}

func (f *scheduledFault) getPeriodStart(instant clock.Time) clock.Time {
	return f.Start.Add(instant.Sub(f.Start).Truncate(f.Period))
}

type intrusion struct {
	clock.Interval
	figure int
}

// timeline is an immutable snapshot of the faults and intrusions of one stream. Later changes
// affect only instants after now.
type timeline struct {
	now         clock.Time
	faults      []*scheduledFault
	gopRestarts []clock.Time // ascending
	intrusions  []intrusion  // ascending and disjoint
}

// findFault returns a fault of one of the kinds that is active at instant, or nil.
func (t *timeline) findFault(instant clock.Time, kinds ...FaultKind) *scheduledFault {
	for _, fault := range t.faults {
		if fault.isActive(instant) && slices.Contains(kinds, fault.Kind) {
			return fault
		}
	}
	return nil
}

// findOutage returns a fault with an outage that overlaps [since, now], or nil.
func (t *timeline) findOutage(since clock.Time) *scheduledFault {
	for _, fault := range t.faults {
		if fault.end > since && fault.getLastOutage(t.now).End > since {
			return fault
		}
	}
	return nil
}

var delayingKinds = []FaultKind{
	FaultFreeze, FaultFreezeVideo, FaultBacklog, FaultTrickle, FaultCongest, FaultSharedUplink,
}

// findDelayCause returns the kind of a fault that held video back in [since, now], or "".
func (t *timeline) findDelayCause(since clock.Time) FaultKind {
	for _, fault := range t.faults {
		if fault.Start <= t.now && fault.end > since &&
			slices.Contains(delayingKinds, fault.Kind) {
			return fault.Kind
		}
	}
	return ""
}

// getFigure returns the figure that is visible at instant, or 0.
func (t *timeline) getFigure(instant clock.Time) int {
	for _, candidate := range slices.Backward(t.intrusions) {
		if candidate.Contains(instant) {
			return candidate.figure
		}
		if candidate.End <= instant {
			break
		}
	}
	return 0
}

// sumClockSteps returns the total offset of the steps in force at instant, for ClockRTP or ClockWall.
func (t *timeline) sumClockSteps(selection ClockSelection, instant clock.Time) (offset time.Duration) {
	for _, fault := range t.faults {
		if fault.isActive(instant) && fault.Kind == FaultClockStep && (fault.Clock == ClockBoth || fault.Clock == selection) {
			offset += fault.Offset
		}
	}
	return offset
}

// getLastBoot returns the end of the last reboot, or zero.
func (t *timeline) getLastBoot() (bootTime clock.Time) {
	for _, fault := range t.faults {
		if fault.Kind == FaultReboot && fault.end <= t.now {
			bootTime = max(bootTime, fault.end)
		}
	}
	return bootTime
}
