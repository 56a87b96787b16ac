package repair

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

const storedSegmentBytes = 100 + segment.CipherOverhead

var fourNodes = []string{"a", "b", "c", "d"}

func TestEveryPartnerOfADeadNodeRestoresItsShare(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.putCamera("camera", 750, fourNodes)
		for index, partner := range fourNodes[1:] {
			c.storeRange("camera", uint64(250*index+1), uint64(250*index+250), "a", partner)
		}
		c.startRepair(fourNodes...)
		c.killMember("a")
		c.waitForCopies("camera", copyRange{1, 750, 2})
		for name, member := range c.members {
			require.EqualValues(t, 250*storedSegmentBytes, member.repairer.GetReport().CopiedBytes, name)
		}
	})
}

func TestSegmentsPastTheSealOrWatermarkAreNotCopied(t *testing.T) {
	runCluster(t, fourNodes, func(_ *testing.T, c *testCluster) {
		c.putCamera("sealed", 15, fourNodes)
		c.putCamera("open", 0, fourNodes)
		c.storeRange("sealed", 1, 20, "a")
		c.storeRange("open", 1, 10, "a") // Only b's watermark shows that sequence 10 is acknowledged.
		c.storeRange("open", 11, 20, "b")
		c.startRepair(fourNodes...)
		c.waitForCopies("open", copyRange{1, 19, 2}, copyRange{20, 20, 1})
		c.waitForCopies("sealed", copyRange{1, 15, 2}, copyRange{16, 20, 1})
	})
}

func TestNodeThatReturnsWithAnOldOrEmptyDiskIsRepaired(t *testing.T) {
	runCluster(t, []string{"a", "b"}, func(_ *testing.T, c *testCluster) {
		c.putCamera("camera", 100, []string{"a", "b"})
		c.storeRange("camera", 1, 40, "a", "b")
		oldDisk := c.members["a"].memory.Crash(nil)
		c.storeRange("camera", 41, 100, "a", "b")
		c.startRepair("a", "b")
		for _, disk := range []*vfs.Memory{oldDisk, vfs.NewMemory()} {
			c.killMember("a")
			c.openMember("a", disk)
			c.startRepair("a")
			c.waitForCopies("camera", copyRange{1, 100, 2})
		}
	})
}

func TestBrieflyAbsentNodeIsReportedButNotReplaced(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.putCamera("camera", 100, fourNodes)
		c.storeRange("camera", 1, 100, "a", "b")
		c.killMember("a")
		repairer := c.members["b"].repairer
		repairer.DownTimeout = time.Hour
		isComplete, hasProgressed := repairer.runRound(t.Context())
		require.False(t, isComplete || hasProgressed)
		require.Equal(t, cluster.RepairReport{SingleCopyBytes: 100 * storedSegmentBytes,
			PendingBytes: 100 * storedSegmentBytes}, omitTimes(repairer.GetReport()))
	})
}

func TestReplacementNodeJoinsASealedNodeset(t *testing.T) {
	runCluster(t, []string{"a", "b", "replacement"}, func(t *testing.T, c *testCluster) {
		c.putCamera("camera", 100, []string{"a", "b"})
		c.storeRange("camera", 1, 100, "a", "b")
		c.startRepair("b", "replacement")
		c.killMember("a")
		c.waitForCopies("camera", copyRange{1, 100, 2})
		camera, _ := c.GetCamera("camera")
		require.Contains(t, camera.Epochs[0].Nodeset, "replacement")
	})
}

func TestBothHoldersCanBeDecommissionedAtOnce(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.putCamera("camera", 200, []string{"a", "b", "c"})
		c.putCamera("empty", 1, []string{"a", "c"})
		c.storeRange("camera", 1, 200, "a", "b")
		c.startRepair(fourNodes...)
		for _, name := range []string{"a", "b"} {
			c.updateNode(name, func(n *cluster.Node) { n.State = cluster.NodeDecommissioning })
		}
		for _, name := range []string{"a", "b"} {
			require.Eventually(t, func() bool {
				return !slices.ContainsFunc(c.ListCameras(), func(camera cluster.Camera) bool {
					return slices.Contains(camera.Epochs[0].Nodeset, name)
				})
			}, waitTimeout, 5*time.Millisecond)
			c.killMember(name)
		}
		require.Equal(t, 2, c.countCopies("camera")[200], "a node leaves only when two others have its video")
		c.waitForCopies("camera", copyRange{1, 200, 2})
	})
}

