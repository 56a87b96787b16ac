package analysis

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestLatestFrameWinsAndEveryFrameIsCounted(t *testing.T) {
	c := newTestCluster(t, 1)
	lane := c.openLane(c.startDispatcher("capture-0"), "camera", cluster.DetectorSynthetic)
	lane.captureTime = lane.captureTime.Add(-lane.sampler.phase - slotDuration/4) // the first frame starts a slot
	c.detectors[0].gate.Lock()
	for range 40 {
		lane.offerFrame(slotDuration/4, emptyPicture)
	}
	c.detectors[0].gate.Unlock()
	lane.waitUntilAnalyzed()
	lane.offerFrame(slotDuration, strings.Repeat("x", detector.MaxFrameSize+1))

	status := lane.GetStatus()
	require.Equal(t, map[string]uint64{skipSuperseded: 8, skipTooLarge: 1}, status.Stages[0].Skips)
	require.Equal(t, []uint64{41, 2, 9, 30}, []uint64{
		status.FramesReceived, status.FramesAnalyzed, status.FramesSkipped, status.FramesNotSampled,
	})
}

// offerUntilHeld offers frames until the first detector, whose gate is locked, has received one.
func offerUntilHeld(c *testCluster, lane *testLane) {
	for c.detectors[0].receivedCount.Load() == 0 {
		lane.offerFrame(slotDuration, emptyPicture)
		c.waitUntil(func() bool {
			return c.detectors[0].receivedCount.Load() > 0 || lane.GetStatus().NewestAnalyzed == lane.captureTime
		})
	}
}

func TestHungDetectorIsAvoidedUntilItRecovers(t *testing.T) {
	c := newTestCluster(t, 2)
	dispatcher := c.startDispatcher("capture-0")
	lane := c.openLane(dispatcher, "camera", cluster.DetectorSynthetic)
	func() {
		c.detectors[0].gate.Lock()
		defer c.detectors[0].gate.Unlock()
		offerUntilHeld(c, lane)
		lane.waitUntilAnalyzed()
		lane.analyzeFrames(50, emptyPicture)
		c.waitUntil(func() bool { return fmt.Sprint(dispatcher.GetReport().SlowDetectNodes) == "[detect-0]" })
		status := lane.GetStatus()
		require.Equal(t, status.FramesReceived, status.FramesAnalyzed)
	}()
	c.waitUntil(func() bool { return dispatcher.GetReport().UsableDetectCount == 2 })
}

func TestIdleSuspendedConnectionReplacesTheLastUsableOneWhenThatHangs(t *testing.T) {
	p, start := newPool(newTestCluster(t, 0).startDispatcher("capture-0"), cluster.DetectorSynthetic), time.Now()
	credit := detector.Reply{Window: 1}
	hung := &connection{pool: p, credit: credit, outstanding: []*request{{sentAt: start}}}
	idle := &connection{
		pool: p, credit: credit, suspended: true, latency: 100 * time.Millisecond, nextProbeAt: start.Add(maxProbeInterval),
	}
	p.connections = []*connection{hung, idle}
	p.checkTimeouts(start.Add(200 * time.Millisecond))
	require.False(t, idle.isUsable())
	for range 2 {
		p.checkTimeouts(start.Add(400 * time.Millisecond))
	}
	require.True(t, idle.isUsable())
	require.False(t, hung.isUsable())
}

func TestFIFOChangesOnlyTheOrderSoHungDetectorIsAvoided(t *testing.T) {
	c := newTestCluster(t, 2)
	dispatcher := c.startDispatcher("capture-0", func(config *node.Config) { config.Scheduler = fairqueue.FIFO })
	lane := c.openLane(dispatcher, "camera", cluster.DetectorSynthetic)
	c.detectors[0].gate.Lock()
	defer c.detectors[0].gate.Unlock()
	offerUntilHeld(c, lane)
	lane.waitUntilAnalyzed()
}

