package capture

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// The open gap starts at Coverage.AcknowledgedUntil, and nobody seals the epoch.
func TestOpenGapOfAnOwnerThatDiesWithoutControlCoversNoAcknowledgedSegment(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.seed = seed
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		nodes[0].client.isPartitioned.Store(true)
		time.Sleep(drawDuration(random, 3*time.Second))
		nodes[0].crash()
		time.Sleep(10 * time.Second)
		coverage, err := c.reader.ListRuns(t.Context(), testCameraID, clock.Interval{End: clock.MaxTime})
		require.NoError(t, err)
		require.Nil(t, c.getCamera().Epochs[0].Seal)
		var announcedUntil clock.Time
		for _, header := range c.segmentEvents.Range {
			announcedUntil = max(announcedUntil, header.(segment.Header).End)
		}
		require.NotZero(t, announcedUntil)
		require.GreaterOrEqual(t, coverage.AcknowledgedUntil, announcedUntil)
	})
}

// measureLagAfterElection crashes a critical camera's owner just before the end of a segment, and promotes its standby
// when a new leader would.
func measureLagAfterElection(t *testing.T, electionDuration time.Duration) time.Duration {
	const heartbeatAndWatchDelay = 200 * time.Millisecond
	c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{gopLength: 25})
	c.setLatencies(latencies{sync: 50 * time.Millisecond, control: 50 * time.Millisecond})
	c.assignCamera("capture-0", "capture-1")
	time.Sleep(10 * time.Second)
	nodes[0].crash()
	time.Sleep(electionDuration + heartbeatAndWatchDelay)
	c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
	time.Sleep(10 * time.Second)
	c.requireEveryFrame(c.getFrameIndex() - 50)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.maxLag
}

func TestCriticalCameraWhoseOwnerDiesWithTheLeaderKeepsItsLag(t *testing.T) {
	const maxLag, maxElectionDuration, splitVoteDelay = 5 * time.Second, 2 * time.Second, 1800 * time.Millisecond
	clocktest.Run(t, func(t *testing.T) { require.Less(t, measureLagAfterElection(t, maxElectionDuration), maxLag) })
	clocktest.Run(t, func(t *testing.T) {
		lag := measureLagAfterElection(t, maxElectionDuration+splitVoteDelay)
		knownbug.ExpectFailure(t, "split-vote-lag", func(t knownbug.T) { require.Less(t, lag, maxLag) })
	})
}

func TestControlOutageDuringAPlannedMoveDelaysNoFrame(t *testing.T) {
	runShareOfSeeds(t, 6, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.seed = seed
		c.setLatencies(latencies{sync: drawDuration(random, 300*time.Millisecond), control: 10 * time.Millisecond})
		c.assignCamera("capture-0", "")
		time.Sleep(5*time.Second + drawDuration(random, time.Second))
		c.replaceOwner(nodes[1], c.runTrial(nodes[1], cluster.MoveRebalance, time.Minute))
		for len(c.getCamera().Epochs) < 2 {
			time.Sleep(time.Millisecond)
		}
		setOutage := func(isActive bool) {
			for _, n := range nodes {
				n.client.isPartitioned.Store(isActive)
			}
		}
		setOutage(true)
		time.Sleep(20 * time.Second)
		require.Nil(t, c.getCamera().Epochs[0].Seal)
		c.requireEveryFrame(c.getFrameIndex() - 50)
		setOutage(false)
		time.Sleep(10 * time.Second)
		require.NotNil(t, c.getCamera().Epochs[0].Seal)
		c.requireEveryFrame(c.getFrameIndex() - 50)
		require.Less(t, c.getMaxLag(), 3*time.Second)
	})
}
