package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/volume"
)

func (c *testCluster) failWrites(name string) {
	failing := c.members[name]
	failing.faulty.SetFaults(vfs.Faults{SyncError: true})
	failing.store.Append(c.makeSegment(failing.env.Cipher, "other", 1), func(error) {})
	time.Sleep(time.Second)
}

func TestLastSegmentOfAnOfflineCameraIsRepaired(t *testing.T) {
	runCluster(t, fourNodes, func(_ *testing.T, c *testCluster) {
		c.putCamera("camera", 0, fourNodes)
		c.storeRange("camera", 1, 10, "a")
		c.announced.Sequence = 10
		c.startRepair(fourNodes...)
		c.waitForCopies("camera", copyRange{1, 10, 2})
	})
}

func TestNodeWithoutItsCopiesLeavesOnlyOnceItsPartnerHasReplacedThem(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.settings.ExpiryTime = c.getInterval(1, 10).End
		c.putCamera("camera", 50, fourNodes)
		c.storeRange("camera", 1, 50, "b")
		c.updateNode("a", func(n *cluster.Node) { n.State = cluster.NodeDecommissioning })
		c.startRepair("a")
		time.Sleep(time.Minute)
		require.Equal(t, fourNodes, c.ListCameras()[0].Epochs[0].Nodeset)
		c.startRepair("b")
		require.Eventually(t, func() bool { return !slices.Contains(c.ListCameras()[0].Epochs[0].Nodeset, "a") },
			waitTimeout, time.Millisecond)
		copies := c.countCopies("camera")
		require.Equal(t, []int{1, 2}, []int{copies[10], copies[11]}, "expired video does not delay it")
	})
}

func TestFailedDiskThatStillReadsIsTheSourceOfTheLastCopy(t *testing.T) {
	runCluster(t, fourNodes, func(_ *testing.T, c *testCluster) {
		c.putCamera("camera", 50, fourNodes)
		c.storeRange("camera", 1, 50, "a")
		c.failWrites("a")
		c.startRepair(fourNodes...)
		c.waitForCopies("camera", copyRange{1, 50, 3})
	})
}

func TestStoppedDrainedNodeDoesNotDelayTheRepairOfAnErasedDisk(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.putCamera("camera", 50, fourNodes)
		c.storeRange("camera", 1, 50, "a", "b")
		c.putCamera("drained", 10, []string{"a", "c", "d"})
		c.storeRange("drained", 1, 10, "a", "d")
		c.updateNode("d", func(n *cluster.Node) { n.State = cluster.NodeDraining })
		c.killMember("d")
		c.startRepair("a", "b", "c")
		time.Sleep(time.Minute)
		c.killMember("b")
		c.openMember("b", vfs.NewMemory())
		c.startRepair("b")
		time.Sleep(10 * time.Second)
		require.Equal(t, []int{2, 1}, []int{c.countCopies("camera")[50], c.countCopies("drained")[10]})
	})
}

func TestStoppedDrainedNodeDelaysRepairAfterARestartButNotAfterARollback(t *testing.T) {
	for isRolledBack, expectedCopyCount := range map[bool]int{false: 1, true: 2} {
		runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
			copyDisk := func() *vfs.Memory {
				c.members["b"].store.SetPolicy(volume.Policy{Record: volume.Record{Revision: time.Now().UnixMicro()}})
				time.Sleep(2 * time.Second)
				return c.members["b"].memory.Crash(nil)
			}
			c.putCamera("camera", 50, fourNodes)
			c.storeRange("camera", 1, 20, "a", "b")
			image := copyDisk()
			c.storeRange("camera", 21, 50, "a", map[bool]string{false: "d", true: "b"}[isRolledBack])
			c.updateNode("d", func(n *cluster.Node) { n.State = cluster.NodeDraining })
			c.killMember("d")
			c.startRepair("a", "b", "c")
			time.Sleep(time.Minute)
			if !isRolledBack {
				image = copyDisk()
			}
			c.killMember("b")
			c.openMember("b", image)
			c.startRepair("b")
			time.Sleep(10 * time.Second)
			require.Equal(t, expectedCopyCount, c.countCopies("camera")[50])
		})
	}
}

func TestKeyframeOfAHoldIsRepairedWhereverTheHoldStarts(t *testing.T) {
	runCluster(t, fourNodes, func(_ *testing.T, c *testCluster) {
		c.settings.ExpiryTime = c.origin.Add(30 * time.Minute)
		c.putCamera("next epoch", 22, fourNodes, cluster.Hold{Interval: c.getInterval(27, 30)})
		c.putCamera("next pair", 30, fourNodes, cluster.Hold{Interval: c.getInterval(27, 30)})
		c.putCamera("later keyframe", 30, fourNodes, cluster.Hold{Interval: c.getInterval(31, 33)})
		for camera := range c.cameras {
			c.storeRange(camera, 1, 22, "a")
		}
		c.storeRange("next pair", 23, 30, "c", "d")
		c.storeRange("later keyframe", 23, 30, "c", "d")
		c.startRepair(fourNodes...)
		// The keyframes are in sequences 21 and 26.
		c.waitForCopies("next epoch", copyRange{1, 20, 1}, copyRange{21, 22, 2})
		c.waitForCopies("next pair", copyRange{1, 20, 1}, copyRange{21, 30, 2})
		c.waitForCopies("later keyframe", copyRange{1, 22, 1}, copyRange{23, 30, 2})
	})
}

func TestEveryMemberLearnsWhereTheExpiredVideoEnded(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.settings.ExpiryTime = c.getInterval(1, 15).End
		c.putCamera("camera", 0, fourNodes)
		c.storeRange("camera", 1, 10, "a", "b")
		c.members["a"].store.SetPolicy(volume.Policy{ExpiryTime: c.settings.ExpiryTime})
		c.startRepair("a")
		time.Sleep(5 * time.Second)
		disk := c.members["c"].memory.Crash(nil)
		c.killMember("c")
		c.openMember("c", disk)
		deleted, _ := c.members["c"].store.GetLastDeletion("camera")
		require.EqualValues(t, 10, deleted.Last)
		require.Equal(t, deleted, c.members["c"].store.GetExpiredRun("camera", 1))
	})
}

func TestNodeWithAHungDiskLeavesAlthoughItCannotDeleteExpiredVideo(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.settings.ExpiryTime = c.getInterval(1, 25).End
		c.putCamera("camera", 50, fourNodes)
		c.storeRange("camera", 1, 50, "a")
		c.storeRange("camera", 20, 50, "b")
		c.storeRange("camera", 26, 50, "c")
		disk := c.members["a"].memory
		c.killMember("a")
		c.openMember("a", disk)
		hung := c.members["a"]
		c.members["b"].store.AdoptExpiredRun("camera", segment.Run{Epoch: 1, Last: 25, End: c.settings.ExpiryTime})
		hung.faulty.SetFaults(vfs.Faults{Hang: true})
		defer hung.faulty.SetFaults(vfs.Faults{})
		hung.store.Append(c.makeSegment(hung.env.Cipher, "other", 1), func(error) {})
		time.Sleep(time.Minute)
		c.updateNode("a", func(n *cluster.Node) { n.State = cluster.NodeDecommissioning })
		c.members["b"].repairer.runRound(t.Context())
		hung.repairer.runRound(t.Context())
		require.Equal(t, fourNodes[1:], c.ListCameras()[0].Epochs[0].Nodeset)
	})
}
