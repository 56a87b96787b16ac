package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func newConvergedNodes(machineCount, rackCount int) nodeMap {
	nodes := nodeMap{}
	for index := range machineCount {
		for _, role := range []cluster.Role{cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect} {
			node := cluster.Node{
				Name: fmt.Sprintf("%s-%d", role, index), Machine: fmt.Sprint("machine-", index), Role: role,
				State: cluster.NodeActive, Capacity: cluster.Capacity{DiskBytes: 1e14},
			}
			if rackCount > 0 {
				node.Domain = fmt.Sprint("rack-", index%rackCount)
			}
			nodes[node.Name] = node
		}
	}
	return nodes
}

func countLocalFirstCopies(nodes nodeMap, cameras []*cluster.Camera) (count int) {
	for _, camera := range cameras {
		if nodes[camera.Epochs[0].Nodeset[0]].Machine == nodes[camera.Owner].Machine {
			count++
		}
	}
	return count
}

func TestConvergedMachinesStoreTheFirstCopyAndKeepBalanceAndRepairTime(t *testing.T) {
	const repairRate, retentionHours, cameraCount, rackCount = 150e6, 14 * 24, 6000, 3
	nodes := newConvergedNodes(148, rackCount)
	topology := NewTopology(nodes)
	load, cameras := placeCameras(topology, cameraCount)
	rate := float64(slices.Max(slices.Collect(maps.Values(load.partnerBytes))))
	hours, localCount := retentionHours*rate/(repairRate+rate), countLocalFirstCopies(nodes, cameras)
	t.Logf("%d racks: %d local first copies, repair in %.1f hours", rackCount, localCount, hours)
	assert.Greater(t, localCount, cameraCount*9/10)
	assert.LessOrEqual(t, hours, 12.0)
	assert.Empty(t, load.GetRecordImbalance(topology))
	for _, capture := range topology.ListNodes(cluster.RoleCapture) {
		require.True(t, slices.ContainsFunc(topology.GetDetectSubset(capture.Name), func(member Member) bool {
			return member.Node.Machine == capture.Machine
		}))
	}
}

func TestSmallLocalDiskGetsOnlyItsShare(t *testing.T) {
	nodes := newConvergedNodes(8, 0)
	small := nodes["record-0"]
	small.Capacity.DiskBytes /= 10
	nodes[small.Name] = small
	load, _ := placeCameras(NewTopology(nodes), 800)
	share := float64(load.recordBytes[small.Name]) / float64(cluster.WriteCopyCount*load.Total.MainBytesPerSecond)
	assert.LessOrEqual(t, share, 1.2*0.1/7.1)
}
