package repair

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/volume"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

const (
	testWindow = 4 * time.Second
	// Each coded camera has two windows.
	codedSegmentCount = 8
)

// Camera N has its first copies on data-N. The cameras fill three columns, so one machine is spare.
var (
	codedCameras = []string{"0", "1", "2"}
	codedNodes   = []string{"data-0", "data-1", "data-2", "encoder", "partner", "spare"}
)

// runCodedCluster has sealed epochs whose segments are due from now on.
func runCodedCluster(t *testing.T, names []string, test func(*testing.T, *testCluster)) {
	runCluster(t, names, func(t *testing.T, c *testCluster) {
		c.origin, c.settings.Retention = cluster.GetWindowEnd(clock.New().Now(), testWindow), time.Hour
		c.settings.ClusterVersion = cluster.FormatVersion3
		for _, camera := range codedCameras {
			c.putCamera(camera, codedSegmentCount, []string{"data-" + camera, "encoder", "partner", "spare"})
			c.cameras[camera].Epochs[0].Parity = &cluster.ParityGroup{Encoder: "encoder", Partner: "partner", ColumnCount: 3, Window: testWindow}
		}
		c.applyPolicies()
		test(t, c)
	})
}

// applyPolicies gives each store the view, and requests a round.
func (c *testCluster) applyPolicies() {
	settings := c.GetSettings()
	for name, member := range c.members {
		policy := volume.Policy{
			ExpiryTime: settings.ExpiryTime, Retention: settings.Retention, Holds: map[string][]clock.Interval{},
			CameraExpiries: map[string]volume.CameraExpiry{}, JournalWindows: map[string]map[uint32]time.Duration{},
		}
		for _, camera := range c.ListCameras() {
			policy.CameraExpiries[camera.ID] = volume.CameraExpiry{OwnRetention: camera.Spec.Retention, Time: settings.ResolveCamera(&camera).ExpiryTime}
			for _, hold := range camera.Holds {
				policy.Holds[camera.ID] = append(policy.Holds[camera.ID], hold.Interval)
			}
			if name == "encoder" {
				policy.JournalWindows[camera.ID] = map[uint32]time.Duration{1: testWindow}
			}
		}
		member.store.SetPolicy(policy)
		member.repairer.RequestRound()
	}
}

func (c *testCluster) updateView(update func()) {
	c.mutex.Lock()
	update()
	c.mutex.Unlock()
	c.applyPolicies()
}

func (c *testCluster) updateCamera(id string, update func(*cluster.Camera)) {
	c.updateView(func() {
		camera := c.cameras[id]
		update(&camera)
		c.cameras[id] = camera
	})
}

// recordCodedVideo gives both holders of a segment the same ciphertext, as a writer does.
func (c *testCluster) recordCodedVideo() {
	for sequence := uint64(1); sequence <= codedSegmentCount; sequence++ {
		time.Sleep(c.getInterval(sequence, sequence).End.Sub(clock.New().Now()))
		var pending sync.WaitGroup
		for _, camera := range codedCameras {
			item := c.makeSegment(c.members["encoder"].env.Cipher, camera, sequence)
			item.Body.Retain()
			for _, name := range []string{"data-" + camera, "encoder"} {
				pending.Add(1)
				c.members[name].store.Append(item, func(err error) {
					assert.NoError(c.t, err)
					pending.Done()
				})
			}
		}
		pending.Wait()
	}
}

func (c *testCluster) waitForCopyCounts(counts ...int) {
	c.t.Helper()
	for index, camera := range codedCameras {
		c.waitForCopies(camera, copyRange{1, codedSegmentCount, counts[index%len(counts)]})
	}
}

// codeVideo returns once parity has replaced every second copy.
func (c *testCluster) codeVideo() {
	c.startRepair(slices.Sorted(maps.Keys(c.members))...)
	c.recordCodedVideo()
	c.waitForCopyCounts(1)
}

