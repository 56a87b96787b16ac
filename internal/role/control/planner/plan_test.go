package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

var sixNodes = layout{name: "six", nodeCount: 6, cameraCount: 180, slotCount: 1, cores: 5, linkMbps: 1500}

func (s *simulation) setState(n *simulatedNode, state cluster.NodeState) {
	n.stored.State = state
	s.state.SetNode(n.stored)
}

func (s *simulation) listReasons() (reasons []cluster.MoveReason) {
	for _, c := range s.cameras {
		for _, move := range c.moves {
			reasons = append(reasons, move.Reason)
		}
	}
	slices.Sort(reasons)
	return slices.Compact(reasons)
}

// restartGracefully stops n once it has no session, as SIGTERM does, and starts it again after 2 s.
func (s *simulation) restartGracefully(t *testing.T, n *simulatedNode) {
	n.isStopping = true
	for deadline := s.now + 10; len(n.sessions) > 0; s.runUntil(s.now + 0.1) {
		require.Less(t, s.now, deadline, "%s still has %d sessions", n.stored.Name, len(n.sessions))
	}
	s.killNode(n)
	s.runUntil(s.now + 2)
	s.startNode(n)
	s.runUntil(s.now + 1)
}

func TestRollingRestartLosesNoVideo(t *testing.T) {
	for _, l := range []layout{twoNodes, threeNodes, sixNodes} {
		s := newSimulation(l, 1, 100, 0.5, false)
		s.runUntil(5)
		for _, n := range s.nodes {
			s.restartGracefully(t, n)
		}
		s.runUntil(100)
		result := s.computeOutcome()
		assert.Zero(t, result.otherLoss+result.criticalLoss, l.name)
		assert.Less(t, result.otherLag, 3.0, l.name)
		assert.Equal(t, []cluster.MoveReason{cluster.MoveDrain, cluster.MoveRebalance}, s.listReasons(), l.name)
		for _, n := range s.nodes {
			assert.InEpsilon(t, l.cameraCount/l.nodeCount, s.countOwned(n), 0.4, l.name)
		}
	}
}

func TestCriticalCamerasKeepTwoSessionsWithVideoThroughADrain(t *testing.T) {
	for _, hasRacks := range []bool{false, true} {
		s := newSimulation(sixNodes, 1, 20, 1, hasRacks)
		s.runUntil(5)
		s.setState(s.nodes[0], cluster.NodeDraining)
		for s.now < 15 {
			s.runUntil(s.now + 0.1)
			for _, c := range s.cameras {
				streaming := slices.DeleteFunc(slices.Clone(c.sessions), func(session *simulatedSession) bool {
					return session.receivedUntil < session.firstKeyframe
				})
				require.GreaterOrEqual(t, len(streaming), 2, "camera %s at %.1f s", c.stored.ID, s.now)
				require.NotEqual(t, s.byName[c.stored.Owner].stored.GetFailureDomain(),
					s.byName[c.stored.Standby].stored.GetFailureDomain())
			}
		}
		assert.Empty(t, s.nodes[0].sessions)
	}
}

func TestDrainMovesCamerasThatAreOfflineOrAllowOneSession(t *testing.T) {
	s := newSimulation(threeNodes, 1, 30, 0, false)
	for index, c := range s.cameras {
		c.allowsOneSession = index%2 == 0
		if index%5 == 0 {
			c.isFaulty, c.offlineUntil = true, 1000
		}
	}
	s.runUntil(10)
	s.markVictims(s.nodes[0])
	s.setState(s.nodes[0], cluster.NodeDraining)
	s.runUntil(14)
	require.Zero(t, s.countOwned(s.nodes[0]))
	s.runUntil(30)
	assert.Less(t, s.computeOutcome().victimLoss, 1.5)
	for _, c := range s.cameras {
		if len(c.moves) > 0 && !c.isFaulty {
			assert.Equal(t, c.allowsOneSession, c.moves[0].ClosesFirst, c.stored.ID)
		}
	}
}

func TestNoTrialCompetesForTheOnlySessionAfterAMove(t *testing.T) {
	s := newSimulation(threeNodes, 1, 20, 0, false)
	for _, c := range s.cameras {
		c.allowsOneSession, c.halfOpenUntil = true, 11.5 // The cameras take about a second to free their sessions.
	}
	s.runUntil(10)
	drainedCount := s.countOwned(s.nodes[0])
	s.setState(s.nodes[0], cluster.NodeDraining)
	s.runUntil(20)
	assert.Zero(t, s.countOwned(s.nodes[0]))
	assert.Equal(t, drainedCount, s.trialCount)
}

