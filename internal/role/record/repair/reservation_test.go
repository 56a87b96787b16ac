package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestOnlyHeldVideoIsCopiedIntoTheSpaceThatRecordingNeeds(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.reservedBytes = c.members["b"].store.GetStatus()[0].AvailableBytes
		c.putCamera("camera", 20, fourNodes, cluster.Hold{Interval: c.getInterval(1, 5)})
		c.storeRange("camera", 1, 20, "a")
		source := c.members["a"].repairer
		work := &round{Repairer: source, jobs: []Job{{
			Span: Span{10, 11}, Camera: "camera", Epoch: 1,
			Destination: cluster.RepairTarget{Name: "b", Address: c.nodes["b"].Address},
		}}}
		require.False(t, work.runJobs(t.Context()))
		require.ErrorContains(t, work.firstFailure, errSpaceReserved.Error())
		c.startRepair(fourNodes...)
		time.Sleep(time.Minute)
		copies := c.countCopies("camera")
		require.Equal(t, []int{2, 1, 1}, []int{copies[5], copies[10], copies[20]})
		require.Contains(t, source.GetReport().Failure, "spare space")
	})
}

func TestSpaceThatExpiresDuringAJobIsNotSpare(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.reservedBytes = c.members["b"].store.GetStatus()[0].AvailableBytes - 1000
		destination := c.members["b"].repairer
		require.NoError(t, destination.checkReservation(t.Context(), 600))
		require.ErrorIs(t, destination.checkReservation(t.Context(), 600), errSpaceReserved,
			"the available space has not fallen")
	})
}
