package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/parity"
)

const codedRetention = 14 * 24 * time.Hour

// codedCluster places uneven cameras, and packs one window of them with the record nodes' code.
type codedCluster struct {
	nodes    map[string]cluster.Node
	topology *Topology
	load     *Load
	cameras  []*cluster.Camera
	// largestEncoderShare is set by measureSpace: the part of the video that one group leaves on its encoder.
	largestEncoderShare float64
}

// newCodedCluster gives each record machine a capture node. Only a converged one is on the same machine.
func newCodedCluster(machineCount, rackCount, cameraCount int, isConverged bool, changes ...func(index int, node *cluster.Node)) *codedCluster {
	c, random := &codedCluster{nodes: map[string]cluster.Node{}, load: NewLoad()}, rand.New(rand.NewPCG(uint64(cameraCount), 7))
	for index := range machineCount {
		for _, role := range []cluster.Role{cluster.RoleRecord, cluster.RoleCapture} {
			node := cluster.Node{Name: fmt.Sprint(role, "-", index), Role: role, State: cluster.NodeActive, FormatVersion: cluster.FormatVersion}
			if node.Machine, node.Capacity.DiskBytes = node.Name, 80e12; isConverged {
				node.Machine = fmt.Sprint("machine-", index)
			}
			if rackCount > 0 {
				node.Domain = fmt.Sprint("rack-", index%rackCount)
			}
			for _, change := range changes {
				change(index, &node)
			}
			c.nodes[node.Name] = node
		}
	}
	c.topology = NewTopology(c.nodes)
	for index := range cameraCount {
		camera := &cluster.Camera{ID: fmt.Sprint("camera-", index), Owner: fmt.Sprint("capture-", index%machineCount)}
		if camera.Spec.BitrateMbps = 3 * (0.75 + random.Float64()/2); random.IntN(10) == 0 {
			camera.Spec.BitrateMbps *= 4
		}
		c.cameras = append(c.cameras, camera)
		c.load.ReplaceCamera(nil, camera)
	}
	for index := range c.cameras {
		c.openEpoch(index)
	}
	return c
}

func (c *codedCluster) proposeEpoch(camera *cluster.Camera) ([]string, *cluster.ParityGroup) {
	return c.load.ChooseCodedNodeset(CodedRequest{
		Topology: c.topology, Camera: camera, Writer: camera.Owner, Subset: c.topology.GetRecordSubset(camera.Owner),
		ClusterRetention: codedRetention, NodesetSize: MinNodesetSize,
	})
}

func (c *codedCluster) openEpoch(index int) {
	next := *c.cameras[index]
	nodeset, group := c.proposeEpoch(c.cameras[index])
	next.Epochs = []cluster.Epoch{{Number: 1, Owner: next.Owner, Nodeset: nodeset, Parity: group}}
	c.load.ReplaceCamera(c.cameras[index], &next)
	c.cameras[index] = &next
}