func TestDrainKeepsACameraThatNoOtherNodeReaches(t *testing.T) {
	s := newSimulation(threeNodes, 1, 40, 0, false)
	for _, c := range s.cameras {
		c.isFaulty = c.site == 0 && c.stored.Owner != "capture-0"
	}
	s.nodes[1].cutSiteCount, s.nodes[2].cutSiteCount = 1, 1
	s.setState(s.nodes[0], cluster.NodeDraining)
	s.runUntil(40)
	assert.Zero(t, s.computeOutcome().otherLoss)
	for _, c := range s.cameras {
		assert.False(t, c.site != 0 && c.stored.Owner == "capture-0", c.stored.ID)
	}
}

func TestStandbysMoveToAnotherFailureDomainOnceOneExists(t *testing.T) {
	s := newSimulation(sixNodes, 1, 40, 0.3, false)
	for index, n := range s.nodes {
		n.stored.Domain = fmt.Sprint("rack-", index/3)
		s.state.SetNode(n.stored)
	}
	s.runUntil(20)
	for _, c := range s.cameras {
		if standby := s.byName[c.stored.Standby]; c.stored.Spec.Priority == cluster.PriorityCritical {
			assert.NotEqual(t, s.byName[c.stored.Owner].stored.Domain, standby.stored.Domain)
		}
	}
	for _, n := range s.nodes[:3] {
		s.killNode(n)
	}
	s.runUntil(40)
	assert.Zero(t, s.computeOutcome().criticalLoss)
	for _, c := range s.cameras {
		if c.stored.Spec.Priority == cluster.PriorityCritical {
			assert.NotContains(t, []string{"", c.stored.Owner}, c.stored.Standby, "one domain still has three machines")
		}
	}
}

func TestStandbyReplacesAnOwnerThatRestartsBeforeItIsDead(t *testing.T) {
	s := newSimulation(threeNodes, 1, 30, 0.5, false)
	s.runUntil(10)
	s.killNode(s.nodes[0])
	s.runUntil(10.2)
	s.startNode(s.nodes[0])
	s.runUntil(30)
	assert.Zero(t, s.computeOutcome().criticalLoss)
	assert.Contains(t, s.listReasons(), cluster.MoveOwnerRestarted)
}

func TestOfflineCamerasDoNotMakeTheirOwnerFail(t *testing.T) {
	small := layout{nodeCount: 2, cameraCount: 6, slotCount: 1, cores: 5, linkMbps: 1500}
	s := newSimulation(small, 1, 3600, 0, false)
	s.runUntil(5)
	owned := slices.DeleteFunc(slices.Clone(s.cameras), func(c *simulatedCamera) bool {
		return c.stored.Owner != "capture-0"
	})
	for _, c := range owned[1:] {
		c.offlineUntil = 3000 + s.random.Float64()
	}
	s.runUntil(3600)
	assert.NotContains(t, s.listReasons(), cluster.MoveOwnerFailing)
	assert.NotContains(t, s.listReasons(), cluster.MoveReceiveLate)
	assert.Less(t, s.trialCount, 20*len(owned), "the trials back off")
}

func TestUnevenRecoveryFromAStorageOutageMovesNothing(t *testing.T) {
	s := newSimulation(threeNodes, 1, 50, 0, false)
	s.nodes[0].outboundMbps = 500
	for _, n := range s.nodes {
		s.schedule(10, func() { n.blockedSiteCount = len(s.siteMbps) })
		s.schedule(20, func() { n.blockedSiteCount = 0 })
	}
	s.runUntil(50)
	assert.Empty(t, slices.DeleteFunc(s.listReasons(), cluster.MoveReason.IsPlanned))
	assert.Zero(t, s.computeOutcome().otherLoss)
}

func TestDetectorOutageMovesNothingButIsolationDoes(t *testing.T) {
	s := newSimulation(threeNodes, 1, 60, 0, false)
	for index, n := range s.nodes { // The nodes notice the start and the end at different times.
		s.schedule(5+0.3*float64(index), func() { n.lacksDetector = true })
		s.schedule(15+0.3*float64(index), func() { n.lacksDetector = false })
	}
	s.runUntil(25)
	require.NotContains(t, s.listReasons(), cluster.MoveOwnerFailing)
	s.nodes[0].lacksDetector = true
	s.runUntil(28.5)
	require.Zero(t, s.countOwned(s.nodes[0]))
	s.runUntil(60)
	assert.Zero(t, s.countOwned(s.nodes[0]))
	assert.Zero(t, s.computeOutcome().otherLoss)
}

