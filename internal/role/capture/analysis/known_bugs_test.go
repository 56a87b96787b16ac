package analysis

import (
	"testing"
	"time"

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

func TestAlertBeforeTheFirstHeartbeatGetsTheClusterTime(t *testing.T) {
	c := newTestCluster(t, 1)
	lane := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorSynthetic)
	ownerClock := c.captureEnvs[0].Clock
	require.False(t, ownerClock.IsSynchronized())
	ownerClock.AssumeWallOffset(-time.Hour)
	lane.captureTime = ownerClock.Now()
	lane.analyzeFrames(3, "A")
	ownerClock.Adjust(-time.Hour, 0)
	alert := c.waitForEvents(cluster.EventAlert, 1)[0]
	knownbug.ExpectFailure(t, "wrong-clock-at-cold-start", func(t knownbug.T) {
		require.Less(t, alert.Time.Sub(ownerClock.Now()), time.Minute)
	})
}
