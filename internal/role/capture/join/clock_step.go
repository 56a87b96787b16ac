package join

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// stepTolerance covers the different moments at which two nodes take a step, and their sessions' different delays.
const stepTolerance = 500 * time.Millisecond

// ShiftFrames returns a copy of frames that is later by shift.
func ShiftFrames(frames []Frame, shift time.Duration) []Frame {
	shifted := slices.Clone(frames)
	for index, frame := range frames {
		shifted[index] = frame.shiftTimes(shift)
	}
	return shifted
}

func (f Frame) shiftTimes(shift time.Duration) Frame {
	f.Earliest, f.Latest = f.Earliest.Add(shift), f.Latest.Add(shift)
	return f
}

// RemoveClockSteps returns the gap as a run sees it whose times include the first runStepCount of steps. No frame was
// captured during a forward step, so the video on the other side of one is closer than its times say.
func (g Gap) RemoveClockSteps(steps []clock.Step, runStepCount int) Gap {
	original := g.Interval
	for index, step := range steps {
		switch size := step.GetSize(); {
		case !containsStep(original, step):
		case index < runStepCount:
			g.Start, g.Left, g.Next = g.Start.Add(size), ShiftFrames(g.Left, size), g.Next.shiftTimes(size)
			g.followsStep = true
		case g.End != clock.MaxTime:
			g.End, g.Right = g.End.Add(-size), ShiftFrames(g.Right, -size)
		}
	}
	return g
}

// containsStep allows for a writer that took the step at its next keyframe, which can be after step.After.
func containsStep(gap clock.Interval, step clock.Step) bool {
	const maxGOPDuration = 65 * time.Second
	excess := gap.End.Sub(gap.Start) - step.GetSize()
	if step.IsInitial || step.GetSize() < 0 || excess < -stepTolerance || gap.End < step.Before {
		return false
	}
	return gap.Start < step.After.Add(-stepTolerance) ||
		excess < stepTolerance && gap.Start < step.Before.Add(maxGOPDuration)
}
