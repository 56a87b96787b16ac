package repair

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// A modelled segment is one minute of 4 Mbit/s, and each camera has one epoch of 14 days.
const (
	modelSegmentBytes = 30e6
	modelEpochLength  = 14 * 24 * 60
)

// modelCluster is the stored video of the reference layout, placed by the product's placement.
type modelCluster struct {
	nodes   map[string]cluster.Node
	targets map[string]*cluster.RepairTarget
	epochs  []*EpochInventory // without Self
}

// newModelCluster fills the record nodes to the limit of admission.
func newModelCluster(recordCount, cameraCount int) *modelCluster {
	m := &modelCluster{nodes: map[string]cluster.Node{}, targets: map[string]*cluster.RepairTarget{}}
	capacity := int64(2 * float64(cameraCount) * modelEpochLength * modelSegmentBytes / 0.95 / float64(recordCount-1))
	for index := range recordCount {
		for role, name := range map[cluster.Role]string{
			cluster.RoleRecord: fmt.Sprint("record-", index), cluster.RoleCapture: fmt.Sprint("capture-", index/3),
		} {
			m.nodes[name] = cluster.Node{Name: name, Machine: name, Role: role, State: cluster.NodeActive}
		}
		name := fmt.Sprint("record-", index)
		m.targets[name] = &cluster.RepairTarget{
			Name: name, Machine: name, Domain: name, AvailableBytes: capacity, CapacityBytes: capacity,
		}
	}
	topology, load := placement.NewTopology(m.nodes), placement.NewLoad()
	for index := range cameraCount {
		owner := fmt.Sprint("capture-", index%((recordCount+2)/3))
		camera := &cluster.Camera{ID: fmt.Sprint(index), Spec: cluster.CameraSpec{BitrateMbps: 4}}
		epoch := cluster.Epoch{Owner: owner, Nodeset: load.ChooseNodeset(camera, owner, topology.GetRecordSubset(owner), 5)}
		camera.Epochs = []cluster.Epoch{epoch}
		load.ReplaceCamera(nil, camera)
		e := &EpochInventory{Camera: camera.ID, Epoch: cluster.Epoch{Seal: &cluster.Seal{}}, LastSequence: modelEpochLength}
		for position, name := range epoch.Nodeset {
			m.addMember(e, name)
			if position < 2 {
				m.storeCopy(e, name, Span{1, modelEpochLength + 1})
			}
		}
		m.epochs = append(m.epochs, e)
	}
	return m
}

func (m *modelCluster) addMember(e *EpochInventory, name string) {
	member := Member{Node: m.nodes[name], Presence: Answered}
	member.Inventory.IsWritable, member.Inventory.MeanSegmentBytes = true, modelSegmentBytes
	e.Epoch.Nodeset, e.Members = append(e.Epoch.Nodeset, name), append(e.Members, member)
}

func (m *modelCluster) storeCopy(e *EpochInventory, name string, span Span) {
	if e.findMember(name) == nil {
		m.addMember(e, name)
	}
	inventory := &e.findMember(name).Inventory
	inventory.Runs = segment.MergeRuns(append(inventory.Runs, segment.Run{
		First: span.First, Last: span.End - 1, Start: clock.Time(span.First), End: clock.Time(span.End),
	}))
	m.targets[name].AvailableBytes -= span.getLength() * modelSegmentBytes
}

func (m *modelCluster) killNode(name string) {
	delete(m.targets, name)
	m.epochs = slices.DeleteFunc(m.epochs, func(e *EpochInventory) bool { return e.findMember(name) == nil })
	for _, e := range m.epochs {
		*e.findMember(name) = Member{Node: m.nodes[name]}
	}
}

