package capture

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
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

// startBlockedTakeover returns a successor without spool space that has been unable to seal the first epoch for 3 s.
func startBlockedTakeover(t *testing.T) (*testCluster, *testNode) {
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
	return c, successor
}

// requireFramesAfterRestart gives the camera to a new process with the spool of stopped, which reaches all record nodes.
func (c *testCluster) requireFramesAfterRestart(stopped *testNode, firstIndex, lastIndex int) {
	c.startCaptureWithSpool("capture-3", stopped.crash())
	c.moveCamera("capture-3", "", cluster.Move{Reason: cluster.MoveOwnerDead})
	time.Sleep(time.Minute)
	summary := c.requireValidLog()
	for index := firstIndex; index <= lastIndex; index++ {
		require.True(c.t, summary.isStored[index], "frame %d of %d to %d", index, firstIndex, lastIndex)
	}
}

func TestOrderlyStopWithAFullSpoolAndABlockedTakeover(t *testing.T) {
	// The first stop precedes spoolDuringOutage, so no segment is on the record nodes yet.
	for _, stopDelay := range []time.Duration{500 * time.Millisecond, 30500 * time.Millisecond} {
		t.Run(stopDelay.String(), func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				c, successor := startBlockedTakeover(t)
				firstIndex := c.getFrameIndex() - 25
				time.Sleep(stopDelay)
				lastIndex := c.getFrameIndex() - 3
				for index := range spoolWorkerCount { // The last segment waits for a worker, as it does among many cameras.
					require.True(t, successor.spool.queue.TryPush(strconv.Itoa(index), func() { time.Sleep(300 * time.Millisecond) }, 1))
				}
				successor.stopProcess()
				time.Sleep(time.Minute)
				c.requireFramesAfterRestart(successor, firstIndex, lastIndex)
			})
		})
	}
}

func TestStopDuringABlockedTakeoverEndsWhileTheRemoteSpoolIsUnreachable(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		_, successor := startBlockedTakeover(t)
		successor.setPartitioned(true)
		successor.stopProcess()
		time.Sleep(flushTimeout + time.Second)
		require.Nil(t, successor.getPipeline(testCameraID))
	})
}

func TestOrderlyStopKeepsRecoveredSpoolFilesWhoseRecordNodesAreUnreachable(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, successor := startBlockedTakeover(t)
		firstIndex := c.getFrameIndex()
		time.Sleep(30 * time.Second)
		lastIndex := c.getFrameIndex() - 75
		disk := successor.crash()
		c.setLatencies(latencies{read: time.Second})
		restarted := c.startCaptureWithSpool("capture-2", disk)
		restarted.env.Partition.SetRules(rpc.PartitionRules{BlockTo: []string{"record-2", "record-3", "record-4"}})
		time.Sleep(10 * time.Second)
		restarted.stopProcess()
		time.Sleep(5 * time.Minute)
		c.setLatencies(latencies{})
		c.requireFramesAfterRestart(restarted, firstIndex, lastIndex)
	})
}

func TestRemoteSpoolGetsOneNewEpochWhenAMemberIsDecommissioned(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, successor := startBlockedTakeover(t)
		firstIndex := c.getFrameIndex()
		time.Sleep(30 * time.Second)
		epochCount := len(c.getCamera().Epochs)
		c.leavingNodes.Store("record-4", true) // The new epoch has it too, which must not cause a further one.
		time.Sleep(30 * time.Second)
		require.Len(t, c.getCamera().Epochs, epochCount+1)
		c.requireFramesAfterRestart(successor, firstIndex, c.getFrameIndex()-75)
	})
}