func TestReceiverOfAnEvacuatedCopyMakesTheSecondAtOnce(t *testing.T) {
	runCluster(t, fourNodes, func(_ *testing.T, c *testCluster) {
		c.putCamera("camera", 20, []string{"a", "b"})
		c.storeRange("camera", 1, 20, "a", "b")
		for _, name := range []string{"a", "b"} {
			c.updateNode(name, func(n *cluster.Node) { n.State = cluster.NodeDecommissioning })
		}
		c.startRepair("c", "d")
		time.Sleep(3 * maxRetryInterval) // They are idle before the first copy arrives.
		c.members["a"].repairer.runRound(c.t.Context())
		time.Sleep(3 * maxRetryInterval)
		c.members["b"].repairer.runRound(c.t.Context())
		c.members["a"].repairer.runRound(c.t.Context()) // These rounds report that nothing remains.
		c.waitForCopies("camera", copyRange{1, 20, 4})
	})
}

func TestDecommissioningNodeStaysWhileItsPartnerHasTheOnlyOtherCopy(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.putCamera("camera", 10, fourNodes)
		c.storeRange("camera", 1, 10, "a", "b")
		c.updateNode("a", func(n *cluster.Node) { n.State = cluster.NodeDecommissioning })
		c.members["a"].repairer.runRound(t.Context())
		require.Equal(t, fourNodes, c.ListCameras()[0].Epochs[0].Nodeset)
		c.members["b"].repairer.runRound(t.Context())
		c.members["a"].repairer.runRound(t.Context())
		require.Equal(t, fourNodes[1:], c.ListCameras()[0].Epochs[0].Nodeset)
	})
}

func TestOnlyHeldVideoIsCopiedPastItsRetention(t *testing.T) {
	runCluster(t, fourNodes, func(_ *testing.T, c *testCluster) {
		c.settings.ExpiryTime = c.origin.Add(30 * time.Minute)
		c.putCamera("camera", 3100, fourNodes, cluster.Hold{Interval: c.getInterval(26, 30)},
			cluster.Hold{Interval: c.getInterval(28, 40)})
		c.storeRange("camera", 1, 100, "a")
		c.storeRange("camera", 3001, 3100, "a")
		c.startRepair(fourNodes...)
		// Sequence 21 has the keyframe that the first hold needs.
		c.waitForCopies("camera", copyRange{1, 100, 1}, copyRange{21, 40, 2}, copyRange{3001, 3100, 2})
	})
}

func TestCorruptCopyIsReplaced(t *testing.T) {
	runCluster(t, []string{"a", "b"}, func(t *testing.T, c *testCluster) {
		c.putCamera("camera", 50, []string{"a", "b"})
		c.storeRange("camera", 1, 50, "a", "b")
		c.startRepair("a", "b")
		require.NoError(t, c.members["a"].store.FlipBit())
		c.waitForCopies("camera", copyRange{1, 50, 2})
		require.EqualValues(t, storedSegmentBytes, c.members["b"].repairer.GetReport().CopiedBytes)
	})
}

func TestCopiesOnAFailedDiskAreReplaced(t *testing.T) {
	runCluster(t, fourNodes, func(_ *testing.T, c *testCluster) {
		c.putCamera("camera", 50, fourNodes)
		c.storeRange("camera", 1, 50, "a", "b")
		c.startRepair(fourNodes...)
		failing := c.members["a"]
		failing.faulty.SetFaults(vfs.Faults{SyncError: true})
		failing.store.Append(c.makeSegment(failing.env.Cipher, "other", 1), func(error) {})
		c.waitForCopies("camera", copyRange{1, 50, 3}) // The failed disk can still be read.
	})
}

