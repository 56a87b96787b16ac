package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// stealCPU models virtual machines on shared hosts. Nine in ten have 2 to 3 times the CPU that their cameras need, and
// the others 1.3 to 1.8 times. About every 10 s each one stalls, the slow ones for up to 900 ms.
func (s *simulation) stealCPU(end float64) {
	for index, n := range s.nodes {
		factor, maxStall := 2+s.random.Float64(), 0.4
		if index%10 == 1 {
			factor, maxStall = 1.3+0.5*s.random.Float64(), 0.9
		}
		n.cores = factor * n.computeRequiredCores()
		for at := 10 * s.random.Float64(); at < end; at += 2 + 8*s.random.ExpFloat64() {
			duration := maxStall * s.random.Float64()
			s.schedule(at, func() { n.stalledUntil = at + duration })
		}
	}
}

// countMoves counts the moves from start on whose reason is not cluster.MoveOwnerDead.
func (s *simulation) countMoves(start float64) (count int) {
	for _, c := range s.cameras {
		for _, move := range c.moves {
			if move.Time >= clock.FromStd(toTime(start)) && move.Reason != cluster.MoveOwnerDead {
				count++
			}
		}
	}
	return count
}

func skipWithRaceDetector(t *testing.T) {
	if hasRaceDetector() {
		t.Skip("the simulation has one goroutine, and `make test` runs it again without -race")
	}
	t.Parallel()
}

func TestPlannerSettlesOnMachinesOfUnevenSpeed(t *testing.T) {
	skipWithRaceDetector(t)
	const minuteCount = 3
	for seed := range *seedCount {
		s := newSimulation(converged, seed, minuteCount*60, 0.05, false)
		s.stealCPU(minuteCount * 60)
		s.runUntil(minuteCount * 60)
		result := s.computeOutcome()
		t.Logf("seed %d: %+.3v, %d trials", seed, result, s.trialCount)
		assert.LessOrEqual(t, result.moveCount, minuteCount*converged.cameraCount/1000)
		assert.Less(t, result.otherLag, 5.0)
		assert.Zero(t, result.otherLoss+result.criticalLoss)
	}
}

// stealCPUInBursts gives each node 2.4 times the CPU that its cameras need, of which its host steals a share that changes
// about every 2 s. The mean is 10%, and 40% on every tenth host, where a burst can take 85%.
func (s *simulation) stealCPUInBursts(end float64) {
	for index, n := range s.nodes {
		cores, meanShare := 2.4*n.computeRequiredCores(), 0.1
		if index%10 == 1 {
			meanShare = 0.4
		}
		for at := faultTime; at < end; at += 1 + 2*s.random.Float64() {
			stolenShare := min(meanShare*2.2*s.random.Float64(), 0.85)
			s.schedule(at, func() { n.cores = cores * (1 - stolenShare) })
		}
	}
}

func TestMachinesWhoseCPUIsStolenInBurstsAreNotEmptiedRepeatedly(t *testing.T) {
	skipWithRaceDetector(t)
	const minuteCount = 5
	for seed := range *seedCount {
		s := newSimulation(converged, seed, minuteCount*60, 0.05, false)
		s.stealCPUInBursts(minuteCount * 60)
		var slowCameraCount int
		for index := 1; index < len(s.nodes); index += 10 {
			slowCameraCount += s.countOwned(s.nodes[index])
		}
		s.runUntil(minuteCount * 60)
		result := s.computeOutcome()
		t.Logf("seed %d: %+.3v, %d trials", seed, result, s.trialCount)
		assert.LessOrEqual(t, result.moveCount, slowCameraCount)
		assert.Less(t, result.otherLag, 5.0)
		assert.Zero(t, result.otherLoss+result.criticalLoss)
	}
}

func TestShareOfASlowMachineFollowsItsCapacity(t *testing.T) {
	skipWithRaceDetector(t)
	const settlingTime, duration = 60, 300
	for seed := range *seedCount {
		s := newSimulation(sixNodes, seed, duration, 0, false)
		slow := s.nodes[0]
		share, cores := s.countOwned(slow), slow.cores
		slow.cores = 0.85 * slow.computeRequiredCores()
		s.runUntil(duration)
		result := s.computeOutcome()
		t.Logf("seed %d: %+.3v, %d trials, %d of %d cameras remain", seed, result, s.trialCount, s.countOwned(slow), share)
		assert.Greater(t, s.countOwned(slow), share/4)
		assert.LessOrEqual(t, s.countMoves(settlingTime), 1)
		assert.Less(t, result.otherLag, 5.0)

		slow.cores = cores
		s.growHistory(2 * duration)
		s.runUntil(2 * duration)
		assert.InEpsilon(t, share, s.countOwned(slow), 0.25, "the machine has recovered")
	}
}

// growHistory lets the simulation run until end.
func (s *simulation) growHistory(end float64) {
	for _, c := range s.cameras {
		c.storedAt = slices.Concat(c.storedAt, make([]float32, int(end-s.now)*samplesPerSecond))
	}
}