func (c *testCluster) callReplica(name string, request protocol.Request) (response protocol.Response) {
	c.members[name].replica.Handle(c.t.Context(), request, func(answer protocol.Response) { response = answer })
	return response
}

// requireReadable reads the first count segments of each camera from the running members of its nodeset.
func (c *testCluster) requireReadable(count uint64, description string) {
	c.t.Helper()
	for _, camera := range c.ListCameras() {
		for sequence := uint64(1); sequence <= count; sequence++ {
			var body string
			for _, mode := range []protocol.ReadMode{0, protocol.ReadDecoded} {
				for _, name := range camera.Epochs[0].Nodeset {
					if body == "" && c.members[name] != nil {
						item := c.callReplica(name, protocol.Request{Kind: protocol.KindRead, Camera: camera.ID, Epoch: 1, Sequence: sequence, Mode: mode}).Segment
						if item.Body != nil && c.members[name].env.Cipher.Decrypt(&item) == nil {
							body = string(item.Body.Bytes)
						}
					}
				}
			}
			require.Equal(c.t, fmt.Sprintf("%100d", sequence), body, "camera %s: %s", camera.ID, description)
		}
	}
}

func (c *testCluster) restartMember(name string, memory *vfs.Memory) {
	c.openMember(name, memory)
	c.applyPolicies()
	c.startRepair(name)
}

func (c *testCluster) sumReports() (pendingBytes, codedBytes int64) {
	for _, member := range c.members {
		report := member.repairer.GetReport()
		pendingBytes, codedBytes = pendingBytes+report.PendingBytes, codedBytes+cmp.Or(report.Parity, &cluster.ParityReport{}).CodedBytes
	}
	return pendingBytes, codedBytes
}

const codedVideoBytes = 3 * codedSegmentCount * (100 + segment.CipherOverhead)

func (c *testCluster) requireHealthy(expectedCodedBytes int64) {
	c.t.Helper()
	time.Sleep(waitTimeout)
	pendingBytes, codedBytes := c.sumReports()
	require.Zero(c.t, pendingBytes)
	require.Equal(c.t, expectedCodedBytes, codedBytes)
}

func TestCodedVideoSurvivesEachPairOfErasedMachinesAndIsRepaired(t *testing.T) {
	t.Parallel()
	for index, first := range codedNodes {
		for _, second := range codedNodes[index+1:] {
			runCodedCluster(t, codedNodes, func(_ *testing.T, c *testCluster) {
				c.codeVideo()
				c.killMember(first)
				c.killMember(second)
				description := first + " and " + second
				c.requireReadable(codedSegmentCount, description)
				c.restartMember(first, vfs.NewMemory())
				c.restartMember(second, vfs.NewMemory())
				if first == "encoder" && second == "partner" {
					c.waitForCopyCounts(2)
					return
				}
				c.requireHealthy(codedVideoBytes)
				for _, name := range slices.DeleteFunc(slices.Clone(codedNodes), func(name string) bool { return name == first || name == second })[:2] {
					c.killMember(name)
				}
				c.requireReadable(codedSegmentCount, "two more after "+description)
			})
		}
	}
}

