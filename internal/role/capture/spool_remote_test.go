package capture

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestSuccessorThatCannotSealKeepsMoreVideoThanItsSpoolHolds(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				c := startTestCluster(t, cluster.PriorityNormal, cameraModel{kind: ordinaryCamera, gopLength: 25, loopLength: 100})
				owner, successor := c.startCapture("capture-0"), c.startCapture("capture-1")
				c.assignCamera("capture-0", "")
				time.Sleep(15 * time.Second)
				c.startReplica("record-3")
				c.startReplica("record-4")
				c.updateCamera(func(*cluster.Camera) { c.nodeset = []string{"record-2", "record-3", "record-4"} })

				successor.spool.quota = 64 << 10
				successor.env.Partition.SetRules(rpc.PartitionRules{BlockTo: testNodeset[:2]})
				owner.crash()
				c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
				time.Sleep(3 * time.Second)
				firstIndex := c.getFrameIndex()
				time.Sleep(5 * time.Minute)
				require.Nil(t, c.getCamera().Epochs[0].Seal)
				require.LessOrEqual(t, successor.spool.usedBytes.Load(), successor.spool.quota)
				require.Less(t, successor.budget.getUsedBytes(), int64(targetSegmentBytes))

				// The segments of the last seconds are only in memory.
				lastIndex := c.getFrameIndex() - 75
				if isRestarted {
					c.startCaptureWithSpool("capture-2", successor.crash())
					c.moveCamera("capture-2", "", cluster.Move{Reason: cluster.MoveOwnerDead})
				} else {
					successor.setPartitioned(false)
				}
				time.Sleep(time.Minute)
				summary := c.requireValidLog()
				for index := firstIndex; index <= lastIndex; index++ {
					require.True(t, summary.isStored[index], "frame %d of %d to %d", index, firstIndex, lastIndex)
				}
			})
		})
	}
}

func TestOrderlyStopWithAFullSpoolAndABlockedTakeover(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityNormal, cameraModel{kind: ordinaryCamera, gopLength: 25})
		owner, successor := c.startCapture("capture-0"), c.startCapture("capture-1")
		c.assignCamera("capture-0", "")
		time.Sleep(15 * time.Second)
		c.startReplica("record-3")
		c.startReplica("record-4")
		c.updateCamera(func(*cluster.Camera) { c.nodeset = []string{"record-2", "record-3", "record-4"} })
		successor.spool.quota = 0
		successor.env.Partition.SetRules(rpc.PartitionRules{BlockTo: testNodeset[:2]})
		owner.crash()
		c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(3 * time.Second)
		firstIndex := c.getFrameIndex()
		time.Sleep(30500 * time.Millisecond)
		lastIndex := c.getFrameIndex() - 3
		for index := range spoolWorkerCount { // The last segment waits for a worker, as it does among many cameras.
			require.True(t, successor.spool.queue.TryPush(strconv.Itoa(index), func() { time.Sleep(300 * time.Millisecond) }, 1))
		}
		successor.stopProcess()
		time.Sleep(time.Minute)
		c.startCaptureWithSpool("capture-2", successor.crash())
		c.moveCamera("capture-2", "", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(time.Minute)
		summary := c.requireValidLog()
		requireFrames := func(t require.TestingT, first, last int) {
			for index := first; index <= last; index++ {
				require.True(t, summary.isStored[index], "frame %d of %d to %d", index, first, last)
			}
		}
		requireFrames(t, firstIndex, lastIndex-25)
		knownbug.ExpectFailure(t, "stop-with-remote-spool", func(t knownbug.T) { requireFrames(t, lastIndex-25, lastIndex) })
	})
}
