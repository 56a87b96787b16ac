package parity

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
)

// packedStripe has the video of one window of a parity group, with each camera on a machine of its own.
type packedStripe struct {
	*Manifest
	manifests []*Manifest
	survey    *Survey
	bodies    map[EpochID][][]byte
}

func packStripe(t require.TestingT, cameraCount, segmentCount, columnCount int, getSize func() int) *packedStripe {
	p := &packedStripe{survey: &Survey{Epochs: map[EpochID]Epoch{}, Required: ToleratesDomain, IsViewCurrent: true}, bodies: map[EpochID][][]byte{}}
	for index := range RowCount + cameraCount {
		name := fmt.Sprintf("node-%03d", index)
		p.survey.Nodes = append(p.survey.Nodes, &Node{
			Name: name, Machine: name, Domain: name, Presence: Answered, SpareBytes: unlimitedBytes, Rows: map[RowID]bool{},
		})
	}
	group := Group{WindowEnd: clock.Time(segmentCount) * 1e9, RowHolders: [RowCount]string{"node-000", "node-001"}, ColumnCount: columnCount}
	var journal []Entry
	for camera, holder := range p.survey.Nodes[RowCount:] {
		id, random := EpochID{fmt.Sprint("camera", camera), 1}, rand.NewChaCha8([32]byte{byte(camera)})
		p.survey.Epochs[id] = Epoch{Nodeset: append([]string{holder.Name}, group.RowHolders[:]...), Acknowledged: uint64(segmentCount)}
		holder.Data = map[EpochID][]segment.Run{id: {{First: 1, Last: uint64(segmentCount)}}}
		for index := range segmentCount {
			body, start := make([]byte, getSize()), clock.Time(index)*1e9
			_, _ = random.Read(body)
			p.bodies[id], journal = append(p.bodies[id], body), append(journal, Entry{
				Header:     segment.Header{Camera: id.Camera, Epoch: 1, Sequence: uint64(index + 1), Start: start, End: start.Add(time.Second)},
				StoredSize: uint32(len(body)), StoredChecksum: segment.ComputeChecksum(body),
			})
		}
	}
	manifests := p.survey.Pack(group, journal)
	require.NotEmpty(t, manifests)
	p.Manifest, p.manifests = manifests[0], manifests
	for row := range RowCount {
		p.survey.Nodes[row].Rows[RowID{p.ID, row}] = true
	}
	return p
}

func (p *packedStripe) getBody(entry *Entry) []byte {
	return p.bodies[entry.getEpochID()][entry.Sequence-1]
}

// getSource has every shard but lostShards.
func (p *packedStripe) getSource(rows [RowCount][]byte, selected Range, lostShards ...int) Source {
	return Source{
		GetBody: func(entry *Entry) []byte {
			if column, _, _ := p.Locate(entry.getEpochID(), entry.Sequence); slices.Contains(lostShards, column) {
				return nil
			}
			return p.getBody(entry)
		},
		GetRow: func(row int) []byte {
			if slices.Contains(lostShards, len(p.Columns)+row) {
				return nil
			}
			return rows[row][selected.Offset:][:selected.Size]
		},
	}
}

func TestAnyTwoShardsAreRebuiltFromRowsThatWereComputedInChunks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	p := packStripe(t, 13, 3, 5, func() int { return 1 + random.IntN(300) })
	var rows [RowCount][]byte
	for offset := int64(0); offset < p.RowBytes; offset += 97 {
		chunks, err := p.computeRows(Range{offset, min(97, p.RowBytes-offset)}, p.getBody)
		require.NoError(t, err)
		rows = [RowCount][]byte{append(rows[0], chunks[0]...), append(rows[1], chunks[1]...)}
	}
	for otherShard := range len(p.Columns) + RowCount {
		for _, entry := range slices.Concat(p.Entries...) {
			column, selected, _ := p.Locate(entry.getEpochID(), entry.Sequence)
			body, err := p.RebuildSegment(entry.getEpochID(), entry.Sequence, p.getSource(rows, selected, column, otherShard))
			require.NoError(t, err)
			require.Equal(t, p.getBody(&entry), body)
		}
		for row := range RowCount {
			whole := Range{Size: p.RowBytes}
			body, err := p.RebuildRow(row, whole, p.getSource(rows, whole, len(p.Columns)+row, otherShard))
			require.NoError(t, err)
			require.Equal(t, rows[row], body)
		}
	}
}

