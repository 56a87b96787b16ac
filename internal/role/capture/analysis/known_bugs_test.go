package analysis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestLongStayIsLinkedWithoutEventGroup(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		s, person := newSimulation(0), &simulatedPerson{entryStep: 30, exitStep: 250, x: 0.3, alertSteps: map[string]int{}}
		s.persons, s.storageOutage = []*simulatedPerson{person}, [2]int{140, 200}
		s.run(t, 0, func() {
			if s.step == 150 {
				s.nodes[0].hasCrashed = true
				s.moveCamera("b", cluster.MoveOwnerDead)
			}
		})
		knownbug.ExpectFailure(t, "unlinked-second-alert", func(t knownbug.T) {
			require.True(t, len(person.alerts) == 1 || person.alerts[1].Alert.PossiblySameAs == person.alerts[0].ID)
		})
	})
}
