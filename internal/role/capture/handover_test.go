package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// After a fence the successor would be the writer, and its heartbeat would refute the standby's report.
func TestSuccessorWithoutOverlapLeavesAFailedWriterToTheStandby(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityCritical, 250)
		writer := c.startCapture("writer", 0)
		c.startCapture("standby", 0)
		c.startCapture("successor", 0)
		c.assignCamera("writer", "standby")
		time.Sleep(11 * time.Second)
		c.assignCamera("successor", "standby")
		time.Sleep(8500 * time.Millisecond) // The successor's first keyframe follows 500 ms later.
		writer.env.Partition.SetRules(rpc.PartitionRules{BlockTo: append([]string{"standby", "successor"}, testNodeset...)})
		defer writer.env.Partition.SetRules(rpc.PartitionRules{})
		time.Sleep(4 * time.Second)
		require.Len(t, c.getCamera().Epochs, 1)
		time.Sleep(standbyPrecedence)
		require.Equal(t, "successor", c.getCamera().Epochs[1].Owner, "control has not promoted the standby")
	})
}

func TestFencedOwnerThatRegainsTheCameraContinuesWithoutAKeyframe(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityCritical, 250)
		owner := c.startCapture("owner", 0)
		c.startCapture("standby", 0)
		c.assignCamera("owner", "standby")
		time.Sleep(12 * time.Second)
		c.assignCamera("standby", "owner")
		time.Sleep(4 * time.Second) // The owner sees a watermark after the start of its session.
		c.assignCamera("owner", "standby")
		time.Sleep(4750 * time.Millisecond) // The owner has just stored a segment, so its backlog is empty.
		c.assignCamera("standby", "owner")
		time.Sleep(tickInterval * 3 / 2)
		c.assignCamera("owner", "standby")
		regainedAt := c.clock.Now()
		time.Sleep(4 * time.Second)
		require.Greater(t, owner.getPipeline(testCameraID).acknowledgedUntil.load(), regainedAt.Add(2*time.Second))
		c.requireEveryFrame(575)
	})
}

func TestPromotedStandbyWithoutOverlapDoesNotWaitForItsReplacement(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityCritical, 50)
		writer := c.startCapture("writer", 0)
		c.startCapture("standby", 0)
		c.assignCamera("writer", "")
		time.Sleep(4500 * time.Millisecond)
		c.assignCamera("writer", "standby")
		time.Sleep(time.Second)
		writer.isStalled.Store(true)
		time.Sleep(time.Second)
		c.assignCamera("standby", "replacement")
		time.Sleep(3 * time.Second)
		require.Len(t, c.getCamera().Epochs, 2)
	})
}
