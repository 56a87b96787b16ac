package placement

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

type nodeMap map[string]cluster.Node

// addNodes adds count nodes, each on its own machine.
func (n nodeMap) addNodes(role cluster.Role, count int, capacity cluster.Capacity) nodeMap {
	for range count {
		name := fmt.Sprintf("%s-%d", role, len(n))
		n[name] = cluster.Node{Name: name, Machine: name, Role: role, State: cluster.NodeActive, Capacity: capacity}
	}
	return n
}

// newReferenceNodes returns a multiple of the reference layout, in which a third of the capture nodes
// and a quarter of the record nodes are twice as large.
func newReferenceNodes(scale int) nodeMap {
	return nodeMap{}.addNodes(cluster.RoleCapture, 18*scale, cluster.Capacity{Cores: 6}).addNodes(cluster.RoleCapture,
		9*scale, cluster.Capacity{Cores: 12}).
		addNodes(cluster.RoleRecord, 60*scale, cluster.Capacity{DiskBytes: 1e14}).addNodes(cluster.RoleRecord, 20*scale,
		cluster.Capacity{DiskBytes: 2e14}).
		addNodes(cluster.RoleDetect, 50*scale, cluster.Capacity{FramesPerSecond: 1440})
}

// chooseOwner returns, of the capture nodes near the lowest utilization, the one with the fewest cameras of site.
func chooseOwner(load *Load, topology *Topology, siteCounts map[ownerKey]float64, site string) string {
	nodes := slices.Clone(topology.ListNodes(cluster.RoleCapture))
	getUtilization := func(node cluster.Node) float64 { return GetUtilization(&node, load.owned[node.Name]) }
	getSiteLoad := func(node cluster.Node) float64 { return siteCounts[ownerKey{node.Name, site}] / getWeight(&node) }
	slices.SortStableFunc(nodes, func(a, b cluster.Node) int { return cmp.Compare(getUtilization(a), getUtilization(b)) })
	limit := getUtilization(nodes[0]) * (1 + balanceTolerance/2)
	nodes = slices.DeleteFunc(nodes, func(node cluster.Node) bool { return getUtilization(node) > limit })
	name := slices.MinFunc(nodes, func(a, b cluster.Node) int { return cmp.Compare(getSiteLoad(a), getSiteLoad(b)) }).Name
	siteCounts[ownerKey{name, site}]++
	return name
}

// placeCameras gives owners and nodesets to cameras with uneven bitrates, in sites of 800.
func placeCameras(topology *Topology, count int) (*Load, []*cluster.Camera) {
	load, random, subsets := NewLoad(), rand.New(rand.NewPCG(1, 2)), map[string][]Member{}
	for _, node := range topology.ListNodes(cluster.RoleCapture) {
		subsets[node.Name] = topology.GetRecordSubset(node.Name)
	}
	var cameras []*cluster.Camera
	siteCounts := map[ownerKey]float64{}
	for index := range count {
		camera := &cluster.Camera{
			ID: fmt.Sprint(index), Spec: cluster.CameraSpec{
				Site: fmt.Sprint(index / 800), BitrateMbps: 1 + 3*random.ExpFloat64(),
			},
		}
		camera.Owner = chooseOwner(load, topology, siteCounts, camera.Spec.Site)
		camera.Epochs = []cluster.Epoch{
			{Owner: camera.Owner, Nodeset: load.ChooseNodeset(camera, camera.Owner, subsets[camera.Owner], 4)},
		}
		load.ReplaceCamera(nil, camera)
		cameras = append(cameras, camera)
	}
	return load, cameras
}

func TestSubsetsAreBoundedAndCoverEvenly(t *testing.T) {
	for _, scale := range []int{1, 4} {
		topology := NewTopology(newReferenceNodes(scale))
		for role, getSubset := range map[cluster.Role]func(string) []Member{
			cluster.RoleRecord: topology.GetRecordSubset, cluster.RoleDetect: topology.GetDetectSubset,
		} {
			received := map[string]float64{}
			for _, source := range topology.rings[cluster.RoleCapture] {
				subset := getSubset(source.node.Name)
				assert.LessOrEqual(t, len(subset), 36)
				for _, member := range subset {
					received[member.Node.Name] += member.Share * source.length
				}
			}
			for _, target := range topology.rings[role] {
				assert.InEpsilon(t, target.length, received[target.node.Name], 1e-6)
			}
		}
	}
}

func TestLoadFollowsCapacity(t *testing.T) {
	topology := NewTopology(newReferenceNodes(1))
	load, _ := placeCameras(topology, 6000)
	total := float64(load.Total.MainBytesPerSecond)
	ratios := map[string][]float64{}
	for _, owner := range topology.rings[cluster.RoleCapture] {
		ratios["capture"] = append(ratios["capture"],
			float64(load.owned[owner.node.Name].MainBytesPerSecond)/(total*owner.length))
	}
	for _, target := range topology.rings[cluster.RoleRecord] {
		ratios["record"] = append(ratios["record"],
			float64(load.recordBytes[target.node.Name])/(cluster.WriteCopyCount*total*target.length))
	}
	for name, limit := range map[string]float64{"capture": 1.05, "record": 1.1} {
		t.Logf("%s load relative to its share: %.3f to %.3f", name, slices.Min(ratios[name]), slices.Max(ratios[name]))
		assert.LessOrEqual(t, slices.Max(ratios[name]), limit, name)
	}
	assert.Empty(t, load.GetRecordImbalance(topology))
}

