package analysis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestIntrusionInsideBurstAlerts(t *testing.T) {
	c := newTestCluster(t, 1)
	lane := c.openLane(c.startDispatcher("capture-0"), "camera", cluster.DetectorSynthetic)
	c.detectors[0].gate.Lock()
	for _, picture := range []string{emptyPicture, intrusionPicture, intrusionPicture, emptyPicture} {
		lane.offerFrame(slotDuration, picture)
	}
	c.detectors[0].gate.Unlock()
	lane.waitUntilAnalyzed()
	lane.dispatcher.mutex.Lock()
	defer lane.dispatcher.mutex.Unlock()
	alertCount := len(lane.alerts.known) + len(lane.alerts.held)
	knownbug.ExpectFailure(t, "intrusion-inside-burst", func(t knownbug.T) { require.Equal(t, 1, alertCount) })
}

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
