package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

// overloadAllNodes leaves each node 50 to 100% of the CPU that its cameras need, from start until end.
func (s *simulation) overloadAllNodes(start, end float64) {
	s.echoLossShare = 0.9
	for _, n := range s.nodes {
		mbps := 8e-6 * float64(s.state.nodesByName[n.stored.Name].demand.MainBytesPerSecond)
		cores := (0.5 + 0.5*s.random.Float64()) * mbps * (1.25*receiveCost + encodeCost)
		s.schedule(start, func() { n.cores = cores })
		s.schedule(end, func() { n.cores = s.cores })
	}
}

func TestSharedOverloadStopsMovesExceptFromDeadNodes(t *testing.T) {
	if hasRaceDetector() {
		t.Skip("the simulation has one goroutine, and `make test` runs it again without -race")
	}
	const reactionTime, killTime, endTime = 4, 25, 40
	for seed := range max(*seedCount, 3) {
		s := newSimulation(converged, seed, endTime+20, 0, false)
		s.overloadAllNodes(faultTime, endTime)
		s.runUntil(faultTime + reactionTime)
		initialTrialCount, initialMoveCount := s.trialCount, s.computeOutcome().moveCount
		s.runUntil(killTime)
		t.Logf("seed %d: %d trials and %d moves", seed, s.trialCount, s.computeOutcome().moveCount)
		require.Equal(t, initialTrialCount, s.trialCount)
		require.Less(t, s.computeOutcome().moveCount-initialMoveCount, converged.cameraCount/converged.nodeCount)

		s.killNode(s.nodes[0])
		s.runUntil(killTime + deathFactor*maxSilenceLimit.Seconds() + 1)
		require.Zero(t, s.countOwned(s.nodes[0]))

		s.runUntil(endTime + 20)
		for _, c := range s.cameras {
			require.NotZero(t, c.storedAt[getSampleIndex(s.now-3)], "camera %s is not recorded", c.stored.ID)
			for _, move := range c.moves {
				require.True(t, move.Reason != cluster.MoveOwnerDead || move.From == s.nodes[0].stored.Name ||
					move.Time.Std().Before(toTime(faultTime+reactionTime)), "%+v", move)
			}
		}
	}
}

// Three machines keep 10% more CPU than their cameras need, and each in turn gets none for 1.2 s.
func TestEquallyStarvedNodesAreNotDeclaredDeadInTurn(t *testing.T) {
	const endTime = 60.0
	s := newSimulation(threeNodes, 1, endTime+20, 0, false)
	for index, n := range s.nodes {
		n.cores = 1.1 * n.computeRequiredCores()
		s.schedule(faultTime, func() { n.stalledUntil = faultTime + 0.9 })
		for at := faultTime + 4 + 5*float64(index); at < endTime; at += 15 {
			s.schedule(at, func() { n.stalledUntil, n.mutedUntil = at+1.2, at+1.2 })
		}
	}
	s.runUntil(endTime)
	result := s.computeOutcome()
	t.Logf("%+.3v, %d trials", result, s.trialCount)
	require.NotContains(t, s.listReasons(), cluster.MoveOwnerDead)
	require.Less(t, result.otherLag, 5.0)
	require.Zero(t, result.otherLoss)

	s.markVictims(s.nodes[0])
	s.killNode(s.nodes[0])
	s.runUntil(endTime + deathFactor*maxSilenceLimit.Seconds() + 0.5)
	require.Zero(t, s.countOwned(s.nodes[0]))
}

func TestStallOfAMachineWhoseCPUIsStolenMovesNoCamera(t *testing.T) {
	s := newSimulation(threeNodes, 1, 40, 0, false)
	for _, n := range s.nodes {
		n.stolenShare = 0.65
	}
	s.schedule(faultTime, func() { s.nodes[0].stalledUntil, s.nodes[0].mutedUntil = faultTime+1.6, faultTime+1.6 })
	s.runUntil(20)
	require.Zero(t, s.computeOutcome().moveCount)

	s.failNode(1, 20, s.killNode)
	s.runUntil(40)
	result := s.computeOutcome()
	require.LessOrEqual(t, result.victimLoss, 2.5, "the trials have kept the video")
	require.Less(t, max(result.victimLag, result.otherLag), 5.0)
}