// A third of the machines fail. The leader is slow, so that some successors need seconds for their takeovers.
func TestLatenessFromAFailoverMovesNoCameraAgain(t *testing.T) {
	skipWithRaceDetector(t)
	const duration = 35
	for seed := range *seedCount {
		s := newSimulation(converged, seed, duration, 0, true)
		s.runUntil(faultTime)
		for index, n := range s.nodes {
			n.cores, n.takeoverDuration = (2+s.random.Float64())*n.computeRequiredCores(), 0.5
			if index%5 == 0 {
				n.takeoverDuration = 4
			}
		}
		faults["rack"](s, faultTime+1)
		s.runUntil(duration)
		t.Logf("seed %d: %+.3v, %d trials", seed, s.computeOutcome(), s.trialCount)
		for _, c := range s.cameras {
			assert.False(t, slices.ContainsFunc(c.moves, func(move cluster.Move) bool {
				return isUnplanned(move) && move.Reason != cluster.MoveOwnerDead
			}), "camera %s", c.stored.ID)
		}
		assert.Less(t, s.computeOutcome().otherLag, 5.0)
	}
}

func TestFailoverGivesFewerCamerasToMachinesThatWaitForACPU(t *testing.T) {
	skipWithRaceDetector(t)
	s := newSimulation(converged, 1, 20, 0, true)
	slow, fast := s.nodes[1], s.nodes[2]
	slow.cores = 1.1 * slow.computeRequiredCores()
	s.runUntil(15)
	slowCount, fastCount := s.countOwned(slow), s.countOwned(fast)
	faults["rack"](s, 15)
	s.runUntil(17)
	assert.Less(t, s.countOwned(slow)-slowCount, (s.countOwned(fast)-fastCount)*2/3)
}

// The slow machines keep up with their own cameras, and their wait for a CPU is that of the others.
func TestCamerasAvoidMachinesWhoseCPUIsStolen(t *testing.T) {
	s := newSimulation(sixNodes, 1, 90, 0, true)
	loaded, returning := s.nodes[1], s.nodes[0]
	loaded.stolenShare, returning.stolenShare = 0.6, 0.6
	s.runUntil(faultTime)
	share := s.countOwned(loaded)
	assert.Zero(t, s.countMoves(warmUpDuration), "a machine that keeps up loses no camera")
	faults["rack"](s, faultTime)
	s.runUntil(faultTime + 10)
	assert.Equal(t, share, s.countOwned(loaded))
	s.startNode(returning)
	s.startNode(s.nodes[3])
	s.runUntil(90)
	assert.InDelta(t, 0.5, float64(s.countOwned(returning))/float64(s.countOwned(s.nodes[3])), 0.2)
}

func TestVaryingStolenTimeMovesNoAdmittedCamera(t *testing.T) {
	state, reports := placeCameras(6, 0)
	reports["capture-0"].Capture.StolenShare = 0.6
	Plan(state, reports, toTime(1))
	for index := range 240 {
		camera := cluster.Camera{ID: fmt.Sprint(index), Spec: cluster.CameraSpec{BitrateMbps: 4}}
		camera.Owner = PlaceCamera(state, &camera).Owner
		camera.Epochs = []cluster.Epoch{{Owner: camera.Owner}}
		state.SetCamera(&camera)
	}
	reports["capture-0"].Capture.StolenShare = 0
	assert.Empty(t, Plan(state, reports, toTime(2)))
}

// The machine stalls, catches up for a moment, and then gets no CPU at all.
func TestTrialsOfAStarvedMachineOutlastItsTimelyMoments(t *testing.T) {
	s := newSimulation(sixNodes, 1, 30, 0, false)
	starved := s.nodes[0]
	starved.cores = 1.3 * starved.computeRequiredCores()
	s.schedule(faultTime, func() { starved.stalledUntil = faultTime + 1.6 })
	s.schedule(faultTime+8, func() { starved.stalledUntil, starved.mutedUntil = faultTime+14, faultTime+14 })
	s.runUntil(30)
	result := s.computeOutcome()
	t.Logf("%+.3v, %d trials", result, s.trialCount)
	assert.Less(t, result.otherLag, 5.0)
	assert.Zero(t, result.otherLoss)
}

func TestReturningCameraStaysWithAnOwnerThatRedialsLate(t *testing.T) {
	s := newSimulation(threeNodes, 1, 45, 0, false)
	s.runUntil(faultTime)
	for _, c := range s.cameras[:15] {
		c.offlineUntil, c.ownerDelay = faultTime+5+20*s.random.Float64(), 1.2
	}
	s.runUntil(45)
	assert.Zero(t, s.countMoves(faultTime))
}

func TestRebalancingWaitsForTheTakeoversOfAFailover(t *testing.T) {
	state, reports := placeCameras(6, 120)
	state.SetNode(cluster.Node{Name: "empty", Machine: "empty", Role: cluster.RoleCapture, State: cluster.NodeActive})
	reports["empty"], reports["capture-0"] = reports["capture-1"], Report{Silence: time.Minute}
	storeMoves := func(moves []Change, isSealed bool) {
		for _, move := range moves {
			camera := cluster.Camera{ID: move.Camera, Owner: move.Owner, Epochs: []cluster.Epoch{{Owner: "capture-0"}, {Owner: move.Owner}}}
			if camera.Spec.BitrateMbps = 4; isSealed {
				camera.Epochs[0].Seal = &cluster.Seal{}
			}
			state.SetCamera(&camera)
		}
	}
	hasTrial := func(change Change) bool { return change.Candidate != "" }
	moves := slices.DeleteFunc(Plan(state, reports, toTime(10)), func(change Change) bool { return change.Move == nil })
	storeMoves(moves, false)
	assert.False(t, slices.ContainsFunc(Plan(state, reports, toTime(11)), hasTrial))
	storeMoves(moves, true)
	assert.True(t, slices.ContainsFunc(Plan(state, reports, toTime(12)), hasTrial))
}
