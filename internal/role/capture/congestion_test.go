package capture

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// congestSessions delays, discards and closes each node's session independently for duration.
func (c *testCluster) congestSessions(random *rand.Rand, nodes []*testNode, duration time.Duration) {
	for _, n := range nodes {
		for start := time.Duration(0); start < duration; start += 200*time.Millisecond + drawDuration(random, 4*time.Second) {
			delay, isStalled, isClosed := drawItem(random, 0, drawDuration(random, 5*time.Second)), random.IntN(5) == 0, random.IntN(12) == 0
			time.AfterFunc(start, func() {
				n.receiveDelay.Store(int64(delay))
				n.isStalled.Store(isStalled)
				n.mustReconnect.Store(isClosed)
			})
		}
		time.AfterFunc(duration, func() {
			n.receiveDelay.Store(0)
			n.isStalled.Store(false)
		})
	}
}

func (c *testCluster) waitForOwnersVideo() {
	for hasVideo := false; !hasVideo; time.Sleep(tickInterval) {
		camera := c.getCamera()
		latest, _ := camera.GetLatestEpoch()
		_, hasVideo = c.segmentEvents.Load(segment.FormatID(latest.Number, 1))
		hasVideo = hasVideo && latest.Owner == camera.Owner
	}
}

// No node has a fault. An unplanned move needs observations that the comparison with the peers has confirmed.
func TestGapsOfACongestedCameraKeepItsCauseAcrossMoves(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, nodes := startRandomCluster(t, seed, random, ordinaryCamera)
		reasons := []cluster.MoveReason{cluster.MoveDrain}
		if seed%2 == 1 {
			c.arePeersLate.Store(true)
			reasons = append(reasons, cluster.MoveReceiveLate, cluster.MoveOwnerFailing)
		}
		c.congestSessions(random, nodes, 20*time.Second)
		for range 2 {
			time.Sleep(drawDuration(random, 8*time.Second))
			c.waitForOwnersVideo()
			next := c.drawOtherNode(random, nodes)
			c.replaceOwner(next, c.runTrial(next, drawItem(random, reasons...), time.Minute))
		}
		time.Sleep(40 * time.Second)
		c.requireValidLog()
		c.requireNoGapBlamedOnANode()
	})
}

// The camera stalls its first two sessions from 8 s on, and is drained twice before a successor has stored video.
func TestStallKeepsItsCauseAcrossTwoQuickDrains(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(8200 * time.Millisecond)
		nodes[0].receiveDelay.Store(int64(time.Minute))
		nodes[1].receiveDelay.Store(int64(time.Minute))
		c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveDrain})
		time.Sleep(500 * time.Millisecond)
		c.moveCamera("capture-2", "", cluster.Move{Reason: cluster.MoveDrain})
		time.Sleep(20 * time.Second)
		require.Len(t, c.listGaps(), 1)
		knownbug.ExpectFailure(t, "camera-fault-blamed-on-cluster", func(t knownbug.T) {
			require.NotEqual(t, cluster.CauseCaptureFailover, c.listGaps()[0].Cause)
		})
	})
}

// The owner's session dates its frames 1.5 s late, so the join moves the successor's first frames, and the gap after them.
func TestGapAfterFramesThatAJoinHasMovedKeepsItsCause(t *testing.T) {
	for stallDelay := time.Duration(0); stallDelay < 3*time.Second; stallDelay += 300 * time.Millisecond {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 100, omitsReports: true, cachesGOP: true})
			nodes[0].receiveDelay.Store(int64(1500 * time.Millisecond))
			c.assignCamera("capture-0", "")
			time.Sleep(9 * time.Second)
			c.setCandidate("capture-1")
			time.Sleep(9 * time.Second)
			nodes[0].mustReconnect.Store(true)
			nodes[0].isStalled.Store(true)
			time.AfterFunc(stallDelay-time.Second, func() { nodes[1].isStalled.Store(true) })
			time.AfterFunc(3*time.Second, func() { nodes[1].isStalled.Store(false) })
			time.Sleep(time.Second)
			c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveDrain})
			time.Sleep(20 * time.Second)
			require.NotZero(t, c.requireValidLog().gapCount)
			c.requireNoGapBlamedOnANode()
		})
	}
}

func (c *testCluster) requireNoGapBlamedOnANode() {
	c.mutex.Lock()
	for _, event := range c.gapEvents {
		c.t.Log(event.Time.Sub(c.origin), max(0, event.Gap.End.Sub(c.origin)), event.Gap.Cause, event.Gap.Node, event.Gap.IsConfirmed)
	}
	c.mutex.Unlock()
	for _, gap := range c.listGaps() {
		require.True(c.t, gap.Cause.IsConnectionFailure() || gap.Cause == cluster.CauseDiscontinuity,
			"gap from %s to %s has cause %s", gap.Start.Sub(c.origin), gap.End.Sub(c.origin), gap.Cause)
	}
}
