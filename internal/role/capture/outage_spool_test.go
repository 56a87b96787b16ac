package capture

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// With slow disks, the log gets segments that are in the spool too, which the next process must not store again.
func TestCrashInAStorageOutageKeepsTheStartOfTheOutage(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		c := startTestCluster(t, cluster.PriorityNormal, cameraModel{gopLength: drawItem(random, 25, 100, 250)})
		c.seed = seed
		owner := c.startCapture("capture-0")
		c.assignCamera("capture-0", "")
		time.Sleep(15*time.Second + drawDuration(random, 10*time.Second))
		if random.IntN(2) == 0 {
			owner.setPartitioned(true)
		} else {
			c.setLatencies(latencies{sync: 7*time.Second + drawDuration(random, 10*time.Second)})
		}
		time.Sleep(6*time.Second + drawDuration(random, 30*time.Second))
		lastIndex := int((c.clock.Now().Sub(c.origin) - 2*time.Second) / defaultFrameInterval)
		disk := owner.crash()
		c.setLatencies(latencies{})
		c.startCaptureWithSpool("capture-1", disk)
		c.startCapture("capture-2")
		c.moveCamera(drawItem(random, "capture-1", "capture-2"), "", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(2 * time.Minute)
		summary := c.requireValidLog()
		for index := summary.first; index <= lastIndex; index++ {
			require.True(t, summary.isStored[index], "frame %d of %d is not stored", index, lastIndex)
		}
	})
}

func TestSlowButAvailableStorageDoesNotUseTheSpool(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, owner := startRecording(t)
		c.setLatencies(latencies{sync: 2 * time.Second})
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			require.Zero(t, owner.spool.usedBytes.Load())
		}
	})
}

func TestSpoolThatFailsInAShortOutageLosesNoVideo(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, owner := startRecording(t)
		owner.setPartitioned(true)
		time.Sleep(10500 * time.Millisecond)
		var paths []string
		owner.getPipeline(testCameraID).backlog.findSegment(0, func(entry *backlogSegment) bool {
			if entry.file.exists() && entry.state == statePending {
				paths = append(paths, entry.file.path)
			}
			return false
		})
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, vfs.ReplaceFile(owner.spool.fileSystem, path, []byte("torn")))
		}
		lastIndex := c.getFrameIndex()
		owner.setPartitioned(false)
		time.Sleep(time.Minute)
		summary := c.requireValidLog()
		for index := summary.first; index <= lastIndex; index++ {
			require.True(t, summary.isStored[index], "frame %d of %d is not stored", index, lastIndex)
		}
	})
}