func TestRebalancingFillsANewRecordNodeAndEnds(t *testing.T) {
	nodes := newReferenceNodes(1)
	load, cameras := placeCameras(NewTopology(maps.Clone(nodes)), 6000)
	topology := NewTopology(nodes.addNodes(cluster.RoleRecord, 1, cluster.Capacity{DiskBytes: 1e14}))
	moveCount := 0
	for previousCount := -1; moveCount != previousCount; {
		previousCount = moveCount
		imbalance := load.GetRecordImbalance(topology)
		for _, camera := range cameras {
			proposed := load.ChooseNodeset(camera, camera.Owner, topology.GetRecordSubset(camera.Owner), 4)
			if imbalance.ApplyIfReduced(&camera.Spec, camera.Epochs[0].Nodeset, proposed) {
				load.ReplaceCamera(camera, nil)
				camera.Epochs[0].Nodeset = proposed
				load.ReplaceCamera(nil, camera)
				moveCount++
			}
		}
		require.Less(t, moveCount, 600)
	}
	t.Logf("%d cameras moved", moveCount)
	assert.Empty(t, load.GetRecordImbalance(topology))
}

func TestNodesetProperties(t *testing.T) {
	states := []cluster.NodeState{
		cluster.NodeActive, cluster.NodeActive, cluster.NodeDraining, cluster.NodeDecommissioning, cluster.NodeRemoved,
	}
	rapid.Check(t, func(t *rapid.T) {
		nodes := nodeMap{}.addNodes(cluster.RoleCapture, rapid.IntRange(1, 30).Draw(t, "captureCount"), cluster.Capacity{})
		machineCount, availableMachines := rapid.IntRange(1, 40).Draw(t, "machineCount"), map[string]bool{}
		for index := range rapid.IntRange(0, 120).Draw(t, "recordCount") {
			node := cluster.Node{
				Name: fmt.Sprint("record-", index), Role: cluster.RoleRecord,
				Machine: fmt.Sprint(rapid.IntRange(1, machineCount).Draw(t, "machine")),
				State:   rapid.SampledFrom(states).Draw(t, "state"), DownSince: rapid.SampledFrom([]clock.Time{0, 0, 0, 1}).Draw(t,
					"downSince"),
				Capacity: cluster.Capacity{DiskBytes: rapid.Int64Range(1e12, 1e14).Draw(t, "diskBytes")},
			}
			nodes[node.Name] = node
			if node.IsAvailable() {
				availableMachines[node.Machine] = true
			}
		}
		size := rapid.IntRange(MinNodesetSize, MaxNodesetSize).Draw(t, "size")
		nodeset := NewLoad().ChooseNodeset(&cluster.Camera{}, "capture-0", NewTopology(nodes).GetRecordSubset("capture-0"),
			size)
		machines, downCount := map[string]bool{}, 0
		for index, name := range nodeset {
			node := nodes[name]
			require.False(t, machines[node.Machine], "two members share a machine")
			require.Contains(t, states[:3], node.State)
			require.Equal(t, index < len(availableMachines), node.IsAvailable(), "available members come first")
			machines[node.Machine], downCount = true, downCount+int(node.DownSince)
		}
		require.GreaterOrEqual(t, len(nodeset), min(size, len(availableMachines)))
		require.LessOrEqual(t, len(nodeset), size)
		require.True(t, downCount <= 1 || len(nodeset) == cluster.WriteCopyCount, "a seal needs all but one member")
	})
}

// TestLostNodeIsRepairedInTwelveHours places the reference load and computes the time of the busiest partner of any
// node. It copies its newest video at the default repair rate while its oldest expires.
func TestLostNodeIsRepairedInTwelveHours(t *testing.T) {
	const repairRate, retentionHours = 150e6, 14 * 24
	for name, counts := range map[string][3]int{
		"dedicated": {27, 80, 0}, "converged": {148, 148, 0}, "dedicated in 3 racks": {27, 80, 3},
		"dedicated in 8 racks": {27, 80, 8}, "converged in 3 racks": {148, 148, 3},
	} {
		nodes := nodeMap{}.addNodes(cluster.RoleCapture, counts[0], cluster.Capacity{}).
			addNodes(cluster.RoleRecord, counts[1], cluster.Capacity{}).assignDomains(counts[2])
		topology := NewTopology(nodes)
		load, cameras := placeCameras(topology, 6000)
		rate := float64(slices.Max(slices.Collect(maps.Values(load.partnerBytes))))
		hours := retentionHours * rate / (repairRate + rate)
		loads := slices.Sorted(maps.Values(load.recordBytes))
		t.Logf("%s: %.1f hours, %d partners, load %.2f to %.2f of the median", name, hours, len(load.partnerBytes)/counts[1],
			float64(loads[0])/float64(loads[len(loads)/2]), float64(loads[len(loads)-1])/float64(loads[len(loads)/2]))
		assert.LessOrEqual(t, hours, 12.0, name)
		assert.Empty(t, load.GetRecordImbalance(topology), name)
		for _, camera := range cameras {
			nodeset := camera.Epochs[0].Nodeset
			require.Equal(t, 3, CountDomains([]cluster.Node{nodes[nodeset[0]], nodes[nodeset[1]], nodes[nodeset[2]]}), name)
		}
	}
}

