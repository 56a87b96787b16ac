package capture

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/videolog/segment"
)

var seedCount = flag.Int("seeds", 28, "number of seeds of TestOwnerChangesLoseNoFrame")

// requireEveryFrame checks that the log has each frame from its first one to lastIndex once.
func (c *testCluster) requireEveryFrame(lastIndex int) {
	list, err := c.reader.ListSegments(c.t.Context(), testCameraID, clock.Interval{End: clock.MaxTime}, 0)
	require.NoError(c.t, err)
	require.Empty(c.t, list.Missing)
	var log []segment.Segment
	for _, listed := range list.Segments {
		stored, err := c.reader.ReadListedSegment(c.t.Context(), listed)
		require.NoError(c.t, err)
		_, isPublished := c.segmentEvents.Load(segment.FormatID(listed.Epoch, listed.Sequence))
		camera := c.getCamera()
		epoch, _ := camera.GetEpoch(listed.Epoch)
		require.True(c.t, isPublished || !epoch.Import, "event of imported segment %d-%d", listed.Epoch, listed.Sequence)
		log = append(log, stored)
	}
	indexes, gapCount := readLog(c.t, log)
	for position, index := range indexes[1:] {
		require.Equal(c.t, indexes[position]+1, index, "frame after %s", c.getFrameTime(indexes[position]).Sub(c.origin))
	}
	require.GreaterOrEqual(c.t, indexes[len(indexes)-1], lastIndex)
	require.Zero(c.t, gapCount, "gaps without a missing frame")
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(limit.Milliseconds())) * time.Millisecond
}

// drawLatencies makes each component slow with a probability of one half.
func drawLatencies(random *rand.Rand) latencies {
	drawLatency := func(limit time.Duration) time.Duration {
		return drawDuration(random, []time.Duration{20 * time.Millisecond, limit}[random.IntN(2)])
	}
	return latencies{
		sync: drawLatency(12 * time.Second), read: drawLatency(3 * time.Second), control: drawLatency(time.Second),
		view: drawLatency(2 * time.Second), connect: drawLatency(time.Second),
	}
}

// The seed fixes the assignments and latencies, but not the order of simultaneous goroutines.
func TestOwnerChangesLoseNoFrame(t *testing.T) {
	for seed := range *seedCount {
		priority := []cluster.Priority{cluster.PriorityCritical, cluster.PriorityNormal}[seed%2]
		t.Run(fmt.Sprint(priority, "-", seed), func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) { runOwnerChanges(t, priority, rand.New(rand.NewPCG(uint64(seed), 0))) })
		})
	}
}

func runOwnerChanges(t *testing.T, priority cluster.Priority, random *rand.Rand) {
	c := startTestCluster(t, priority, 25*(1+random.IntN(6)))
	names := []string{"capture-0", "capture-1", "capture-2", "capture-3"}[:2+random.IntN(3)]
	var nodes []*testNode
	for _, name := range names {
		nodes = append(nodes, c.startCapture(name, drawDuration(random, 60*time.Millisecond)))
		time.Sleep(drawDuration(random, tickInterval))
	}
	assignRandomNodes := func() {
		order, standby := random.Perm(len(names)), ""
		if priority == cluster.PriorityCritical {
			standby = names[order[1]]
		}
		c.assignCamera(names[order[0]], standby)
	}
	assignRandomNodes()
	time.Sleep(8 * time.Second)
	for step := range 16 {
		if step%4 == 0 {
			c.setLatencies(drawLatencies(random))
		}
		time.Sleep(drawDuration(random, []time.Duration{time.Second, 4 * time.Second, 12 * time.Second}[random.IntN(3)]))
		assignRandomNodes()
	}
	c.setLatencies(latencies{})
	time.Sleep(20 * time.Second)
	lastIndex := c.getFrameIndex()
	time.Sleep(maxImportRetryDelay)
	c.requireEveryFrame(lastIndex)
	for index, n := range nodes {
		camera := c.getCamera()
		require.Equal(t, names[index] == camera.Owner || names[index] == camera.Standby, n.getPipeline(testCameraID) != nil,
			"pipeline of %s", names[index])
		require.Zero(t, n.spool.usedBytes.Load(), "spool of %s", names[index])
	}
}