func TestReceiverRefusesTamperedMisplacedAndExpiredSegments(t *testing.T) {
	runCluster(t, []string{"a", "b"}, func(t *testing.T, c *testCluster) {
		c.settings.ExpiryTime = c.origin.Add(30 * time.Minute)
		c.putCamera("camera", 3000, []string{"a", "b"})
		env := c.members["a"].env
		tampered := c.makeSegment(env.Cipher, "camera", 3000)
		tampered.Body.Bytes[0] ^= 1
		for message, item := range map[string]segment.Segment{
			"authentication tag":    tampered,
			"is not in the nodeset": c.makeSegment(env.Cipher, "unknown", 3000),
			"has expired":           c.makeSegment(env.Cipher, "camera", 1),
		} {
			conn, err := copyProtocol.Dial(t.Context(), env.Client, c.members["b"].env.Config.Advertise)
			require.NoError(t, err)
			require.NoError(t, writeFrame(conn, frameSegment, segment.AppendHeader(nil, item.Header), item.Body.Bytes))
			require.ErrorContains(t, finishStream(conn), message)
			require.NoError(t, conn.Close())
		}
		require.Zero(t, c.members["b"].store.GetStatus()[0].WrittenSegments)
	})
}

func TestDrainedNodeIsNotRebuiltDuringAReboot(t *testing.T) {
	runCluster(t, append(fourNodes, "e"), func(t *testing.T, c *testCluster) {
		c.putCamera("camera", 200, fourNodes)
		c.storeRange("camera", 1, 100, "a", "b")
		c.storeRange("camera", 101, 200, "b", "c")
		c.startRepair("a", "b", "c", "d", "e")
		c.updateNode("a", func(n *cluster.Node) { n.State = cluster.NodeDraining })
		time.Sleep(time.Second)
		c.killMember("a")
		time.Sleep(10 * time.Minute)
		require.Equal(t, cluster.RepairReport{
			SingleCopyBytes: 100 * storedSegmentBytes, PendingBytes: 100 * storedSegmentBytes,
		},
			omitTimes(c.members["b"].repairer.GetReport()))

		c.killMember("c")
		time.Sleep(time.Minute)
		copies := c.countCopies("camera")
		require.Equal(t, []int{1, 2}, []int{copies[100], copies[101]}, "the drained node does not delay another's repair")
		c.updateNode("a", func(n *cluster.Node) { n.DownSince = n.DownSince.Add(-drainedDownTimeout) })
		c.waitForCopies("camera", copyRange{1, 200, 2})
	})
}

func TestDeadNodeIsEvacuatedByItsPartners(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.putCamera("camera", 100, fourNodes[:3])
		c.storeRange("camera", 1, 100, "a", "b")
		c.killMember("a")
		c.updateNode("a", func(n *cluster.Node) { n.State, n.DeclaredDeadSince = cluster.NodeDecommissioning, n.DownSince })
		for _, expected := range []map[string]int64{{"b": 100 * storedSegmentBytes}, {}} {
			for _, name := range []string{"b", "c"} {
				c.members[name].repairer.runRound(t.Context())
				require.Equal(t, map[string]int64{"a": expected[name]}, c.members[name].repairer.GetReport().EvacuationBytes)
			}
		}
		c.waitForCopies("camera", copyRange{1, 100, 2})
	})
}

func TestVideoInOneDomainIsSpread(t *testing.T) {
	runCluster(t, append(fourNodes, "e"), func(t *testing.T, c *testCluster) {
		c.putCamera("camera", 200, []string{"a", "b", "c"})
		c.putCamera("spread", 100, []string{"a", "e"})
		c.storeRange("camera", 1, 200, "a", "b")
		c.storeRange("spread", 1, 100, "a", "e")
		for _, name := range fourNodes {
			c.updateNode(name, func(n *cluster.Node) { n.Domain = "rack-1" })
		}
		c.startRepair("a", "b", "c", "d", "e")
		c.waitForCopies("camera", copyRange{1, 200, 3})
		c.waitForCopies("spread", copyRange{1, 100, 2})
		require.EqualValues(t, 200, c.members["e"].store.GetInventory("camera", 1).Runs[0].Last)
	})
}

func TestVideoThatAnOpenEpochStoresInOneDomainIsReportedWithinSeconds(t *testing.T) {
	runCluster(t, []string{"a", "b", "c"}, func(t *testing.T, c *testCluster) {
		for _, name := range []string{"a", "b"} {
			c.updateNode(name, func(n *cluster.Node) { n.Domain = "rack-1" })
		}
		c.putCamera("camera", 0, []string{"a", "b", "c"})
		c.startRepair("a", "b", "c")
		time.Sleep(idleInterval / 4)
		c.storeRange("camera", 1, 10, "a", "b")
		time.Sleep(maxRetryInterval + time.Second)
		require.NotZero(t, c.members["a"].repairer.GetReport().SingleDomainBytes)
	})
}

