package capture

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

const (
	// longOutage fills four pages.
	longOutage = 9 * time.Minute
	// maxResidentCount is one loaded page, one that is being filled and their surroundings.
	maxResidentCount = 2*pageSegmentCount + 4*residentTailCount
)

// sleepWithBoundedBacklog requires each second that n describes at most maxResidentCount segments.
func (n *testNode) sleepWithBoundedBacklog(duration time.Duration) {
	for range duration / time.Second {
		time.Sleep(time.Second)
		n.mutex.Lock()
		b := n.backlogs[testCameraID]
		n.mutex.Unlock()
		if b != nil {
			b.mutex.Lock()
			count := len(b.segments)
			b.mutex.Unlock()
			require.LessOrEqual(n.cluster.t, count, maxResidentCount)
		}
	}
}

func startRandomRecording(t *testing.T, seed uint64, random *rand.Rand, disk vfs.FS) (*testCluster, *testNode) {
	c := startTestCluster(t, cluster.PriorityNormal, cameraModel{
		kind: drawItem(random, ordinaryCamera, stillScene), gopLength: drawItem(random, 25, 52, 250), driftPPM: random.Int64N(201) - 100,
		omitsReports: random.IntN(2) == 0, hasBFrames: random.IntN(4) == 0, loopLength: 500,
	})
	c.seed = seed
	owner := c.startCaptureWithSpool("capture-0", disk)
	c.assignCamera("capture-0", "")
	time.Sleep(15*time.Second + drawDuration(random, 10*time.Second))
	return c, owner
}

func (n *testNode) requireEmptySpool() {
	require.Zero(n.cluster.t, n.spool.usedBytes.Load())
	require.Zero(n.cluster.t, countSpoolFiles(n.cluster.t, n.spool.fileSystem))
}

func TestLongOutageCostsConstantMemoryAndLiveVideoResumesFirst(t *testing.T) {
	runShareOfSeeds(t, 24, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, owner := startRandomRecording(t, seed, random, vfs.NewMemory())
		owner.setPartitioned(true)
		owner.sleepWithBoundedBacklog(longOutage + drawDuration(random, 2*time.Minute))
		unstored := owner.listUnstoredVideo([]string{testCameraID})[0].UnstoredIntervals
		require.Len(t, unstored, 1)
		require.Greater(t, unstored[0].End.Sub(unstored[0].Start), longOutage-2*time.Second)

		c.leavingNodes.Store(owner.getName(), true)
		var report cluster.NodeReport
		owner.addEvacuationProgress(&report)
		require.Greater(t, report.UnstoredBytes, owner.spool.usedBytes.Load()/3)
		c.leavingNodes.Clear()

		c.setLatencies(latencies{sync: 500 * time.Millisecond})
		owner.setPartitioned(false)
		owner.sleepWithBoundedBacklog(10 * time.Second)
		require.Less(t, c.clock.Now().Sub(owner.getPipeline(testCameraID).local.getState().acknowledgedUntil), 3*time.Second)
		require.Equal(t, cluster.CauseStorageUnavailable, c.listGaps()[0].Cause)
		owner.sleepWithBoundedBacklog(3 * time.Minute)
		c.requireEveryFrame(c.getFrameIndex() - 75)
		require.Less(t, len(c.getCamera().Epochs), 12)
		owner.requireEmptySpool()
	})
}

func TestPagedVideoSurvivesReconnectionsAndCrashes(t *testing.T) {
	runShareOfSeeds(t, 24, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, owner := startRandomRecording(t, seed, random, vfs.NewMemory())
		owner.setPartitioned(true)
		reconnectionCount := random.IntN(3)
		for range reconnectionCount {
			owner.sleepWithBoundedBacklog(drawDuration(random, 2*time.Minute))
			owner.mustReconnect.Store(true)
		}
		owner.sleepWithBoundedBacklog(longOutage)
		lastIndex := int((c.clock.Now().Sub(c.origin) - 2*time.Second) / defaultFrameInterval)
		c.setLatencies(latencies{sync: 500 * time.Millisecond})
		restarted := c.startCaptureWithSpool("capture-1", owner.crash())
		c.startCapture("capture-2")
		c.moveCamera(drawItem(random, "capture-1", "capture-2"), "", cluster.Move{Reason: cluster.MoveOwnerDead})
		restarted.sleepWithBoundedBacklog(drawDuration(random, 40*time.Second))
		restarted = c.startCaptureWithSpool("capture-3", restarted.crash())
		c.moveCamera("capture-2", "", cluster.Move{Reason: cluster.MoveOwnerDead})
		restarted.sleepWithBoundedBacklog(4 * time.Minute)

		summary, holeCount := c.requireValidLog(), 0
		for index := summary.first + 1; index <= lastIndex; index++ {
			if _, isReceived := owner.receivedFrames.Load(index); isReceived && !summary.isStored[index] {
				require.Positive(t, reconnectionCount, "frame %d of %d is not stored", index, lastIndex)
				holeCount++
			}
		}
		require.LessOrEqual(t, holeCount, reconnectionCount*c.model.gopLength, "the frames before each session's first keyframe")
		restarted.requireEmptySpool()
	})
}

// withoutDirectories is a disk that has no space for another directory.
type withoutDirectories struct{ vfs.FS }

func (w withoutDirectories) MakeDirectory(path string) error {
	if path == "spool" {
		return w.FS.MakeDirectory(path)
	}
	return syscall.ENOSPC
}

func TestPageThatCannotBeWrittenLosesNoVideo(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, owner := startRandomRecording(t, 1, rand.New(rand.NewPCG(1, 0)), withoutDirectories{vfs.NewMemory()})
		owner.setPartitioned(true)
		time.Sleep(5 * time.Minute)
		owner.setPartitioned(false)
		time.Sleep(time.Minute)
		c.requireEveryFrame(c.getFrameIndex() - 50)
		owner.requireEmptySpool()
	})
}

func TestLiveVideoPrecedesABacklogThatDrainsSlowly(t *testing.T) {
	runShareOfSeeds(t, 6, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, owner := startRandomRecording(t, seed, random, vfs.NewMemory())
		owner.setPartitioned(true)
		time.Sleep(time.Minute)
		c.setLatencies(latencies{sync: time.Second})
		owner.setPartitioned(false)
		time.Sleep(12 * time.Second)
		require.Less(t, c.clock.Now().Sub(owner.getPipeline(testCameraID).local.getState().acknowledgedUntil), 3*time.Second)
		time.Sleep(40 * time.Second)
		c.requireEveryFrame(c.getFrameIndex() - 75)
		owner.requireEmptySpool()
	})
}
