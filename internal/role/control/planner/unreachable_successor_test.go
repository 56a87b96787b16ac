package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestDrainWhoseOnlySuccessorCannotReachTheCamerasKeepsRecording(t *testing.T) {
	const duration = 300
	for name, test := range map[string]struct {
		isRejected bool
		// Every camera is offline for outageDuration from outageStart.
		outageStart, outageDuration float64
		maxLostDuration             float64
	}{
		"packets are dropped": {false, 0, 0, 0}, "connections are refused": {true, 0, 0, 30},
		"an outage in the first trial": {false, faultTime, 2, 10}, "a short outage in a later trial": {false, faultTime + 6, 2, 4},
		"a long outage": {false, faultTime + 6, 30, 70},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(layout{nodeCount: 2, cameraCount: 20, slotCount: 2, cores: 5, linkMbps: 1500}, 1, duration, 0, false)
			drained, successor := s.nodes[0], s.nodes[1]
			for _, c := range s.cameras {
				s.storeAssignment(c, Assignment{Owner: drained.stored.Name})
			}
			s.killNode(successor)
			s.runUntil(faultTime)
			if successor.isRejected = test.isRejected; !test.isRejected {
				successor.cutSiteCount = len(s.siteMbps)
			}
			s.startNode(successor)
			drained.stored.State = cluster.NodeDraining
			s.state.SetNode(drained.stored)
			for _, c := range s.cameras {
				s.schedule(test.outageStart, func() { c.offlineUntil = test.outageStart + test.outageDuration })
			}
			for s.now < duration {
				s.runUntil(s.now + 0.1)
				remainingCount := s.countOwned(drained) + s.state.CountUntestedMoves(drained.stored.Name)
				require.True(t, remainingCount > 0 || test.outageDuration > 2, "the drain looks finished at %.1f s", s.now)
			}
			for _, c := range s.cameras {
				samples, lostCount := c.storedAt[getSampleIndex(faultTime):getSampleIndex(duration-5)], 0
				for _, storedAt := range samples {
					if storedAt == 0 {
						lostCount++
					}
				}
				require.LessOrEqual(t, float64(lostCount)/samplesPerSecond, test.maxLostDuration, "camera %s", c.stored.ID)
			}

			successor.isRejected, successor.cutSiteCount = false, 0
			for _, c := range s.cameras {
				c.storedAt = append(c.storedAt, make([]float32, 2*duration*samplesPerSecond)...)
			}
			s.runUntil(3 * duration)
			require.Zero(t, s.countOwned(drained))
		})
	}
}

func TestRefusedStandbyIsReplacedUnlessTheCameraAllowsOneSession(t *testing.T) {
	const duration = 120
	for _, allowsOneSession := range []bool{false, true} {
		s := newSimulation(layout{nodeCount: 3, cameraCount: 1, slotCount: 2, cores: 5, linkMbps: 1500}, 1, duration, 1, false)
		c := s.cameras[0]
		owner, standby := c.stored.Owner, s.byName[c.stored.Standby]
		c.allowsOneSession, standby.isRejected = allowsOneSession, true
		standby.sessions[0].disconnect(0)
		s.runUntil(duration)
		require.Equal(t, owner, c.stored.Owner)
		require.Equal(t, allowsOneSession, c.stored.Standby == standby.stored.Name)
		require.LessOrEqual(t, s.trialCount, 6)
		require.False(t, s.state.cameras[c.stored.ID].backoff.isActive(s.state.now))
	}
}