func TestFrameOfCrashedDetectorIsResent(t *testing.T) {
	c := newTestCluster(t, 2)
	lane := c.openLane(c.startDispatcher("capture-0"), "camera", cluster.DetectorSynthetic)
	c.detectors[0].gate.Lock()
	defer c.detectors[0].gate.Unlock()
	offerUntilHeld(c, lane)
	c.detectors[0].env.Close()
	lane.waitUntilAnalyzed()
	status := lane.GetStatus()
	require.Equal(t, status.FramesReceived, status.FramesAnalyzed)
}

func TestNodeWithoutLanesIsNotReportedAsCutOff(t *testing.T) {
	c := newTestCluster(t, 2)
	dispatcher := c.startDispatcher("capture-0")
	c.waitUntil(func() bool { return dispatcher.GetReport().UsableDetectCount == 2 })
}

func TestCreditBoundsFramesInFlight(t *testing.T) {
	c := newTestCluster(t, 1)
	dispatcher := c.startDispatcher("capture-0")
	var lanes []*testLane
	for index := range 60 {
		lanes = append(lanes, c.openLane(dispatcher, fmt.Sprint("camera-", index), cluster.DetectorSynthetic))
	}
	c.detectors[0].gate.Lock()
	inFlightCount := 0
	for _, lane := range lanes {
		lane.offerFrame(slotDuration, emptyPicture)
		inFlightCount += lane.GetStatus().Stages[0].InFlight
	}
	lanes[0].Close()
	lanes[59].Close()
	c.detectors[0].gate.Unlock()
	require.Equal(t, 2, inFlightCount, "a new connection has the minimum window")
	for _, lane := range lanes[1:59] {
		lane.waitUntilAnalyzed()
	}
}

func TestDetectorErrorIsNeverAnEmptyFrame(t *testing.T) {
	c := newTestCluster(t, 1)
	lane := c.openLane(c.startDispatcher("capture-0"), "camera", cluster.DetectorSynthetic)
	c.detectors[0].failing.Store(true)
	c.waitUntil(func() bool {
		lane.offerFrame(slotDuration, emptyPicture)
		return lane.GetStatus().Message == "model server is down"
	})
	status := lane.GetStatus()
	require.False(t, status.Healthy)
	require.Zero(t, status.NewestAnalyzed)
	require.Positive(t, status.Stages[0].Skips[skipDetectorError])
}

func TestUnconfiguredDetectorIsNamedInStatus(t *testing.T) {
	c := newTestCluster(t, 1)
	lane := c.openLane(c.startDispatcher("capture-0"), "camera", cluster.DetectorSynthetic)
	lane.Update(cluster.Camera{ID: "camera", Spec: cluster.CameraSpec{Detector: "unknown"}})
	c.waitUntil(func() bool {
		lane.offerFrame(slotDuration, emptyPicture)
		return strings.Contains(lane.GetStatus().Message, `detector "unknown" is not configured on detect-0`)
	})
}

func TestFramesThatAreDueTogetherShareAConnectionUpToOneBatch(t *testing.T) {
	dispatcher := &Dispatcher{
		control: &eventlogtest.Control{},
		config:  Config{Clock: nodetest.NewEnv(t, "capture-0", cluster.RoleCapture).Clock},
		pools:   map[cluster.Detector]*pool{}, lanes: map[*Lane]struct{}{},
	}
	pool := dispatcher.getPool(cluster.DetectorSynthetic)
	for range 3 {
		pool.connections = append(pool.connections, &connection{
			pool: pool, credit: detector.Reply{Window: 24}, sendQueue: make(chan *request, 24),
		})
	}
	for index := range detector.MaxBatchSize + 3 {
		dispatcher.OpenLane(cluster.Camera{
			ID: fmt.Sprint("camera-", index), Spec: cluster.CameraSpec{Detector: cluster.DetectorSynthetic},
		})
	}
	dispatcher.mutex.Lock()
	for lane := range dispatcher.lanes {
		lane.fillMailbox(analysisFrame{time: clock.Time(time.Hour), data: bufferpool.Get(1)}, time.Now())
	}
	dispatcher.mutex.Unlock()
	require.Eventually(t, func() bool {
		return len(pool.connections[0].sendQueue) == detector.MaxBatchSize && len(pool.connections[1].sendQueue) == 3
	}, 20*time.Second, time.Millisecond)
}