func TestPowerLossOfAllMachinesAtEachOperationKeepsTheToleranceOfOne(t *testing.T) {
	t.Parallel()
	type image struct {
		disks       map[string]*vfs.Memory
		description string
	}
	var images []image
	var cipher *segment.Cipher
	runCodedCluster(t, codedNodes, func(_ *testing.T, c *testCluster) {
		c.recordCodedVideo()
		cipher = c.members["encoder"].env.Cipher
		var mutex sync.Mutex
		random, members := rand.New(rand.NewPCG(1, 2)), maps.Clone(c.members)
		takeImage := func(description string) {
			mutex.Lock()
			defer mutex.Unlock()
			next := image{map[string]*vfs.Memory{}, description}
			for _, name := range slices.Backward(codedNodes) { // The rows last, in case that a drop follows them meanwhile.
				if name != "partner" {
					next.disks[name] = members[name].memory.Crash(random)
				}
			}
			next.disks["partner"], images = members["partner"].memory.Crash(random), append(images, next)
		}
		for _, name := range []string{"encoder", "partner"} {
			var lastNames atomic.Value
			c.members[name].hook.Store(new(func(path string, operation vfs.Operation) {
				// Only a sync or a change of the names can change what a power loss leaves.
				names, _ := members[name].memory.ListDirectory("/disk")
				if previous := lastNames.Swap(fmt.Sprint(names)); operation == vfs.OperationSync || previous != fmt.Sprint(names) {
					takeImage(fmt.Sprint(name, " before ", operation, " of ", path))
				}
			}))
		}
		c.startRepair(codedNodes...)
		c.waitForCopyCounts(1)
	})
	t.Logf("%d images", len(images))
	require.Greater(t, len(images), 10)
	for index, next := range images {
		runCodedCluster(t, nil, func(_ *testing.T, c *testCluster) {
			time.Sleep(3 * testWindow)
			erased := codedNodes[index%len(codedCameras)]
			c.cipher = cipher
			for _, name := range codedNodes {
				c.openMember(name, next.disks[name])
			}
			c.killMember(erased)
			c.requireReadable(codedSegmentCount, next.description)
			c.applyPolicies()
			c.startRepair(slices.Sorted(maps.Keys(c.members))...)
			time.Sleep(maxRetryInterval)
			require.Eventually(t, func() bool {
				pendingBytes, _ := c.sumReports()
				return pendingBytes == 0
			}, waitTimeout, time.Second, next.description)
			c.killMember(codedNodes[(index+1)%len(codedCameras)])
			c.requireReadable(codedSegmentCount, "after the repair: "+next.description)
		})
	}
}

func TestJournalStaysUnlessThePartnerHasItsRow(t *testing.T) {
	runCodedCluster(t, codedNodes, func(_ *testing.T, c *testCluster) {
		c.members["partner"].faulty.SetFaults(vfs.Faults{Full: true})
		c.startRepair(codedNodes...)
		c.recordCodedVideo()
		c.requireHealthy(0)
		c.waitForCopyCounts(2)
		require.Empty(t, c.members["encoder"].store.ListJournals(), "the copies are in data volumes")
	})
}

func TestSegmentsAboveTheBudgetOfTheirDataNodeKeepTwoCopies(t *testing.T) {
	runCodedCluster(t, codedNodes, func(_ *testing.T, c *testCluster) {
		c.members["data-0"].store.SetPolicy(volume.Policy{
			Retention: time.Hour, BytesPerSecond: map[string]float64{"0": 1}, OverBudgetCameras: map[string]bool{"0": true},
		})
		c.members["data-0"].store.SetSpaceShort(true)
		c.startRepair(codedNodes...)
		c.recordCodedVideo()
		c.requireHealthy(0) // Two columns are too few.
		c.waitForCopyCounts(2)
	})
}

func TestCorruptRowIsRebuilt(t *testing.T) {
	runCodedCluster(t, codedNodes, func(t *testing.T, c *testCluster) {
		c.codeVideo()
		store := c.members["partner"].store
		require.NoError(t, store.FlipBit())
		for _, row := range store.ListRows() {
			for sequence := range uint64(3) {
				_, _ = store.Read(t.Context(), row.Name, row.Row, sequence+1) // One of these finds the corruption.
			}
		}
		require.EqualValues(t, 1, store.GetStatus()[0].Corruptions)
		c.requireHealthy(codedVideoBytes)
		c.killMember("encoder")
		c.killMember("data-1")
		c.requireReadable(codedSegmentCount, "from the partner's row")
	})
}

