package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

// assessStorageWaits returns the urgency of a camera after one heartbeat for each of waits.
func assessStorageWaits(waitsForUplink bool, shedFraction float64, waits ...time.Duration) urgency {
	s, c := &State{now: toTime(100), waitLimit: minLateStorageWait}, &camera{id: "camera", owner: &node{}}
	c.owner.report.Capture = &cluster.CaptureReport{ShedFraction: shedFraction}
	for _, wait := range waits {
		s.now = s.now.Add(toDuration(heartbeatInterval))
		c.owner.sessions = map[*camera]cluster.SessionReport{c: {StorageWait: wait, WaitsForUplink: waitsForUplink}}
		c.recordDelays(c.owner.sessions[c], s.now)
	}
	return s.assessStorage(c)
}

func TestOnlyAFullUplinkLeavesNoTolerance(t *testing.T) {
	require.Equal(t, urgencyRequired, assessStorageWaits(true, 0, time.Second))
	require.Equal(t, urgencyLate, assessStorageWaits(false, 0, time.Second), "a stall")
	require.Equal(t, urgencyLate, assessStorageWaits(true, 0.5, time.Second), "a shortage of CPU")
}

func TestFirstReportAfterAStallMovesNoCamera(t *testing.T) {
	const wait, step = 2200 * time.Millisecond, 200 * time.Millisecond
	require.Equal(t, urgencyLate, assessStorageWaits(false, 0, 0, wait))
	require.Equal(t, urgencyNone, assessStorageWaits(false, 0, 0, wait, wait+step, wait-step), "the owner catches up")
	require.Equal(t, urgencyOverdue, assessStorageWaits(false, 0, 0, wait, wait+step, wait+2*step))
}
