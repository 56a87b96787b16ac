package repair

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/control/placement"
	"github.com/faircam/faircam/internal/role/record/coded"
	"github.com/faircam/faircam/internal/role/record/parity"
)

// codedModel is one window of uneven cameras on converged machines, placed and packed by the product.
type codedModel struct {
	*survey
	manifests []*parity.Manifest
}

const (
	modelRetention     = 14 * 24 * time.Hour
	modelWindowSeconds = 32
)

func newCodedModel(machineCount, rackCount, cameraCount int) *codedModel {
	m, nodes, random := &codedModel{survey: newSurvey(nil, true)}, map[string]cluster.Node{}, rand.New(rand.NewPCG(1, 2))
	for index := range machineCount {
		for _, role := range []cluster.Role{cluster.RoleCapture, cluster.RoleRecord} {
			node := cluster.Node{
				Name: fmt.Sprint(role, "-", index), Machine: fmt.Sprint(index), Domain: fmt.Sprint(index % rackCount), Role: role,
				State: cluster.NodeActive, FormatVersion: cluster.FormatVersion,
			}
			if nodes[node.Name] = node; role == cluster.RoleRecord {
				m.addNode(node, parity.Answered).SpareBytes = math.MaxInt64
			}
		}
	}
	topology, load, cameras := placement.NewTopology(nodes), placement.NewLoad(), make([]*cluster.Camera, cameraCount)
	for index := range cameras {
		cameras[index] = &cluster.Camera{ID: fmt.Sprint(index), Owner: fmt.Sprint("capture-", index%machineCount)}
		if cameras[index].Spec.BitrateMbps = 4 / 1.3 * (0.75 + random.Float64()/2); random.IntN(10) == 0 {
			cameras[index].Spec.BitrateMbps *= 4
		}
		load.ReplaceCamera(nil, cameras[index])
	}
	journals := map[parity.Group][]parity.Entry{}
	for _, camera := range cameras {
		nodeset, code := load.ChooseCodedNodeset(placement.CodedRequest{
			Topology: topology, Camera: camera, Writer: camera.Owner, Subset: topology.GetRecordSubset(camera.Owner),
			ClusterRetention: modelRetention, NodesetSize: placement.MinNodesetSize,
		})
		opened, id := *camera, parity.EpochID{Camera: camera.ID}
		opened.Epochs = []cluster.Epoch{{Owner: camera.Owner, Nodeset: nodeset, Parity: code}}
		load.ReplaceCamera(camera, &opened)
		m.Epochs[id] = parity.Epoch{Nodeset: nodeset, Acknowledged: modelWindowSeconds}
		m.nodes[nodeset[0]].Data[id] = []segment.Run{{First: 1, Last: modelWindowSeconds}}
		group := parity.Group{WindowEnd: modelWindowSeconds * 1e9, RowHolders: [2]string{code.Encoder, code.Partner}, ColumnCount: code.ColumnCount}
		for index := range clock.Time(modelWindowSeconds) {
			journals[group] = append(journals[group], parity.Entry{StoredSize: uint32(camera.Spec.BitrateMbps * 1e6 / 8), Header: segment.Header{
				Camera: camera.ID, Sequence: uint64(index + 1), Start: index * 1e9, End: (index + 1) * 1e9,
			}})
		}
	}
	for group, journal := range journals {
		m.manifests = append(m.manifests, m.Pack(group, journal)...)
	}
	return m
}

// computeRebuildTime lets one stripe stand for each half day of each group. It returns the bytes that the node had, and the time
// for which the busiest resource of any other node is used.
func (m *codedModel) computeRebuildTime(t testing.TB, lost string) (lostBytes float64, duration time.Duration) {
	const (
		periodCount = 28
		copyRate    = DefaultNetworkShare * 10e9 / 8
		// Twelve disks of 200 MB/s need a seek of 8 ms for each read, and have 30% of their time taken by recording and playback.
		seekSeconds, diskRate, diskCapacity = 0.008, 200e6, 12 * 0.7
		scale                               = float64(modelRetention / time.Second / modelWindowSeconds / periodCount)
	)
	m.nodes[lost].Presence, m.nodes[lost].Data, m.SpreadsRows = parity.Lost, nil, true
	seconds := map[string]float64{}
	for index := range periodCount * len(m.manifests) {
		manifest := m.manifests[index%len(m.manifests)]
		stripe := manifest.Stripe
		stripe.WindowEnd, stripe.ID[0], stripe.ID[1] = clock.Time(index/len(m.manifests))*clock.Time(12*time.Hour), byte(index/len(m.manifests)), 0
		for row, name := range stripe.FirstRowHolders {
			m.nodes[name].Rows[parity.RowID{Stripe: stripe.ID, Row: row}] = name != lost
		}
		assessment := m.Assess(&stripe)
		require.True(t, assessment.AllowsDrop || len(assessment.Transfers) > 0)
		for _, transfer := range assessment.Transfers {
			size, reader := scale*float64(transfer.Bytes), m.chooseRepairer(&stripe, assessment)
			if lostBytes += size; transfer.IsRow() {
				reader = transfer.Destination
			} else {
				seconds["send "+reader] += size / copyRate
				seconds["receive "+transfer.Destination] += size / copyRate
			}
			// A batch reads all other shards but one, and a segment beyond each end of its range half of the time.
			shardBytes := size * (1 + 500e3/rebuildBatchBytes)
			seconds["decode "+reader] += size * float64(len(stripe.Columns)) / (copyRate * decodeRateFactor)
			for _, column := range stripe.Columns {
				for _, piece := range column {
					readBytes := shardBytes * float64(piece.Bytes) / float64(stripe.RowBytes)
					seconds["disks "+piece.FirstHolder] += (readBytes/float64(piece.Bytes/int64(piece.Last-piece.First+1))*seekSeconds + readBytes/diskRate) / diskCapacity
				}
			}
			for _, name := range stripe.FirstRowHolders {
				seconds["disks "+name] += shardBytes * (seekSeconds/coded.ChunkSize + 1/diskRate) / diskCapacity
			}
		}
	}
	delete(seconds, "disks "+lost)
	busiest := slices.MaxFunc(slices.Collect(maps.Keys(seconds)), func(a, b string) int { return cmp.Compare(seconds[a], seconds[b]) })
	t.Logf("%s had %.1f TB, and the busiest resource is %s: %.1f h", lost, lostBytes/1e12, busiest, seconds[busiest]/3600)
	return lostBytes, time.Duration(seconds[busiest] * float64(time.Second))
}

