package capture

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// startHalls returns a cluster whose nodesets have two members in the hall of silenceHall.
func startHalls(t *testing.T, priority cluster.Priority, seed uint64) (*testCluster, []*testNode) {
	c, nodes := startNodes(t, priority, cameraModel{gopLength: 25})
	c.startReplica("record-3")
	c.seed, c.nodeset, c.domains = seed, []string{"record-0", "record-1", "record-2", "record-3"}, []byte{0, 1, 2, 0}
	return c, nodes
}

// silenceHall makes two record nodes answer no capture node, and expires all video but that of the last 10 s.
func (c *testCluster) silenceHall(nodes []*testNode) {
	hall := []string{"record-0", "record-3"}
	for _, store := range c.stores {
		store.ExpireSegments(c.clock.Now().Add(-10 * time.Second))
	}
	for _, n := range nodes {
		n.env.Partition.SetRules(rpc.PartitionRules{BlockTo: hall, BlockFrom: hall})
	}
}

func (c *testCluster) getMaxLag() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.maxLag
}

func TestJoinDoesNotWaitForASilentHall(t *testing.T) {
	runShareOfSeeds(t, 6, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, nodes := startHalls(t, cluster.PriorityCritical, seed)
		c.assignCamera("capture-0", "capture-1")
		time.Sleep(20*time.Second + drawDuration(random, time.Second))
		c.silenceHall(nodes)
		nodes[0].crash()
		time.Sleep(time.Second)
		c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(20 * time.Second)
		require.Less(t, c.getMaxLag(), 3500*time.Millisecond)
		epochs := c.getCamera().Epochs
		require.Len(t, epochs, 2, "the join needs no import")
		require.Equal(t, epochs[0].Seal.End, nodes[1].getPipeline(testCameraID).local.getState().contiguousSince)
	})
}

func TestImportDoesNotWaitForASilentHall(t *testing.T) {
	runShareOfSeeds(t, 6, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, nodes := startHalls(t, cluster.PriorityNormal, seed)
		c.assignCamera("capture-0", "")
		time.Sleep(20*time.Second + drawDuration(random, time.Second))
		nodes[0].setPartitioned(true)
		time.Sleep(2 * time.Second)
		c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(4 * time.Second)
		nodes[0].setPartitioned(false)
		c.silenceHall(nodes)
		start := time.Now()
		for nodes[0].counters.importedSegments.Load() == 0 && time.Since(start) < time.Minute {
			time.Sleep(tickInterval)
		}
		require.Less(t, time.Since(start), 4*time.Second)
	})
}

func TestPlannedMoveAtAKeyframeReadsNoStoredVideo(t *testing.T) {
	runShareOfSeeds(t, 6, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, nodes := startHalls(t, cluster.PriorityNormal, seed)
		c.assignCamera("capture-0", "")
		time.Sleep(5*time.Second + drawDuration(random, time.Second))
		c.setLatencies(latencies{sync: drawDuration(random, 300*time.Millisecond), read: 10 * time.Second})
		c.replaceOwner(nodes[1], c.runTrial(nodes[1], cluster.MoveRebalance, time.Minute))
		time.Sleep(15 * time.Second)
		require.Less(t, c.getMaxLag(), 3*time.Second)
		c.setLatencies(latencies{})
		c.requireEveryFrame(c.getFrameIndex() - 50)
	})
}
