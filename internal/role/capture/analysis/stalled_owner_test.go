package analysis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// runStalledOwner stalls an owner without a standby for 1.4 s, as a person enters. Control starts a trial after 0.5 s and
// moves the camera after 1 s. The owner's polls fail for up to 0.6 s more. Its first result follows its resumption by
// resultDelaySteps, and its view by viewDelaySteps. It reports whether the person has several IDs, which must be linked.
func runStalledOwner(t *testing.T, s *simulation, seed, resultDelaySteps, viewDelaySteps int) bool {
	const stallStep, trialStep, moveStep, resumeStep = 50, 55, 60, 64
	owner, entryStep := s.nodes[0], s.drawSteps(stallStep, resumeStep)
	person := &simulatedPerson{entryStep: entryStep, exitStep: entryStep + 2*stepsPerSecond, x: 0.3, alertSteps: map[string]int{}}
	s.persons, s.storageOutage = []*simulatedPerson{person}, [2]int{}
	s.run(t, seed, func() {
		owner.lacksSubstream = stallStep <= s.step && s.step < resumeStep+resultDelaySteps
		switch s.step {
		case stallStep:
			owner.stallEnd, owner.pollOutageEnd, owner.viewStep = resumeStep, resumeStep+s.drawSteps(0, 6), resumeStep+viewDelaySteps
		case trialStep:
			s.camera.Candidate = "b"
			s.sendViews()
		case moveStep:
			s.moveCamera("b", cluster.MoveOwnerDead)
		}
	})
	alerts := person.alerts
	if len(alerts) > 2 || len(alerts) == 2 && alerts[1].Alert.PossiblySameAs != alerts[0].ID &&
		!cluster.MatchOnsets(&alerts[0], &alerts[1]) && !cluster.MatchPositions(&alerts[0], &alerts[1]) {
		s.failTest(t, seed, 0)
	}
	return len(alerts) > 1
}

func listSeedsWithSecondAlert(t *testing.T, resultDelaySteps, viewDelaySteps int) (seeds []int) {
	runSeeds(t, func(t *testing.T, s *simulation, seed int) {
		if runStalledOwner(t, s, seed, resultDelaySteps, viewDelaySteps) {
			seeds = append(seeds, seed)
		}
	})
	return seeds
}

func TestOwnerThatLearnsOfItsFailoverRepeatsNoAlert(t *testing.T) {
	require.Empty(t, listSeedsWithSecondAlert(t, 1, 0))
}

func TestOwnerThatResumesWithOutdatedViewRepeatsNoAlert(t *testing.T) {
	seeds := listSeedsWithSecondAlert(t, 1, 4)
	knownbug.ExpectFailure(t, "resumed-owner-second-alert", func(t knownbug.T) { require.Empty(t, seeds) })
}

// Only the former owner sees the person, and it never hears its successor. Its lane stays open, or closes before the
// alert is overdue.
func TestFormerOwnerAlertsWithoutAnswerOfItsSuccessor(t *testing.T) {
	for _, closeStep := range []int{0, 66} {
		clocktest.Run(t, func(t *testing.T) {
			s, person := newSimulation(0), &simulatedPerson{entryStep: 58, exitStep: 70, x: 0.3, alertSteps: map[string]int{}}
			s.persons, s.storageOutage = []*simulatedPerson{person}, [2]int{}
			s.nodes[0].pollOutageEnd, s.nodes[1].lacksSubstream = stepCount, true
			repeated := s.run(t, 0, func() {
				if s.step == 50 {
					s.moveCamera("b", cluster.MoveOwnerDead)
				}
				s.nodes[0].closeStep = closeStep
			})
			require.Empty(t, repeated)
		})
	}
}