// measureSpace returns the bytes on disks for each byte of video, and the fullest node's bytes relative to the mean.
func (c *codedCluster) measureSpace(t *testing.T) (factor, fullestShare float64) {
	const segmentCount = 32
	survey, nodes := &parity.Survey{Epochs: map[parity.EpochID]parity.Epoch{}, Required: parity.ToleratesDomain}, map[string]*parity.Node{}
	for _, name := range slices.Sorted(maps.Keys(c.nodes)) {
		if node := c.nodes[name]; node.Role == cluster.RoleRecord {
			nodes[name] = &parity.Node{
				Name: name, Machine: node.Machine, Domain: node.GetFailureDomain(), Presence: parity.Answered, Data: map[parity.EpochID][]segment.Run{},
			}
			survey.Nodes = append(survey.Nodes, nodes[name])
		}
	}
	journals, storedBytes, videoBytes := map[parity.Group][]parity.Entry{}, map[string]float64{}, 0.0
	for _, camera := range c.cameras {
		id, epoch, size := parity.EpochID{Camera: camera.ID, Epoch: 1}, camera.Epochs[0], GetDemand(&camera.Spec).MainBytesPerSecond
		require.NotNil(t, epoch.Parity)
		require.NotEqual(t, c.nodes[epoch.Nodeset[0]].GetFailureDomain(), c.nodes[epoch.Nodeset[1]].GetFailureDomain(), "the pair is a write quorum")
		survey.Epochs[id] = parity.Epoch{Nodeset: epoch.Nodeset, Acknowledged: segmentCount}
		nodes[epoch.Nodeset[0]].Data[id] = []segment.Run{{First: 1, Last: segmentCount}}
		group := parity.Group{WindowEnd: segmentCount * 1e9, RowHolders: [2]string{epoch.Parity.Encoder, epoch.Parity.Partner}, ColumnCount: epoch.Parity.ColumnCount}
		for index := range clock.Time(segmentCount) {
			journals[group] = append(journals[group], parity.Entry{StoredSize: uint32(size), Header: segment.Header{
				Camera: camera.ID, Epoch: 1, Sequence: uint64(index + 1), Start: index * 1e9, End: (index + 1) * 1e9,
			}})
		}
		videoBytes += float64(size * segmentCount)
		storedBytes[epoch.Nodeset[0]] += float64(size * segmentCount)
		storedBytes[epoch.Nodeset[1]] += float64(size * segmentCount)
	}
	for group, journal := range journals {
		var encoderBytes int64
		for _, entry := range journal {
			encoderBytes += int64(entry.StoredSize)
		}
		for _, manifest := range survey.Pack(group, journal) {
			encoderBytes += manifest.RowBytes - manifest.SumDataBytes()
			storedBytes[group.RowHolders[0]] += float64(manifest.RowBytes - manifest.SumDataBytes())
			storedBytes[group.RowHolders[1]] += float64(manifest.RowBytes)
		}
		c.largestEncoderShare = max(c.largestEncoderShare, float64(encoderBytes)/videoBytes)
	}
	var totalBytes float64
	for _, bytes := range storedBytes {
		totalBytes += bytes
	}
	return totalBytes / videoBytes, slices.Max(slices.Collect(maps.Values(storedBytes))) * float64(len(nodes)) / totalBytes
}

func TestAdmissionReservesWhatTheGroupsStore(t *testing.T) {
	for _, shape := range []struct{ machineCount, rackCount, cameraCount int }{
		{65, 12, 6000}, {30, 6, 1000}, {24, 3, 1000}, {30, 0, 300}, {18, 6, 150}, {14, 0, 560}, {14, 0, 150}, {14, 0, 60}, {10, 0, 100}, {7, 0, 24}, {6, 0, 240},
	} {
		for _, isConverged := range []bool{false, true} {
			t.Run(fmt.Sprint(shape, isConverged), func(t *testing.T) {
				t.Parallel()
				c := newCodedCluster(shape.machineCount, shape.rackCount, shape.cameraCount, isConverged)
				factor, fullestShare := c.measureSpace(t)
				reserved := c.topology.GetReservedCode().planGroups(codedRetention, c.load.Total.getRetentionDemand(0)).spaceFactor
				t.Logf("%d groups store %.3f, admission reserves %.3f, and the fullest node has %.2f of the mean", len(c.load.groupBytes), factor, reserved, fullestShare)
				require.LessOrEqual(t, factor, reserved)
				if shape.machineCount >= 14 && shape.rackCount != 3 {
					require.Less(t, factor, 1.3)
				}
			})
		}
	}
}