func TestFenceCountsTheSegmentsThatTheEncoderHasDropped(t *testing.T) {
	runCodedCluster(t, codedNodes, func(t *testing.T, c *testCluster) {
		c.codeVideo()
		response := c.callReplica("encoder", protocol.Request{Kind: protocol.KindFence, Camera: "0", Epoch: 1})
		require.Empty(t, response.Headers)
		require.Equal(t, protocol.Watermark{Sequence: codedSegmentCount, End: c.getInterval(1, codedSegmentCount).End}, response.Watermark)
	})
}

func (c *testCluster) getExpiryLimits() map[string]clock.Time {
	return c.members["encoder"].repairer.GetReport().Parity.ExpiryLimits
}

func TestHeldVideoStopsTheExpiryUntilItHasCopiesAndOutlivesItsStripe(t *testing.T) {
	runCodedCluster(t, codedNodes, func(t *testing.T, c *testCluster) {
		c.codeVideo()
		c.updateNode("data-0", func(n *cluster.Node) { n.State = cluster.NodeDraining })
		disk := c.members["data-0"].memory
		c.killMember("data-0")
		c.updateCamera("0", func(camera *cluster.Camera) { camera.Holds = []cluster.Hold{{Interval: c.getInterval(1, 2)}} })
		time.Sleep(waitTimeout)
		require.Equal(t, map[string]clock.Time{"0": c.origin, "1": c.origin, "2": c.origin}, c.getExpiryLimits())

		c.restartMember("data-0", disk)
		c.waitForCopies("0", copyRange{1, 2, cluster.HeldCopyCount}, copyRange{3, codedSegmentCount, 1})
		time.Sleep(waitTimeout)
		require.Empty(t, c.getExpiryLimits())

		c.updateView(func() { c.settings.ExpiryTime = c.origin.Add(time.Hour) })
		time.Sleep(maxVolumeAge)
		c.applyPolicies()
		c.waitForCopies("0", copyRange{1, 2, cluster.HeldCopyCount})
		for _, name := range []string{"encoder", "partner"} {
			require.Empty(t, c.members[name].store.ListRows())
			require.LessOrEqual(t, c.members[name].store.GetStatus()[0].VolumeCount, 1, "only held video has a volume")
			_, cause := c.members[name].store.GetLastDeletion("1")
			require.Equal(t, cluster.CauseExpired, cause)
		}
	})
}

// maxVolumeAge closes every open volume.
const maxVolumeAge = 11 * time.Minute

func TestVideoThatOutlivesItsStripeGetsTwoCopies(t *testing.T) {
	for retention, expectedCounts := range map[time.Duration][]int{2 * time.Hour: {2, 1, 1}, time.Minute: {1, 2, 2}} {
		runCodedCluster(t, codedNodes, func(t *testing.T, c *testCluster) {
			c.codeVideo()
			c.updateView(func() { c.reservedBytes = math.MaxInt32 })
			c.updateCamera("0", func(camera *cluster.Camera) { camera.Spec.Retention = retention })
			time.Sleep(waitTimeout)
			for index, camera := range codedCameras {
				require.Equal(t, expectedCounts[index] == 1, c.getExpiryLimits()[camera] == c.origin, "camera %s with %s: %v", camera, retention, c.getExpiryLimits())
			}
			c.updateView(func() { c.reservedBytes = 0 })
			time.Sleep(waitTimeout)
			c.waitForCopyCounts(expectedCounts...)
			require.Empty(t, c.getExpiryLimits())
		})
	}
}

func TestDecommissionKeepsTheToleranceOfTwoMachines(t *testing.T) {
	t.Parallel()
	for _, leaving := range []string{"data-0", "encoder", "partner"} {
		runCodedCluster(t, append([]string{"added"}, codedNodes...), func(t *testing.T, c *testCluster) {
			c.codeVideo()
			c.updateNode(leaving, func(n *cluster.Node) { n.State = cluster.NodeDecommissioning })
			require.Eventually(t, func() bool {
				return !slices.ContainsFunc(c.ListCameras(), func(camera cluster.Camera) bool { return slices.Contains(camera.Epochs[0].Nodeset, leaving) })
			}, waitTimeout, 50*time.Millisecond)
			for _, name := range []string{leaving, "data-1", "data-2"} {
				c.killMember(name)
			}
			c.requireReadable(codedSegmentCount, "without "+leaving)
		})
	}
}

