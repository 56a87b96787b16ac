package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/cluster"
)

// analyzedCamera has a main stream of 500,000 B/s and a substream of 125,000 B/s.
var analyzedCamera = GetDemand(&cluster.CameraSpec{
	BitrateMbps: 4, SubURL: "rtsp://camera.invalid/sub", Detector: cluster.DetectorInference,
})

func admitUntilRefused(nodes nodeMap) (admittedCount int64, resource string) {
	limits := NewTopology(nodes).ComputeLimits(1000 * time.Second)
	var total Demand
	for ; total.CameraCount < 10_000; total = total.Add(analyzedCamera, 1) {
		if limit, isExhausted := limits.FindExhausted(total, total.Add(analyzedCamera, 1)); isExhausted {
			return total.CameraCount, limit.Name
		}
	}
	return total.CameraCount, ""
}

func newNodes(countPerRole int, capacities map[cluster.Role]cluster.Capacity) nodeMap {
	nodes := nodeMap{}
	for _, role := range []cluster.Role{cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect} {
		nodes.addNodes(role, countPerRole, capacities[role])
	}
	return nodes
}

func TestEachResourceKeepsOneMachineInReserve(t *testing.T) {
	for expectedResource, test := range map[string]struct {
		role          cluster.Role
		capacity      cluster.Capacity
		expectedCount int64
	}{
		"capture_network": {cluster.RoleCapture, cluster.Capacity{NetworkBytesPerSecond: 1e8}, 118},
		"encoder_cpu":     {cluster.RoleCapture, cluster.Capacity{EncodeBytesPerSecond: 1e8}, 266},
		"decode_cpu":      {cluster.RoleCapture, cluster.Capacity{Cores: 6, CoresPerSubstream: 0.01}, 900},
		"record_network":  {cluster.RoleRecord, cluster.Capacity{NetworkBytesPerSecond: 1e8}, 133},
		"disk_bandwidth":  {cluster.RoleRecord, cluster.Capacity{DiskBytesPerSecond: 1e8}, 200},
		"disk_space":      {cluster.RoleRecord, cluster.Capacity{DiskBytes: 101e9}, 183},
		"detection":       {cluster.RoleDetect, cluster.Capacity{FramesPerSecond: 101}, 181},
		"":                {cluster.RoleDetect, cluster.Capacity{}, 10_000},
	} {
		count, resource := admitUntilRefused(newNodes(3, map[cluster.Role]cluster.Capacity{test.role: test.capacity}))
		assert.Equal(t, expectedResource, resource)
		assert.Equal(t, test.expectedCount, count, expectedResource)
	}
}

func TestSlackIsCountedByMachine(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(first, second *cluster.Node)
		expectedCount int64
	}{
		"four machines":          {func(_, _ *cluster.Node) {}, 300},
		"a failure uses slack":   {func(first, _ *cluster.Node) { first.DownSince = 1 }, 300},
		"two failures":           {func(first, second *cluster.Node) { first.DownSince, second.DownSince = 1, 1 }, 200},
		"a drain is not slack":   {func(first, _ *cluster.Node) { first.State = cluster.NodeDraining }, 200},
		"two nodes on a machine": {func(first, second *cluster.Node) { first.Machine = second.Machine }, 200},
		"minimum without slack": {func(first, second *cluster.Node) {
			first.State, second.State = cluster.NodeRemoved, cluster.NodeRemoved
		}, 200},
		"copies need two machines": {func(first, second *cluster.Node) {
			first.Machine, second.Machine = "record-6", "record-6"
		}, 200},
	} {
		nodes := newNodes(4, map[cluster.Role]cluster.Capacity{cluster.RoleRecord: {DiskBytesPerSecond: 100.1e6}})
		first, second := nodes["record-4"], nodes["record-5"]
		test.change(&first, &second)
		nodes[first.Name], nodes[second.Name] = first, second
		count, _ := admitUntilRefused(nodes)
		assert.Equal(t, test.expectedCount, count, name)
	}
}

func TestOvercommittedClusterAcceptsOnlyChangesThatReserveNoMore(t *testing.T) {
	limits := NewTopology(nil).ComputeLimits(time.Hour)
	_, isExhausted := limits.FindExhausted(analyzedCamera, analyzedCamera)
	assert.False(t, isExhausted)
	_, isExhausted = limits.FindExhausted(Demand{}, analyzedCamera)
	assert.True(t, isExhausted)
}
