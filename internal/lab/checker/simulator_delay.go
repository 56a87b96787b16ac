package checker

import "time"

// MaxDelayedShare of a run's camera-seconds may be exempt because a simulator was behind. Above it the run is invalid.
const MaxDelayedShare = 0.005

// listDelayedIntervals returns the disjoint intervals in which the camera is faulty because of its simulator. After a
// delay it gets as long again to send its backlog, up to cameraRecoveryTime, and one GOP.
func (c *CameraTruth) listDelayedIntervals() (intervals []Interval) {
	for _, delay := range c.SimulatorDelays {
		faulty := Interval{delay.Start - cameraFaultMargin, delay.End + min(delay.Length(), cameraRecoveryTime) + c.GOP}
		if last := len(intervals) - 1; last >= 0 && faulty.Start <= intervals[last].End {
			intervals[last].End = max(intervals[last].End, faulty.End)
		} else {
			intervals = append(intervals, faulty)
		}
	}
	return intervals
}

// ComputeDelayedShare returns the share of the camera-seconds that is exempt because a simulator was behind.
func (t *Truth) ComputeDelayedShare() float64 {
	var delayed, total time.Duration
	for _, camera := range t.Cameras {
		total += max(0, t.Duration-camera.CheckedFrom)
		for _, faulty := range camera.listDelayedIntervals() {
			delayed += max(0, min(faulty.End, t.Duration)-max(faulty.Start, camera.CheckedFrom))
		}
	}
	return float64(delayed) / float64(max(total, 1))
}