func TestInventoryIsPagedAndIgnoresGapsInTime(t *testing.T) {
	runCluster(t, []string{"a", "b"}, func(t *testing.T, c *testCluster) {
		holder := c.members["a"]
		for sequence := uint64(1); sequence <= 200; sequence++ {
			c.storeRange("sparse", 2*sequence, 2*sequence, "a")
			lossy := c.makeSegment(holder.env.Cipher, "lossy", sequence)
			lossy.End -= 1000
			holder.store.Append(lossy, func(err error) { require.NoError(t, err) })
		}
		time.Sleep(time.Second)
		queries := slices.Repeat([]inventoryQuery{{epochID: epochID{"sparse", 1}}, {epochID: epochID{"lossy", 1}}},
			maxPageEpochs)
		answers, err := fetchInventories(t.Context(), queries, func(ctx context.Context, page []inventoryQuery) ([]MemberInventory, error) {
			return getInventories.CallAtTicks(ctx, c.members["b"].env.Client, holder.env.Config.Advertise, page)
		})
		require.NoError(t, err)
		for pair := range slices.Chunk(answers, 2) {
			require.Equal(t, holder.store.GetInventory("sparse", 1), pair[0].Inventory)
			require.Len(t, pair[0].Runs, 200)
			require.Len(t, pair[1].Runs, 1)
		}
	})
}

func TestMemberThatCannotBeAskedIsReportedAndReplaced(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.putCamera("camera", 100, fourNodes)
		c.storeRange("camera", 1, 100, "a")
		c.killMember("b")
		c.updateNode("b", func(n *cluster.Node) { n.DownSince = 0 })
		c.startRepair("a")
		c.waitForCopies("camera", copyRange{1, 100, 2})
		time.Sleep(2 * rateWindow)
		require.Contains(t, c.members["a"].repairer.GetReport().Failure, `get the inventory of node "b"`)
	})
}

// putRemoteSpool stores sequences 1 to 20 on a and b, in an import that is sealed as empty.
func (c *testCluster) putRemoteSpool() {
	c.cameras["camera"] = cluster.Camera{ID: "camera", Epochs: []cluster.Epoch{
		{Number: 1, Import: true, Nodeset: fourNodes[:3], Seal: &cluster.Seal{}},
	}}
	c.storeRange("camera", 1, 20, "a", "b")
	for _, name := range fourNodes {
		c.updateNode(name, func(n *cluster.Node) { n.FormatVersion = cluster.FormatVersion })
	}
}

// decommissionMember stops a member as soon as it has left the nodeset of the camera.
func (c *testCluster) decommissionMember(name string) {
	c.updateNode(name, func(n *cluster.Node) { n.State = cluster.NodeDecommissioning })
	require.Eventually(c.t, func() bool {
		camera, _ := c.GetCamera("camera")
		return !slices.Contains(camera.Epochs[0].Nodeset, name)
	}, waitTimeout, 5*time.Millisecond)
	c.killMember(name)
}

func TestDecommissionCopiesARemoteSpool(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.putRemoteSpool()
		c.startRepair(fourNodes...)
		for _, name := range []string{"a", "b"} {
			c.decommissionMember(name)
			counts := c.countCopies("camera")
			for sequence := uint64(1); sequence <= 20; sequence++ {
				require.Equal(t, 2, counts[sequence], "copies of sequence %d without node %s", sequence, name)
			}
		}
	})
}

func TestDecommissionOfADeadNodeCopiesARemoteSpool(t *testing.T) {
	runCluster(t, fourNodes, func(_ *testing.T, c *testCluster) {
		c.putRemoteSpool()
		c.killMember("a")
		c.updateNode("a", func(n *cluster.Node) { n.State, n.DeclaredDeadSince = cluster.NodeDecommissioning, n.DownSince })
		c.startRepair(fourNodes[1:]...)
		c.waitForCopies("camera", copyRange{1, 20, 2})
	})
}

func TestExpiredRemoteSpoolDelaysNoDecommission(t *testing.T) {
	runCluster(t, fourNodes, func(t *testing.T, c *testCluster) {
		c.putRemoteSpool()
		c.settings.ExpiryTime = c.getInterval(1, 20).End
		c.startRepair(fourNodes...)
		c.decommissionMember("a")
		require.Equal(t, 1, c.countCopies("camera")[20])
	})
}