func TestWrongBytesAreNeverEncodedOrReturned(t *testing.T) {
	p := packStripe(t, 4, 1, 4, func() int { return 100 })
	whole, id := Range{Size: p.RowBytes}, p.Entries[0][0].getEpochID()
	rows, err := p.computeRows(whole, p.getBody)
	require.NoError(t, err)
	_, err = p.RebuildSegment(id, 1, p.getSource(rows, whole, 0, 1, 2))
	require.ErrorIs(t, err, ErrTooFewShards)

	p.getBody(&p.Entries[1][0])[7] ^= 1
	_, err = p.computeRows(whole, p.getBody)
	require.ErrorIs(t, err, segment.ErrCorrupt)
	body, err := p.RebuildSegment(id, 1, p.getSource(rows, whole, 0))
	require.NoError(t, err, "the second row replaces the corrupt column")
	require.Equal(t, p.bodies[id][0], body)

	rows[0][7] ^= 1
	_, err = p.RebuildSegment(id, 1, p.getSource(rows, whole, 0))
	require.ErrorIs(t, err, segment.ErrCorrupt)
}

// A new version of the library must not change the matrix, or stored rows would decode to wrong bytes.
func TestRowsAndIDsAreStable(t *testing.T) {
	p := packStripe(t, MaxColumnCount, 1, MaxColumnCount, func() int { return 4 })
	rows, err := p.computeRows(Range{Size: p.RowBytes}, p.getBody)
	require.NoError(t, err)
	require.Equal(t, "2675ccb6e09e1bc082ac4b63edbb1a8cfad8622e7bdf3897", hex.EncodeToString(slices.Concat(rows[0], rows[1], p.ID[:])))
}

func FuzzParseManifest(f *testing.F) {
	f.Add(packStripe(f, 5, 2, 3, func() int { return 10 }).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := ParseManifest(data, StripeID{})
		require.ErrorIs(t, err, ErrInvalidManifest)
		if parsed, err := ParseManifest(data, computeStripeID(data)); err == nil {
			again, err := ParseManifest(parsed.Encode(), computeStripeID(parsed.Encode()))
			require.NoError(t, err)
			require.Equal(t, parsed.Entries, again.Entries)
		}
	})
}

// BenchmarkStripe has a group's window at full size: 46 cameras for 5 minutes, with bodies of a hundredth of their size.
func BenchmarkStripe(b *testing.B) {
	p := packStripe(b, 46, 300, MaxColumnCount, func() int { return 5000 })
	b.Run("Assess", func(b *testing.B) {
		for b.Loop() {
			require.True(b, p.survey.Assess(&p.Stripe).AllowsDrop)
		}
	})
	b.Run("ComputeRows", func(b *testing.B) {
		b.SetBytes(p.RowBytes * MaxColumnCount)
		for b.Loop() {
			_, _ = p.computeRows(Range{Size: p.RowBytes}, p.getBody)
		}
		b.ReportMetric(float64(len(p.Encode()))/46/300, "manifest-B/segment")
	})
}

// computeRows returns bytes of each row. It fails unless every body that it needs matches its checksum.
func (m *Manifest) computeRows(bytes Range, getBody func(*Entry) []byte) (rows [RowCount][]byte, err error) {
	for row := range rows {
		rows[row] = make([]byte, bytes.Size)
	}
	builder := m.NewRowBuilder(bytes, rows)
	for column := range m.Columns {
		for _, entry := range m.ListEntries(column, bytes) {
			body := getBody(&entry)
			builder.AddBody(entry.getEpochID(), entry.Sequence, body, segment.ComputeChecksum(body))
		}
	}
	return rows, builder.Finish()
}