func TestVideoReturnsToTwoCopiesWhenTooFewMachinesRemain(t *testing.T) {
	runCodedCluster(t, codedNodes, func(t *testing.T, c *testCluster) {
		c.codeVideo()
		c.killMember("data-0")
		c.killMember("spare")
		time.Sleep(waitTimeout)
		c.waitForCopyCounts(2)
		time.Sleep(2 * idleInterval)
		require.Empty(t, c.members["encoder"].store.ListRows())
	})
}

func TestStripeThatHasLostThreeShardsIsReportedLost(t *testing.T) {
	runCodedCluster(t, codedNodes, func(t *testing.T, c *testCluster) {
		c.codeVideo()
		encoder := c.members["encoder"]
		removalCount := encoder.store.GetRemovalCount()
		for _, name := range []string{"data-0", "data-1", "partner"} {
			c.killMember(name)
		}
		time.Sleep(waitTimeout)
		require.NotEmpty(t, encoder.repairer.Stripes.ListRecoverableRuns("0", 1), "the machines may return")
		c.waitForCopies("2", copyRange{1, codedSegmentCount, 2})
		for _, name := range []string{"data-0", "data-1", "partner"} {
			c.restartMember(name, vfs.NewMemory())
		}
		time.Sleep(waitTimeout)
		require.Empty(t, encoder.repairer.Stripes.ListRecoverableRuns("0", 1))
		require.Greater(t, encoder.store.GetRemovalCount(), removalCount, "control starts an audit")
	})
}

func TestShardsThatWaitForTheirMachineCountAsPendingBytes(t *testing.T) {
	t.Parallel()
	runCodedCluster(t, codedNodes, func(t *testing.T, c *testCluster) {
		c.codeVideo()
		c.requireHealthy(codedVideoBytes)
		c.killMember("data-0")
		c.applyPolicies()
		time.Sleep(time.Second)
		pendingBytes, _ := c.sumReports()
		require.GreaterOrEqual(t, pendingBytes, int64(codedVideoBytes/len(codedCameras)))
	})
}

func TestReceiverRefusesBodiesThatWereChangedOutsideTLS(t *testing.T) {
	runCodedCluster(t, codedNodes, func(t *testing.T, c *testCluster) {
		env, body := c.members["encoder"].env, []byte("row")
		chunk := segment.Segment{Body: bufferpool.Copy(body), Header: segment.Header{
			Camera: volume.FormatRowName(0, "stripe"), Sequence: 2, Size: uint32(len(body)), CRC32C: segment.ComputeChecksum(body),
		}}
		shard := c.makeSegment(env.Cipher, "0", 1)
		shard.Body.Bytes[0] ^= 1
		for message, write := range map[string]func(*rpc.FrameConn) error{
			"authentication tag": func(conn *rpc.FrameConn) error { return writeSegmentFrame(conn, frameShard, shard) },
			"digest": func(conn *rpc.FrameConn) error { // An attacker can keep the checksum.
				original := segment.Segment{Body: bufferpool.Copy([]byte("old"))}
				return conn.WriteFrameWithCiphertext(frameRowChunk, append(segment.AppendHeader(nil, chunk.Header), segment.ComputeDigest(original)...), chunk.Body)
			},
		} {
			conn, err := copyProtocol.Dial(t.Context(), env.Client, c.members["partner"].env.Config.Advertise)
			require.NoError(t, err)
			require.NoError(t, write(conn))
			require.ErrorContains(t, finishStream(conn), message)
			require.NoError(t, conn.Close())
		}
		require.Zero(t, c.members["partner"].store.GetStatus()[0].WrittenSegments)
	})
}