func TestGroupsConvergeAfterMachinesFailAndCamerasLeave(t *testing.T) {
	c := newCodedCluster(30, 10, 1000, false)
	for index := 0; index < 30; index += 10 {
		node := c.nodes[fmt.Sprint("record-", index)]
		node.DownSince = 1
		c.nodes[node.Name] = node
	}
	c.topology = NewTopology(c.nodes)
	for _, camera := range c.cameras[400:] {
		c.load.ReplaceCamera(camera, nil)
	}
	c.cameras = c.cameras[:400]
	for index, camera := range c.cameras {
		if slices.ContainsFunc(camera.Epochs[0].Nodeset, func(name string) bool { return c.nodes[name].DownSince != 0 }) {
			c.openEpoch(index)
		}
	}
	for scanCount := 0; ; scanCount++ {
		require.Less(t, scanCount, 100)
		imbalance, marked := c.load.GetGroupImbalance(c.topology, codedRetention), []int{}
		for index, camera := range c.cameras {
			if current := camera.Epochs[0].Parity; len(marked) < 20 && imbalance.HasExcess(camera, current) {
				if _, proposed := c.proposeEpoch(camera); imbalance.ApplyIfReduced(camera, current, proposed) {
					marked = append(marked, index)
				}
			}
		}
		if len(marked) == 0 {
			break
		}
		for _, index := range marked {
			c.openEpoch(index)
		}
	}
	require.Len(t, c.load.groupBytes, 400/camerasPerGroup)
	factor, _ := c.measureSpace(t)
	require.Less(t, factor, 1.3)
}

// A group of one camera cannot be coded.
func TestTakeoversShareTheGroupsThatReplaceFailingOnes(t *testing.T) {
	c, failing := newCodedCluster(48, 12, 2000, true), map[string]bool{}
	for name, node := range c.nodes {
		failing[name] = node.Domain == c.nodes[c.cameras[0].Epochs[0].Parity.Encoder].Domain
	}
	groupCount, movedCount := len(c.load.groupBytes), 0
	for index, camera := range c.cameras {
		if failing[camera.Owner] {
			next := *camera
			for next.Owner = fmt.Sprint("capture-", movedCount%48); failing[next.Owner]; next.Owner = fmt.Sprint("capture-", movedCount%48) {
				movedCount++
			}
			nodeset, group := c.load.ChooseCodedNodeset(CodedRequest{
				Topology: c.topology, Camera: camera, Writer: next.Owner, Failing: failing, ClusterRetention: codedRetention, NodesetSize: MinNodesetSize,
				Subset: slices.DeleteFunc(c.topology.GetRecordSubset(next.Owner), func(member Member) bool { return failing[member.Node.Name] }),
			})
			next.Epochs, movedCount = []cluster.Epoch{{Number: 2, Owner: next.Owner, Nodeset: nodeset, Parity: group}}, movedCount+1
			c.load.ReplaceCamera(camera, &next)
			c.cameras[index] = &next
		}
	}
	require.Len(t, c.load.listGroups(c.topology, 0, len(c.load.groupBytes), failing), groupCount)
}

func TestVideoKeepsTwoCopiesWhereParityIsUnsafeOrSavesNothing(t *testing.T) {
	for _, shape := range []struct{ machineCount, rackCount int }{{5, 0}, {20, 1}, {20, 2}} {
		require.Nil(t, newCodedCluster(shape.machineCount, shape.rackCount, 100, false).cameras[0].Epochs[0].Parity, shape)
	}
	c := newCodedCluster(14, 0, 100, false)
	require.Zero(t, c.load.GetParityWindow(c.topology, c.cameras[0], 0))
	require.Zero(t, c.load.GetParityWindow(c.topology, c.cameras[0], 2*time.Minute))
	older := c.nodes["record-3"]
	older.FormatVersion = cluster.FormatVersion2
	c.nodes[older.Name] = older
	require.Zero(t, NewTopology(c.nodes).GetCode())
}

