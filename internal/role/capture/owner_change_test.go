package capture

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

var (
	seedCount = flag.Int("seeds", 24, "number of seeds of each randomized test")
	firstSeed = flag.Int("first-seed", 0, "first seed of each randomized test")
)

// runSeeds runs test on a virtual clock. A seed fixes the faults, but not the order of simultaneous goroutines.
func runSeeds(t *testing.T, test func(t *testing.T, seed uint64, random *rand.Rand)) {
	runShareOfSeeds(t, 1, test)
}

// runShareOfSeeds runs one in divisor of the seeds, for a test that is long or varies little.
func runShareOfSeeds(t *testing.T, divisor int, test func(t *testing.T, seed uint64, random *rand.Rand)) {
	for offset := range max(*seedCount/divisor, 1) {
		seed := uint64(*firstSeed + offset)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			clocktest.Run(t, func(t *testing.T) { test(t, seed, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(limit.Milliseconds())) * time.Millisecond
}

func drawItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

// drawLatencies makes each component slow with a probability of one half.
func drawLatencies(random *rand.Rand) latencies {
	drawLatency := func(limit time.Duration) time.Duration {
		return drawDuration(random, drawItem(random, 20*time.Millisecond, limit))
	}
	return latencies{
		sync: drawLatency(12 * time.Second), read: drawLatency(3 * time.Second), control: drawLatency(time.Second),
		view: drawLatency(2 * time.Second), connect: drawLatency(time.Second),
	}
}

// startRandomCluster starts capture-0 to capture-3, of which the first two own and, if critical, stand by.
func startRandomCluster(t *testing.T, seed uint64, random *rand.Rand, kind cameraKind) (*testCluster, []*testNode) {
	model := cameraModel{
		kind: kind, gopLength: drawItem(random, 25, 25, 52, 100), driftPPM: random.Int64N(201) - 100,
		omitsReports: random.IntN(2) == 0, cachesGOP: random.IntN(2) == 0, hasBFrames: random.IntN(4) == 0,
	}
	model.loopLength = model.gopLength * (2 + random.IntN(6))
	priority, standby := cluster.PriorityNormal, ""
	if kind != singleSessionCamera && random.IntN(2) == 0 {
		priority, standby = cluster.PriorityCritical, "capture-1"
	}
	c := startTestCluster(t, priority, model)
	c.seed = seed
	t.Logf("%s %+v", priority, model)
	var nodes []*testNode
	for _, name := range c.listCaptureNames()[:4] {
		nodes = append(nodes, c.startCapture(name))
		time.Sleep(drawDuration(random, tickInterval))
	}
	c.assignCamera("capture-0", standby)
	time.Sleep(15 * time.Second)
	return c, nodes
}

func (n *testNode) getName() string { return n.env.Config.Name }

// drawOtherNode returns a running node that has no role.
func (c *testCluster) drawOtherNode(random *rand.Rand, nodes []*testNode) *testNode {
	camera := c.getCamera()
	return drawItem(random, slices.DeleteFunc(slices.Clone(nodes), func(n *testNode) bool {
		return n.hasCrashed.Load() || isAssignedTo(&camera, n.getName())
	})...)
}

func findNode(nodes []*testNode, name string) *testNode {
	return nodes[slices.IndexFunc(nodes, func(n *testNode) bool { return n.getName() == name })]
}

// runTrial waits up to timeout for candidate's first keyframe, and returns the move that its win would make.
func (c *testCluster) runTrial(candidate *testNode, reason cluster.MoveReason, timeout time.Duration) cluster.Move {
	c.setCandidate(candidate.getName())
	move := cluster.Move{Reason: reason}
	for start := time.Now(); move.FirstKeyframe == 0 && time.Since(start) < timeout; {
		time.Sleep(tickInterval)
		if running := candidate.getPipeline(testCameraID); running != nil {
			move.FirstKeyframe = running.reception.getStreamingSince()
		}
	}
	move.ClosesFirst = move.FirstKeyframe == 0 && c.model.kind == singleSessionCamera
	return move
}

// replaceOwner promotes the standby, or else makes next the owner.
func (c *testCluster) replaceOwner(next *testNode, move cluster.Move) {
	if standby := c.getCamera().Standby; standby != "" {
		c.moveCamera(standby, next.getName(), cluster.Move{Reason: move.Reason})
	} else {
		c.moveCamera(next.getName(), "", move)
	}
}

// requireIdleNodes checks that only the assigned nodes have a session, and that every import has ended.
func (c *testCluster) requireIdleNodes(nodes []*testNode) {
	for _, n := range nodes {
		if camera := c.getCamera(); !n.hasCrashed.Load() && !isAssignedTo(&camera, n.getName()) {
			require.Nil(c.t, n.getPipeline(testCameraID), "pipeline of %s", n.getName())
			require.Zero(c.t, n.spool.usedBytes.Load(), "spool of %s", n.getName())
			require.Zero(c.t, n.budget.getUsedBytes(), "memory of %s", n.getName())
		}
	}
}

func TestDrainsOfAnOrdinaryCameraListNoGapAtAnyTime(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, nodes := startRandomCluster(t, seed, random, ordinaryCamera)
		for range 3 {
			next := c.drawOtherNode(random, nodes)
			c.replaceOwner(next, c.runTrial(next, cluster.MoveDrain, drawItem(random, tickInterval, time.Minute)))
			time.Sleep(15*time.Second + drawDuration(random, 4*time.Second))
		}
		c.requireEveryFrame(c.getFrameIndex() - 50)
		c.requireIdleNodes(nodes)
		for _, epoch := range c.getCamera().Epochs {
			require.False(t, epoch.Import && epoch.Seal.Start > c.getCamera().Epochs[0].Seal.Start,
				"import epoch %d has filled a gap", epoch.Number)
		}
	})
}

func TestPlannedMovesInQuickSuccessionListNoGap(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, nodes := startRandomCluster(t, seed, random, ordinaryCamera)
		c.setLatencies(latencies{
			sync: drawDuration(random, 300*time.Millisecond), view: drawDuration(random, 300*time.Millisecond),
			control: drawDuration(random, 100*time.Millisecond), connect: drawDuration(random, 300*time.Millisecond),
		})
		for range 6 {
			next := c.drawOtherNode(random, nodes)
			c.replaceOwner(next, c.runTrial(next, cluster.MoveDrain, time.Minute))
			time.Sleep(drawDuration(random, drawItem(random, time.Second, 6*time.Second)))
		}
		time.Sleep(time.Minute)
		c.requireEveryFrame(c.getFrameIndex() - 50)
		c.requireIdleNodes(nodes)
	})
}