func TestStripeThatNoChangeAffectsIsStillHealthy(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		earlier, p := packStripe(t, 4, 3, 4, func() int { return 8 }), packStripe(t, 4, 3, 4, func() int { return 8 })
		require.False(t, p.survey.FindChanges(earlier.survey).Affects(&p.Stripe))
		node, other := rapid.SampledFrom(p.survey.Nodes).Draw(t, "node"), rapid.SampledFrom(p.survey.Nodes).Draw(t, "other")
		for id := range node.Data {
			node.Data[id] = rapid.SampledFrom([][]segment.Run{
				nil, {{First: 1, Last: 3}}, {{First: 1, Last: 9}}, {{First: 2, Last: 9}}, {{First: 1, Last: 1}, {First: 3, Last: 3}},
			}).Draw(t, "runs")
		}
		switch rapid.IntRange(0, 5).Draw(t, "change") {
		case 0:
			node.Rows = nil
		case 1:
			node.IsLeaving = true
		case 2:
			node.Presence = Awaited
		case 3:
			node.Machine = other.Machine
		case 4:
			for id, epoch := range p.survey.Epochs {
				epoch.Nodeset = slices.DeleteFunc(epoch.Nodeset, func(name string) bool { return name == node.Name })
				p.survey.Epochs[id] = epoch
			}
		}
		require.True(t, p.survey.FindChanges(earlier.survey).Affects(&p.Stripe) || p.survey.Assess(&p.Stripe).AllowsDrop)
	})
}

func TestShardIsRebuiltFromPartsInAnyOrderBesideAPartlyMissingShard(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	p := packStripe(t, 7, 8, 5, func() int { return 1 + random.IntN(solveStepBytes) })
	rows, err := p.computeRows(Range{Size: p.RowBytes}, p.getBody)
	require.NoError(t, err)
	for range 300 {
		shards := random.Perm(len(p.Columns) + RowCount)
		target, partial := shards[0], shards[1]
		selected, expected := Range{Offset: 1000, Size: p.RowBytes - 2000}, []byte(nil)
		if target < len(p.Columns) {
			selected.Offset = p.offsets[target][1]
			for _, entry := range p.Entries[target][1:] {
				expected = append(expected, p.getBody(&entry)...)
			}
			selected.Size = int64(len(expected))
		} else {
			expected = rows[target-len(p.Columns)][selected.Offset:][:selected.Size]
		}
		rebuilder := p.NewRebuilder(target, selected, [RowCount][]byte{make([]byte, selected.Size), make([]byte, selected.Size)})
		var additions []func()
		for _, shard := range shards[1:] {
			var parts []func()
			if row := shard - len(p.Columns); row >= 0 {
				const partBytes = 50_000
				for offset := selected.Offset / partBytes * partBytes; offset < selected.Offset+selected.Size; offset += partBytes {
					parts = append(parts, func() { rebuilder.AddRowPart(row, offset, rows[row][offset:min(offset+partBytes, p.RowBytes)]) })
				}
			} else {
				for _, entry := range p.ListEntries(shard, selected) {
					parts = append(parts, func() { rebuilder.AddBody(entry.getEpochID(), entry.Sequence, p.getBody(&entry), entry.StoredChecksum) })
				}
			}
			additions = append(additions, slices.DeleteFunc(parts, func(func()) bool { return shard == partial && random.IntN(2) == 0 })...)
		}
		for _, index := range random.Perm(len(additions)) {
			additions[index]()
		}
		actual, err := rebuilder.Finish()
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, actual), "shard %d beside shard %d", target, partial)
	}
}
