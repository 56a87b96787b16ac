package planner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

// assertTimelyVideo checks each sample of c from start until 8 s ago.
func (s *simulation) assertTimelyVideo(t *testing.T, c *simulatedCamera, start float64) {
	for index := getSampleIndex(start); index < getSampleIndex(s.now-8); index++ {
		captured, storedAt := float64(index)/samplesPerSecond, float64(c.storedAt[index])
		if !assert.True(t, storedAt != 0 && storedAt-captured < 5, "camera %s: the video of %.1f s was stored at %.1f s",
			c.stored.ID, captured, storedAt) {
			return
		}
	}
}

func TestStandbyThatHasACamerasOnlySessionBecomesItsOwner(t *testing.T) {
	const duration = 40
	small := layout{nodeCount: 3, cameraCount: 24, slotCount: 2, cores: 5, linkMbps: 1500}
	for name, trigger := range map[string]func(*simulation){
		"reboot": func(s *simulation) {
			for _, c := range s.cameras {
				c.offlineUntil = s.now + 1
			}
			s.runUntil(s.now + 1)
			for _, n := range s.nodes {
				for _, session := range n.sessions {
					session.dialAt = s.now + redialInterval*s.random.Float64()
				}
			}
		},
		"drain": func(s *simulation) { s.setState(s.nodes[0], cluster.NodeDraining) },
	} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				s := newSimulation(small, seed, duration, 1, false)
				for _, n := range s.nodes {
					for _, session := range n.sessions {
						session.camera.allowsOneSession = true
						if session.camera.stored.Owner != n.stored.Name {
							session.disconnect(0)
						}
					}
				}
				s.runUntil(faultTime)
				trigger(s)
				s.runUntil(duration)
				for _, c := range s.cameras {
					s.assertTimelyVideo(t, c, duration-15)
				}
			})
		}
	}
}

func TestOwnerIsNotImpairedByCamerasWhoseOnlySessionTheStandbyHas(t *testing.T) {
	const duration = 40
	s := newSimulation(layout{nodeCount: 3, cameraCount: 24, slotCount: 2, cores: 5, linkMbps: 1500}, 1, duration, 1, false)
	s.runUntil(faultTime)
	owner := s.nodes[0]
	for _, session := range owner.sessions {
		if session.camera.stored.Owner == owner.stored.Name {
			session.camera.allowsOneSession = true
			session.disconnect(s.now)
		}
	}
	for s.now < duration {
		s.runUntil(s.now + stepDuration)
		require.False(t, s.state.GetCondition(owner.stored.Name).IsImpaired, "at %.1f s", s.now)
	}
	for _, c := range s.cameras {
		s.assertTimelyVideo(t, c, faultTime)
	}
}

func TestCamerasThatRefuseOnlyTheirOwnerMoveToOtherNodes(t *testing.T) {
	const duration = 40
	s := newSimulation(layout{nodeCount: 3, cameraCount: 48, slotCount: 2, cores: 5, linkMbps: 1500}, 1, duration, 0, false)
	s.runUntil(faultTime)
	owner := s.nodes[0]
	owner.isRejected, owner.isRejectedByCameras = true, true
	for _, session := range owner.sessions {
		session.disconnect(s.now)
	}
	s.runUntil(duration)
	for _, c := range s.cameras {
		s.assertTimelyVideo(t, c, faultTime+4)
	}
}

func TestOfflineCamerasKeepNoNeighborAtAnOwnerThatCannotReachIt(t *testing.T) {
	const duration = 60
	small := layout{nodeCount: 3, cameraCount: 48, slotCount: 2, cores: 5, linkMbps: 1500}
	for _, test := range []struct{ criticalShare, outageAge, maxLoss float64 }{
		{0, 15, 4}, {1, 15, 0}, {0, 0, 12}, {1, 0, 0},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s := newSimulation(small, 1, duration, test.criticalShare, false)
			s.runUntil(faultTime)
			for _, n := range s.nodes {
				n.nextHeartbeat = s.now // The leader hears of all outages at once.
				for _, c := range s.state.nodesByName[n.stored.Name].cameras[:5] {
					s.byID[c.id].offlineUntil = duration
				}
			}
			s.runUntil(faultTime + test.outageAge)
			c := s.byID[s.state.nodesByName[s.nodes[0].stored.Name].cameras[5].id]
			c.unreachableFrom = s.nodes[0]
			s.runUntil(duration)
			s.assertTimelyVideo(t, c, faultTime+test.outageAge+test.maxLoss)
		})
	}
}

func TestEarlierOutageDoesNotDelayACamerasMove(t *testing.T) {
	const outageEnd, duration = 200, 240
	s := newSimulation(layout{nodeCount: 3, cameraCount: 12, slotCount: 2, cores: 5, linkMbps: 1500}, 1, duration, 0, false)
	s.runUntil(faultTime)
	c := s.cameras[0]
	c.offlineUntil = outageEnd
	s.runUntil(outageEnd + 5)
	c.unreachableFrom = s.byName[c.stored.Owner]
	s.runUntil(duration)
	s.assertTimelyVideo(t, c, outageEnd+5+4)
}