// assignDomains spreads the nodes over count racks, or none.
func (n nodeMap) assignDomains(count int) nodeMap {
	for index, name := range slices.Sorted(maps.Keys(n)) {
		if node := n[name]; count > 0 {
			node.Domain = fmt.Sprint("rack-", index%count)
			n[name] = node
		}
	}
	return n
}

func TestAdmissionReservesRatesAndSpaceWithoutTheLargestDomain(t *testing.T) {
	capacity := cluster.Capacity{NetworkBytesPerSecond: 300, DiskBytes: 100}
	for domainCount, expected := range map[int][2]float64{0: {1000, 475}, 1: {1000, 475}, 2: {600, 285}, 3: {800, 380}} {
		nodes := nodeMap{}.addNodes(cluster.RoleRecord, 6, capacity).assignDomains(domainCount)
		for _, limit := range NewTopology(nodes).ComputeLimits(0) {
			if index := slices.Index([]string{"record_network", "disk_space"}, limit.Name); index >= 0 {
				assert.InDelta(t, expected[index], limit.Amount, 1e-6, "%s in %d domains", limit.Name, domainCount)
			}
		}
	}
}

func TestFullNodesAreAvoidedWhileMostHaveSpace(t *testing.T) {
	for fullCount, expectedCount := range map[int]int{2: 7, 5: 9} {
		nodes := nodeMap{}.addNodes(cluster.RoleRecord, fullCount, cluster.Capacity{IsFull: true}).
			addNodes(cluster.RoleRecord, 9-fullCount, cluster.Capacity{})
		assert.Len(t, NewTopology(nodes).GetRecordSubset("capture"), expectedCount)
	}
}

func listChangedSubsets(before, after *Topology) (names []string) {
	for _, source := range before.ListNodes(cluster.RoleCapture) {
		listNames := func(topology *Topology) (members []string) {
			for _, member := range slices.Concat(topology.GetRecordSubset(source.Name), topology.GetDetectSubset(source.Name)) {
				members = append(members, member.Node.Name)
			}
			return members
		}
		if !slices.Equal(listNames(before), listNames(after)) {
			names = append(names, source.Name)
		}
	}
	return names
}

func TestFailedNodeChangesOnlyTheSubsetsThatHadIt(t *testing.T) {
	nodes := newReferenceNodes(4)
	before := NewTopology(nodes)
	for _, role := range []cluster.Role{cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect} {
		failed, changedNodes := before.ListNodes(role)[7], maps.Clone(nodes)
		failed.DownSince = 1
		changedNodes[failed.Name] = failed
		for _, name := range listChangedSubsets(before, NewTopology(changedNodes)) {
			hadFailedNode := slices.ContainsFunc(slices.Concat(before.GetRecordSubset(name), before.GetDetectSubset(name)),
				func(member Member) bool { return member.Node.Name == failed.Name })
			assert.True(t, hadFailedNode || name == failed.Name, "%s after the failure of %s", name, failed.Name)
		}
	}
}

func TestVacantArcsKeepTheLoadBalanced(t *testing.T) {
	nodes := newReferenceNodes(4)
	for role, names := range map[cluster.Role][]int{cluster.RoleCapture: {3, 40, 41}, cluster.RoleRecord: {1, 2, 50, 99, 150, 151, 300}} {
		for _, index := range names {
			failed := NewTopology(nodes).ListNodes(role)[index]
			failed.DownSince = 1
			nodes[failed.Name] = failed
		}
	}
	topology := NewTopology(nodes)
	require.Greater(t, topology.arcCounts[cluster.RoleRecord], len(topology.rings[cluster.RoleRecord]))
	received, totalLength := map[string]float64{}, 0.0
	for _, source := range topology.rings[cluster.RoleCapture] {
		subset, totalShare := topology.GetRecordSubset(source.node.Name), 0.0
		for _, member := range subset {
			totalShare += member.Share
		}
		for _, member := range subset {
			received[member.Node.Name] += member.Share / totalShare * source.length
		}
		totalLength += source.length
	}
	var ratios []float64
	for _, target := range topology.rings[cluster.RoleRecord] {
		ratios = append(ratios, received[target.node.Name]/totalLength/target.length)
	}
	t.Logf("record load relative to its share: %.3f to %.3f", slices.Min(ratios), slices.Max(ratios))
	assert.Less(t, slices.Max(ratios), 1+2*balanceTolerance)
}
