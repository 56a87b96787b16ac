package analysis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestResumedLanesYieldToEstablishedOnes(t *testing.T) {
	lanes := laneCounts{
		established: map[cluster.Priority]int{cluster.PriorityNormal: 200},
		resumed:     map[cluster.Priority]int{cluster.PriorityNormal: 800},
	}
	for _, test := range []struct{ share, establishedFPS, resumedFPS float64 }{
		{0, 5, 5}, {5, 5, 5}, {3, 5, 2.5}, {1.88, 5, 1.1}, {1.5, 3.1, 1.1}, {0.5, 1.1, 1.1},
	} {
		shares := divideShare(test.share, lanes)
		require.InDelta(t, test.establishedFPS, cluster.ComputeSamplingRate(shares.established, cluster.PriorityNormal), 0.01,
			"share %g", test.share)
		require.InDelta(t, test.resumedFPS, cluster.ComputeSamplingRate(shares.resumed, cluster.PriorityNormal), 0.01,
			"share %g", test.share)
	}
}

func TestLaneIsResumedOnlyAfterAnOutage(t *testing.T) {
	c := newTestCluster(t, 1)
	lane := c.openLane(c.startDispatcher("capture-0"), "camera", cluster.DetectorSynthetic)
	lane.analyzeFrames(2, emptyPicture)
	require.False(t, lane.isResumed(lane.emittedAt), "a new lane, such as a successor's, is established")
	lane.offerFrame(minOutage, emptyPicture)
	require.True(t, lane.isResumed(lane.emittedAt))
	require.False(t, lane.isResumed(lane.emittedAt.Add(resumedPeriod)))
}

func TestCPUHeadroomScalesTheSamplingRate(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		for headroom, expectedCount := range map[float64]int{1: 100, 0.5: 52, 0: 22} {
			lane := openBurstLane(cluster.CameraSpec{Detector: cluster.DetectorSynthetic})
			lane.dispatcher.SetCPUHeadroom(headroom)
			for range 100 {
				lane.dispatcher.mutex.Lock()
				lane.pool.updateShare(0, time.Now())
				lane.dispatcher.mutex.Unlock()
				lane.offerFrames(".")
				lane.answerRequests(t)
				time.Sleep(slotDuration)
			}
			require.InDelta(t, expectedCount, len(lane.requestedAt), 2, "headroom %g", headroom)
			require.InDelta(t, 100-len(lane.requestedAt), lane.skipCounts[skipOverload], 1)
		}
	})
}
