package analysis

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestFailedDetectorsCostNoFrameAndAreReported(t *testing.T) {
	c := newTestCluster(t, 3)
	dispatcher := c.startDispatcher("capture-0")
	lane := c.openLane(dispatcher, "camera", cluster.DetectorSynthetic)
	for _, failed := range c.detectors[:2] {
		failed.failing.Store(true)
	}
	lane.analyzeFrames(20, emptyPicture)
	c.waitUntil(func() bool { return fmt.Sprint(dispatcher.GetReport().SlowDetectNodes) == "[detect-0 detect-1]" })
	c.detectors[0].failing.Store(false)
	c.waitUntil(func() bool { return fmt.Sprint(dispatcher.GetReport().SlowDetectNodes) == "[detect-1]" })
}

func TestErrorSetsNoTimeoutAndSuspendsNothingByItself(t *testing.T) {
	p := newPool(newTestCluster(t, 0).startDispatcher("capture-0"), cluster.DetectorSynthetic)
	credit := detector.Reply{Window: 1}
	failed := &connection{pool: p, credit: credit, outstanding: []*request{{sentAt: time.Now(), lane: &Lane{}}}}
	p.connections = []*connection{failed, {pool: p, credit: credit, latency: 100 * time.Millisecond}}
	failed.handleReply(detector.Reply{Window: 1, Results: []detector.FrameResult{{Error: "invalid picture"}}})
	timeout, _ := p.computeFrameTimeout()
	require.Equal(t, timeoutFactor*100*time.Millisecond, timeout)
	require.False(t, slices.ContainsFunc(p.connections, func(c *connection) bool { return c.suspended }))
}

func TestLaneThatDiscardsFramesCountsThemAndIsUnhealthy(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		s := newSimulation(0)
		lane := s.nodes[0].dispatcher.OpenLane(s.camera)
		lane.receivedAt.Add(-1)
		lane.CountDiscardedFrame()
		status := lane.GetStatus()
		require.Equal(t, []uint64{1, 1}, []uint64{status.FramesReceived, status.FramesSkipped})
		require.Contains(t, status.Message, "until the next keyframe")
	})
}

func TestDrainingDetectorIsUsedOnlyWhileNoOtherWorks(t *testing.T) {
	c := newTestCluster(t, 2)
	c.UpdateNode("detect-0", func(node *cluster.Node) { node.State = cluster.NodeDraining })
	lane := c.openLane(c.startDispatcher("capture-0"), "camera", cluster.DetectorSynthetic)
	lane.dispatcher.mutex.Lock()
	preferred := lane.pool.chooseConnection(time.Now(), nil)
	lane.dispatcher.mutex.Unlock()
	require.Equal(t, "detect-1", preferred.name)
	c.detectors[1].failing.Store(true)
	lane.analyzeFrames(5, emptyPicture)
}
