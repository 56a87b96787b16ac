package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestOnlyAFullUplinkLeavesNoTolerance(t *testing.T) {
	s := &State{now: time.Now(), waitLimit: minLateStorageWait}
	isOverdue := func(waitsForUplink bool, shedFraction float64) bool {
		c := &camera{id: "camera", owner: &node{}}
		c.owner.report.Capture = &cluster.CaptureReport{ShedFraction: shedFraction}
		c.owner.sessions = map[*camera]cluster.SessionReport{c: {StorageWait: time.Second, WaitsForUplink: waitsForUplink}}
		return s.isStorageOverdue(c)
	}
	require.True(t, isOverdue(true, 0))
	require.False(t, isOverdue(false, 0), "a stall")
	require.False(t, isOverdue(true, 0.5), "a shortage of CPU")
}
