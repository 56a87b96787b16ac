package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newYieldSimulation adds frequent moves between running nodes, some with an outage of control, to the random faults.
func newYieldSimulation(seed uint64, m mutation) *simulation {
	s := newRandomSimulation(seed, m)
	s.yieldShare = 0.8
	for range 6 {
		s.scheduleEvent(s.drawDuration(20*time.Second), func() {
			s.assignOwner(drawItem(s, s.cameraIDs), drawItem(s, s.captures))
			if s.drawBool(0.3) {
				s.scheduleEvent(s.drawDuration(500*time.Millisecond), func() { s.stopControl(s.drawDuration(maxFaultDuration)) })
			}
		})
	}
	return s
}

func TestSimulationWithYields(t *testing.T) { runSeeds(t, *seedCount/4, newYieldSimulation) }

func TestSimulationDetectsYieldWithoutDrain(t *testing.T) {
	for seed := uint64(1); seed <= 200; seed++ {
		if err := newYieldSimulation(seed, withoutDrain).runRandomFaults(); err != nil {
			require.ErrorContains(t, err, "lost:")
			return
		}
	}
	t.Fatal("no seed up to 200 has a violation")
}

// measureMoveWithFault moves a camera between running nodes, and injects a fault after each of many delays. It returns the
// longest time for which the camera then had no acknowledgement.
func measureMoveWithFault(t *testing.T, yieldShare float64, injectFault func(*simulation)) (longest time.Duration) {
	const faultDuration = 3 * time.Second
	for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 4 * time.Millisecond {
		s := newSimulation(1, layout{recordCount: 4, nodesetSize: 4, cameraCount: 1})
		for _, record := range s.records {
			record.syncLatency = 100 * time.Millisecond
		}
		s.runFor(time.Second + delay)
		s.yieldShare = yieldShare
		s.assignOwner(s.cameraIDs[0], s.captures[1])
		s.runFor(delay + 100*time.Millisecond)
		injectFault(s)
		s.runFor(faultDuration)
		longest = max(longest, s.GetClusterTime().Sub(s.acknowledgedUntil[s.cameraIDs[0]]))
		s.runFor(2 * maxFaultDuration)
		require.NotNil(t, s.getFirstEpoch().Seal)
		requireValidLogs(t, s)
	}
	return longest
}

func TestFaultAtAnyInstantOfAYieldLeavesAWriter(t *testing.T) {
	for name, injectFault := range map[string]func(*simulation){
		"control": func(s *simulation) { s.stopControl(maxFaultDuration) },
		"two members": func(s *simulation) {
			s.getMember(0).crashFor(maxFaultDuration)
			s.getMember(1).crashFor(maxFaultDuration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.Greater(t, measureMoveWithFault(t, 0, injectFault), 3*time.Second, "with a fence")
			require.Less(t, measureMoveWithFault(t, 1, injectFault), time.Second)
		})
	}
}

func TestSuccessorFencesAWriterThatCannotYield(t *testing.T) {
	s := startRecording(4, 1)
	s.yieldShare, s.captures[0].pausedUntil = 1, s.now+forever
	s.assignOwner(s.cameraIDs[0], s.captures[1])
	s.runFor(2 * time.Second)
	requireRecording(t, s)
	requireValidLogs(t, s)
}

func TestWriterContinuesIfItsSuccessorDiesDuringAYield(t *testing.T) {
	s := startRecording(4, 1)
	for _, record := range s.records {
		record.syncLatency = 900 * time.Millisecond
	}
	s.runFor(2 * time.Second)
	s.yieldShare = 1
	s.assignOwner(s.cameraIDs[0], s.captures[1])
	for len(s.cameras[s.cameraIDs[0]].Epochs) < 2 {
		s.runFor(time.Millisecond)
	}
	s.runFor(30 * time.Millisecond)
	s.captures[1].crashFor(forever)
	for _, record := range s.records {
		record.syncLatency = normalSyncLatency
	}
	s.runFor(3 * time.Second)
	require.Nil(t, s.getFirstEpoch().Seal)
	requireRecording(t, s)
}