func TestFlappingNodeStopsGettingCameras(t *testing.T) {
	s := newSimulation(threeNodes, 1, 1200, 0, false)
	flapping := s.nodes[0]
	share := s.countOwned(flapping)
	for at := 10.0; at < 900; at += 65 {
		s.schedule(at, func() { s.killNode(flapping) })
		s.schedule(at+3, func() { s.startNode(flapping) })
	}
	s.runUntil(900)
	assert.LessOrEqual(t, s.computeOutcome().moveCount, 5*share, "14 restarts cost one failover and two refills")
	assert.True(t, s.state.GetCondition(flapping.stored.Name).IsFlapping)
	s.runUntil(1200)
	assert.InEpsilon(t, share, s.countOwned(flapping), 0.4)
}

func TestUndrainEndsTheBackoff(t *testing.T) {
	s := newSimulation(threeNodes, 1, 30, 0, false)
	s.setState(s.nodes[0], cluster.NodeDraining)
	s.runUntil(5)
	s.restartGracefully(t, s.nodes[0])
	s.setState(s.nodes[0], cluster.NodeActive)
	s.runUntil(25)
	assert.InEpsilon(t, 40, s.countOwned(s.nodes[0]), 0.4)
}

// placeCameras admits cameras with uneven bitrates, in sites of 800. A third of the nodes are twice as large.
func placeCameras(nodeCount, cameraCount int) (*State, map[string]Report) {
	state, reports := NewState(), map[string]Report{}
	for index := range nodeCount {
		name, cores := fmt.Sprint("capture-", index), float64(6+6*(index%3/2))
		state.SetNode(cluster.Node{
			Name: name, Machine: name, Role: cluster.RoleCapture, State: cluster.NodeActive,
			Capacity: cluster.Capacity{Cores: cores, NetworkBytesPerSecond: cores * 1e8, SetupSlotCount: 2},
		})
		reports[name] = Report{
			NodeReport: cluster.NodeReport{Capture: &cluster.CaptureReport{}}, ReceivedAt: toTime(0), Uptime: time.Hour,
		}
	}
	for index := range cameraCount {
		camera := cluster.Camera{
			ID: fmt.Sprint(index), Spec: cluster.CameraSpec{Site: fmt.Sprint(index / 800), BitrateMbps: float64(1 + index*7%9)},
		}
		if index%20 == 0 {
			camera.Spec.Priority = cluster.PriorityCritical
		}
		assignment := PlaceCamera(state, &camera)
		camera.Owner, camera.Standby, camera.Epochs = assignment.Owner, assignment.Standby,
			[]cluster.Epoch{{Owner: assignment.Owner}}
		state.SetCamera(&camera)
	}
	return state, reports
}

func TestAdmissionFollowsCapacityAndSpreadsSites(t *testing.T) {
	state, reports := placeCameras(27, 6000)
	const totalCores = 18*6 + 9*12
	var totalBitrate float64
	for _, n := range state.nodes {
		totalBitrate += float64(n.demand.MainBytesPerSecond)
	}
	for _, n := range state.nodes {
		share := n.Capacity.Cores / totalCores
		assert.LessOrEqual(t, float64(n.demand.MainBytesPerSecond), 1.05*share*totalBitrate)
		for _, site := range state.sites {
			assert.LessOrEqual(t, float64(site.cameraCounts[n]), 1.4*share*800)
		}
	}
	assert.Empty(t, Plan(state, reports, toTime(1)), "a fresh placement needs no rebalancing")
}

// BenchmarkDesignLimit has 24,000 cameras on 600 capture nodes.
func BenchmarkDesignLimit(b *testing.B) {
	b.Run("admission", func(b *testing.B) {
		for b.Loop() {
			placeCameras(600, 24_000)
		}
	})
	b.Run("idle-plan", func(b *testing.B) {
		state, reports := placeCameras(600, 24_000)
		for now := 0.0; b.Loop(); now += 0.1 {
			Plan(state, reports, toTime(now))
		}
	})
	b.Run("plan-for-200-dead-nodes", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			state, reports := placeCameras(600, 24_000)
			for _, n := range state.nodes[:200] {
				reports[n.Name] = Report{Silence: time.Minute}
			}
			b.StartTimer()
			require.NotEmpty(b, Plan(state, reports, toTime(1)))
		}
	})
}