// BenchmarkModelledRebuild reports the slowest of three machines.
func BenchmarkModelledRebuild(b *testing.B) {
	var machineHours, diskHours float64
	for _, lost := range []string{"record-0", "record-23", "record-46"} {
		lostBytes, duration := newCodedModel(65, 12, 6000).computeRebuildTime(b, lost)
		// A node rotates its writes over all disks, so a full disk of 8 TB has its share of each group.
		machineHours, diskHours = max(machineHours, duration.Hours()), max(diskHours, duration.Hours()*8e12*0.9/lostBytes)
	}
	b.ReportMetric(machineHours, "machine-h")
	b.ReportMetric(diskHours, "disk-h")
}

// eraseMachine returns the bytes that a machine had, and the transfers that restore the tolerance of every stripe.
func (m *codedModel) eraseMachine(t *testing.T, lost string, presence parity.Presence) (lostBytes int64, transfers []parity.Transfer) {
	m.nodes[lost].Presence, m.nodes[lost].Data = presence, map[parity.EpochID][]segment.Run{}
	for _, manifest := range m.manifests {
		stripe := &manifest.Stripe
		for row, name := range stripe.FirstRowHolders {
			if m.nodes[name].Rows[parity.RowID{Stripe: stripe.ID, Row: row}] = name != lost; name == lost {
				lostBytes += stripe.RowBytes
			}
		}
		for piece := range stripe.ListPieces() {
			if piece.FirstHolder == lost {
				lostBytes += piece.Bytes
			}
		}
		assessment := m.Assess(stripe)
		transfers = append(transfers, assessment.Transfers...)
		for _, transfer := range assessment.Transfers {
			destination, epochs := m.nodes[transfer.Destination], []parity.EpochID{transfer.Span.EpochID}
			if span := transfer.Span; transfer.IsRow() {
				destination.Rows[parity.RowID{Stripe: stripe.ID, Row: transfer.Row}], epochs = true, stripe.ListEpochs()
			} else {
				destination.Data[span.EpochID] = append(destination.Data[span.EpochID], segment.Run{First: span.First, Last: span.Last})
				slices.SortFunc(destination.Data[span.EpochID], func(a, b segment.Run) int { return cmp.Compare(a.First, b.First) })
			}
			for _, id := range epochs {
				if epoch := m.Epochs[id]; !slices.Contains(epoch.Nodeset, destination.Name) {
					epoch.Nodeset = append(epoch.Nodeset, destination.Name)
					m.Epochs[id] = epoch
				}
			}
		}
		require.True(t, m.Assess(stripe).AllowsDrop)
	}
	return lostBytes, transfers
}

// The machine that is freed for a lost column has at most half of its own.
func TestRebuildInSmallClusterTakesLittleMoreSpaceThanWasLost(t *testing.T) {
	t.Parallel()
	for _, shape := range [][3]int{{14, 14, 150}, {14, 14, 560}, {10, 10, 100}, {18, 18, 300}} {
		var lostBytes, movedBytes int64
		for index := range shape[0] {
			bytes, transfers := newCodedModel(shape[0], shape[1], shape[2]).eraseMachine(t, fmt.Sprint("record-", index), parity.Lost)
			lostBytes += bytes
			for _, transfer := range transfers {
				movedBytes += transfer.Bytes
			}
		}
		t.Logf("%v: %.2f", shape, float64(movedBytes)/float64(lostBytes))
		require.Less(t, float64(movedBytes), 1.5*float64(lostBytes), shape)
	}
}

// Control offers an empty node only what recording will never need. More follows as it receives video that expires before then.
func TestErasedMachineGetsItsOwnShardsBackThroughLittleSpareSpace(t *testing.T) {
	t.Parallel()
	for index := range 14 {
		m, erased := newCodedModel(14, 14, 560), fmt.Sprint("record-", index)
		m.nodes[erased].SpareBytes = slices.MaxFunc(m.manifests, func(a, b *parity.Manifest) int { return cmp.Compare(a.RowBytes, b.RowBytes) }).RowBytes
		lostBytes, transfers := m.eraseMachine(t, erased, parity.Answered)
		for _, transfer := range transfers {
			lostBytes -= transfer.Bytes
		}
		require.Zero(t, lostBytes, "nothing else is moved")
	}
}