// runRound lets every node plan from the same report of free space, and send and receive up to budget bytes. It
// returns the single-copy bytes that the plans report.
func (m *modelCluster) runRound(budget int64) (singleCopyBytes int64) {
	var reported []cluster.RepairTarget
	names, receivedBytes := slices.Sorted(maps.Keys(m.targets)), map[string]int64{}
	for _, name := range names {
		reported = append(reported, *m.targets[name])
	}
	jobsBySource, epochs := map[string][]Job{}, map[string]*EpochInventory{}
	for _, source := range names {
		targets := NewTargets(reported)
		for _, e := range m.epochs {
			if e.Self = source; e.getSelf() != nil {
				plan := PlanEpoch(e, targets)
				jobsBySource[source], epochs[e.Camera] = append(jobsBySource[source], plan.Jobs...), e
				singleCopyBytes += plan.Bytes[SingleCopy]
			}
		}
	}
	for _, source := range names {
		SortJobs(jobsBySource[source])
		var sentBytes int64
		for _, job := range jobsBySource[source] {
			size, destination := job.getLength()*modelSegmentBytes, job.Destination.Name
			sentBytes += size // A job that waits for its destination occupies the source too.
			if sentBytes <= budget && receivedBytes[destination]+size <= budget &&
				size <= m.targets[destination].AvailableBytes {
				receivedBytes[destination] += size
				m.storeCopy(epochs[job.Camera], destination, job.Span)
			}
		}
	}
	return singleCopyBytes
}

func TestFullClusterRepairsANodeInTwelveHours(t *testing.T) {
	const step, repairRate = 15 * time.Minute, 150e6
	m := newModelCluster(80, 6000)
	lost := *m.targets["record-0"]
	m.killNode(lost.Name)
	budget := int64(repairRate * step.Seconds())
	require.Equal(t, lost.CapacityBytes-lost.AvailableBytes, m.runRound(budget), "every lost byte is reported")
	elapsed := step
	for ; m.runRound(budget) > 0; elapsed += step {
		require.Less(t, elapsed, 12*time.Hour)
	}
	largestNodeset := 0
	for _, e := range m.epochs {
		largestNodeset = max(largestNodeset, len(e.Members))
	}
	t.Logf("%.1f TB in %s; nodesets have at most %d members", float64(lost.CapacityBytes-lost.AvailableBytes)/1e12,
		elapsed,
		largestNodeset)
	for name, target := range m.targets {
		require.GreaterOrEqual(t, float64(target.AvailableBytes), reservedShare*float64(target.CapacityBytes), name)
	}
}

func TestVideoThatFitsNowhereIsReportedAsSingleCopy(t *testing.T) {
	m := newModelCluster(12, 120)
	m.killNode("record-0")
	for _, target := range m.targets {
		target.AvailableBytes = min(target.AvailableBytes, target.CapacityBytes/20)
	}
	total := m.runRound(0)
	remaining := total
	for range 100 {
		remaining = m.runRound(total / 100)
	}
	var singleCopyCount int64
	for _, e := range m.epochs {
		for sequence := uint64(1); sequence <= modelEpochLength; sequence++ {
			if current, _ := e.classifyRange(Span{sequence, sequence + 1}, false); len(current.holders) == 1 {
				singleCopyCount++
			}
		}
	}
	require.Equal(t, singleCopyCount*modelSegmentBytes, remaining)
	require.Positive(t, remaining)
	for name, target := range m.targets {
		require.Less(t, target.AvailableBytes, target.CapacityBytes/50, "the space of %s is used", name)
	}
}

func TestVideoOfAnOpenEpochInOneDomainIsCountedButNotCopied(t *testing.T) {
	m := newModelCluster(3, 0)
	var targets []cluster.RepairTarget
	e := &EpochInventory{Self: "record-0", LastSequence: 10}
	for index, domain := range []string{"a", "a", "b"} {
		name := fmt.Sprint("record-", index)
		node := m.nodes[name]
		node.Domain = domain
		m.nodes[name] = node
		m.addMember(e, name)
		targets = append(targets, cluster.RepairTarget{
			Name: name, Machine: name, Domain: node.GetFailureDomain(), AvailableBytes: 1e12, CapacityBytes: 1e12,
		})
	}
	m.storeCopy(e, "record-0", Span{1, 11})
	m.storeCopy(e, "record-1", Span{1, 11})
	plan := PlanEpoch(e, NewTargets(targets))
	require.EqualValues(t, 10*modelSegmentBytes, plan.Bytes[SingleDomain])
	require.Empty(t, plan.Jobs)
	require.True(t, plan.IsReplicated)

	e.Members = e.Members[:2]
	require.Empty(t, e.listUnderReplicated(e.getSelf()), "a nodeset within one domain needs no index read")
}