func TestOwnerChangesBetweenRunningNodesLoseNoFrame(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, nodes := startRandomCluster(t, seed, random, ordinaryCamera)
		for step := range 12 {
			if step%4 == 0 {
				c.setLatencies(drawLatencies(random))
			}
			time.Sleep(drawDuration(random, drawItem(random, time.Second, 4*time.Second, 12*time.Second)))
			order, standby := random.Perm(len(nodes)), ""
			if c.getCamera().Standby != "" {
				standby = nodes[order[1]].getName()
			}
			c.assignCamera(nodes[order[0]].getName(), standby)
		}
		c.setLatencies(latencies{})
		time.Sleep(time.Minute)
		summary := c.requireValidLog()
		require.Equal(t, summary.last-summary.first+1, len(summary.isStored), "stored frames")
		require.Greater(t, summary.last, c.getFrameIndex()-50)
		c.requireIdleNodes(nodes)
	})
}

func TestStackedFaultsLeaveAValidLog(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		kinds := []cameraKind{ordinaryCamera, perSessionEncoder, stillScene, ordinaryCamera, loopedVideo, singleSessionCamera}
		c, nodes := startRandomCluster(t, seed, random, kinds[seed%uint64(len(kinds))])
		for range 7 {
			nodes = c.injectRandomFault(random, nodes)
			time.Sleep(drawDuration(random, drawItem(random, 2*time.Second, 12*time.Second, 12*time.Second)))
		}
		c.setLatencies(latencies{})
		time.Sleep(100 * time.Second)
		summary := c.requireValidLog()
		require.Greater(t, summary.last, c.getFrameIndex()-50)
		c.requireIdleNodes(nodes)
		t.Logf("result: %s, reports %t: %d received frames are in listed gaps", c.model.kind, !c.model.omitsReports,
			c.countLostFrames(summary, nodes))
	})
}

// injectRandomFault returns nodes with any process that it has started.
func (c *testCluster) injectRandomFault(random *rand.Rand, nodes []*testNode) []*testNode {
	owner, other := findNode(nodes, c.getCamera().Owner), c.drawOtherNode(random, nodes)
	duration := time.Second + drawDuration(random, 14*time.Second)
	if victim := drawItem(random, owner, other); random.IntN(3) == 0 {
		c.logStep("%s is congested for %s", victim.getName(), duration)
		victim.receiveDelay.Store(int64(drawDuration(random, 4*time.Second)))
		time.AfterFunc(duration, func() { victim.receiveDelay.Store(0) })
	}
	switch random.IntN(8) {
	case 0:
		c.replaceOwner(other, c.runTrial(other, cluster.MoveDrain, 3*time.Second))
	case 1:
		c.replaceOwner(other, c.runTrial(other, cluster.MoveOwnerFailing, 3*time.Second))
	case 2:
		c.runTrial(other, "", 3*time.Second)
		c.setCandidate("")
	case 3:
		spoolDisk := owner.crash()
		time.Sleep(600*time.Millisecond + drawDuration(random, time.Second))
		c.replaceOwner(other, cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(drawDuration(random, 3*time.Second))
		return append(nodes, c.startCaptureWithSpool(c.listCaptureNames()[len(nodes)], spoolDisk))
	case 4:
		c.logStep("%s is partitioned for %s", owner.getName(), duration)
		owner.setPartitioned(true)
		time.AfterFunc(duration, func() { owner.setPartitioned(owner.hasCrashed.Load()) })
		time.Sleep(600*time.Millisecond + drawDuration(random, 2*time.Second))
		c.replaceOwner(other, cluster.Move{Reason: cluster.MoveOwnerDead})
	case 5:
		c.logStep("%s reconnects", owner.getName())
		owner.mustReconnect.Store(true)
	case 6:
		c.logStep("the camera discards frames of %s", owner.getName())
		owner.isStalled.Store(true)
		time.AfterFunc(duration/4, func() { owner.isStalled.Store(false) })
	case 7:
		c.setLatencies(drawLatencies(random))
	}
	return nodes
}