func TestEncodersFitTheirDisksAtTheLimitOfAdmission(t *testing.T) {
	for _, cameraCount := range []int{60, 100, 150, 300} {
		c := newCodedCluster(14, 0, cameraCount, false)
		for diskBytes, isAdmitted := int64(1e12), false; !isAdmitted; diskBytes += diskBytes / 50 {
			for name, node := range c.nodes {
				node.Capacity.DiskBytes = diskBytes
				c.nodes[name] = node
			}
			c.topology = NewTopology(c.nodes)
			limits := c.topology.ComputeLimits(codedRetention)
			limit := limits[slices.IndexFunc(limits, func(limit Limit) bool { return limit.Name == "disk_space" })]
			isAdmitted = limit.GetUsage(c.load.Total) <= limit.Amount
		}
		for _, camera := range c.cameras {
			c.load.ReplaceCamera(camera, &cluster.Camera{Owner: camera.Owner, Spec: camera.Spec})
			camera.Epochs = nil
		}
		for index := range c.cameras {
			c.openEpoch(index)
		}
		c.measureSpace(t)
		videoBytes := float64(c.load.Total.MainBytesPerSecond) * codedRetention.Seconds()
		require.LessOrEqual(t, c.largestEncoderShare*videoBytes, float64(c.nodes["record-0"].Capacity.DiskBytes), "%d cameras", cameraCount)
	}
}

func TestFullClusterKeepsCoding(t *testing.T) {
	c := newCodedCluster(14, 0, 60, false)
	for name, node := range c.nodes {
		node.Capacity.IsFull = true
		c.nodes[name] = node
	}
	c.topology = NewTopology(c.nodes)
	_, group := c.proposeEpoch(c.cameras[0])
	require.NotNil(t, group, "two copies would keep the disks full")
}

func TestAdmissionReservesWhatUnevenMachinesAndRacksStore(t *testing.T) {
	for _, shape := range []struct {
		rackSizes                      []int
		largeMachineCount, largeFactor int
	}{
		{[]int{20, 20, 2, 2, 2, 2}, 0, 0}, {[]int{12, 12, 12, 3, 3, 3, 3}, 0, 0}, {[]int{8, 8, 8, 8, 4, 4, 4, 4}, 0, 0}, {[]int{10, 10, 10, 10, 10, 2}, 0, 0},
		{[]int{30, 4, 4, 4, 4, 4, 4}, 0, 0}, {[]int{6, 6, 5, 5, 5, 5}, 0, 0}, {[]int{6, 6, 6, 6}, 0, 0}, {[]int{5, 5, 5, 5, 5}, 0, 0}, {[]int{20, 20, 20, 20}, 0, 0},
		{slices.Repeat([]int{1}, 8), 3, 10}, {slices.Repeat([]int{1}, 14), 4, 4}, {slices.Repeat([]int{1}, 14), 7, 2}, {slices.Repeat([]int{1}, 20), 6, 8},
		{slices.Repeat([]int{1}, 30), 10, 3}, {slices.Repeat([]int{4}, 8), 12, 4},
	} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			t.Parallel()
			var racks []int
			for rack, size := range shape.rackSizes {
				racks = append(racks, slices.Repeat([]int{rack}, size)...)
			}
			c := newCodedCluster(len(racks), 0, 40*len(racks), false, func(index int, node *cluster.Node) {
				if node.Domain = fmt.Sprint("rack-", racks[index]); index < shape.largeMachineCount {
					node.Capacity.DiskBytes *= int64(shape.largeFactor)
				}
			})
			limits := c.topology.ComputeLimits(codedRetention)
			limit := limits[slices.IndexFunc(limits, func(limit Limit) bool { return limit.Name == "disk_space" })]
			admittedBytes := float64(c.load.Total.MainBytesPerSecond) * codedRetention.Seconds() * limit.Amount / limit.GetUsage(c.load.Total)
			for _, downRack := range []string{"", "rack-0", fmt.Sprint("rack-", len(shape.rackSizes)-1)} {
				var diskBytes float64
				for name, node := range c.nodes {
					if node.DownSince = 0; node.Domain == downRack {
						node.DownSince = 1
					} else if node.Role == cluster.RoleRecord {
						diskBytes += float64(node.Capacity.DiskBytes)
					}
					c.nodes[name] = node
				}
				c.topology = NewTopology(maps.Clone(c.nodes))
				for index := range c.cameras {
					c.openEpoch(index)
				}
				factor, _ := c.measureSpace(t)
				require.LessOrEqual(t, factor*admittedBytes, (UsableDiskShare+0.01)*diskBytes, "with %q down, video takes %.3f", downRack, factor)
			}
		})
	}
}