func TestSuccessorThatConnectsLateLeavesTheWriterRunning(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityNormal, 250)
		c.startCapture("writer", 0)
		successor := c.startCapture("successor", 0)
		c.assignCamera("writer", "")
		time.Sleep(12 * time.Second)
		successor.isStalled.Store(true)
		c.assignCamera("successor", "")
		time.Sleep(4 * time.Second)
		successor.isStalled.Store(false)
		time.Sleep(10 * time.Second)
		c.requireEveryFrame(600)
	})
}

func TestImportPublishesTheCauseOfAGapInTheStandbysVideo(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityCritical, 25)
		owner, standby := c.startCapture("owner", 0), c.startCapture("standby", 0)
		c.assignCamera("owner", "standby")
		for _, n := range []*testNode{owner, standby, standby, owner} {
			time.Sleep(3 * time.Second)
			n.isStalled.Store(!n.isStalled.Load())
		}
		time.Sleep(5 * time.Second)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		require.True(t, slices.ContainsFunc(c.gapEvents, func(event cluster.Event) bool {
			return event.Gap.Cause == cluster.CauseCameraStalled && event.Time.Sub(c.origin).Round(time.Second) == 6*time.Second
		}))
	})
}

func TestWriterEndsItsLastSegmentAtTheSuccessorsOverlap(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityNormal, 100)
		for _, name := range []string{"writer", "successor"} {
			c.startCapture(name, 0)
			c.assignCamera(name, "")
			time.Sleep(6 * time.Second)
		}
		require.Equal(t, c.getFrameTime(208), c.getCamera().Epochs[0].Seal.End)
		c.requireEveryFrame(250)
	})
}

func TestDemotedOwnerWithAFullWindowKeepsReadingTheCamera(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityCritical, 25)
		demoted := c.startCapture("first", 0)
		c.startCapture("second", 0)
		c.assignCamera("first", "second")
		time.Sleep(5 * time.Second)
		since := demoted.getPipeline(testCameraID).streamingSince.load()
		c.setLatencies(latencies{sync: 30 * time.Second})
		time.Sleep(11 * time.Second)
		c.assignCamera("second", "first")
		time.Sleep(10 * time.Second)
		require.Equal(t, since, demoted.getPipeline(testCameraID).streamingSince.load())
	})
}

func TestStandbyFillsAGapOfAWriterWhoseSessionHasFailedAgain(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityCritical, 25)
		owner := c.startCapture("owner", 0)
		c.startCapture("standby", 0)
		c.assignCamera("owner", "standby")
		c.setLatencies(latencies{sync: 4 * time.Second})
		for range 4 {
			time.Sleep(3 * time.Second)
			owner.isStalled.Store(!owner.isStalled.Load())
		}
		time.Sleep(30 * time.Second)
		c.requireEveryFrame(500)
	})
}

func TestImportWithoutACommonFrameProceedsAfterMatchTimeoutOrAtShutdown(t *testing.T) {
	for _, isShutdown := range []bool{false, true} {
		clocktest.Run(t, func(t *testing.T) {
			c := startTestCluster(t, cluster.PriorityCritical, 25)
			owner, standby := c.startCapture("owner", 7*time.Millisecond), c.startCapture("standby", 0)
			c.assignCamera("owner", "standby")
			time.Sleep(3 * time.Second)
			owner.isStalled.Store(true)
			time.Sleep(c.getFrameTime(150).Sub(c.clock.Now()) - defaultFrameInterval/2)
			owner.isStalled.Store(false) // The owner resumes at frame 150, and the standby's video ends with frame 149.
			standby.isStalled.Store(true)
			time.Sleep(matchTimeout / 2)
			require.Len(t, c.getCamera().Epochs, 1)
			if isShutdown {
				standby.importer.close()
			} else {
				time.Sleep(matchTimeout + maxImportRetryDelay)
			}
			c.requireEveryFrame(250)
		})
	}
}
