package parity

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/media/segment"
)

// ErrTooFewShards means that more than RowCount shards lack a part of the requested bytes.
var ErrTooFewShards = errors.New("too few shards are readable")

// getCodecs returns the codec of each number of columns. Their matrix, the library's default, is part of the stored format.
var getCodecs = sync.OnceValue(func() (codecs [MaxColumnCount + 1]reedsolomon.Encoder) {
	for count := 1; count <= MaxColumnCount; count++ {
		codecs[count], _ = reedsolomon.New(count, RowCount, reedsolomon.WithMaxGoroutines(1)) // The counts are valid.
	}
	return codecs
})

// Range selects the same bytes of every shard.
type Range struct{ Offset, Size int64 }

// Source has the bytes that a caller has read for a Range. Each function returns nil for what is missing.
type Source struct {
	// GetBody returns the stored body of one of the entries of ListEntries.
	GetBody func(*Entry) []byte
	// GetRow returns the Range of a row, verified by the checksums of its file.
	GetRow func(row int) []byte
}

// Locate returns the column and the bytes of a segment.
func (m *Manifest) Locate(id EpochID, sequence uint64) (column int, bytes Range, found bool) {
	column, index, found := m.findEntry(id, sequence)
	if !found {
		return 0, Range{}, false
	}
	return column, Range{m.offsets[column][index], int64(m.Entries[column][index].StoredSize)}, true
}

// FindEntry returns a read-only entry, or nil.
func (m *Manifest) FindEntry(id EpochID, sequence uint64) *Entry {
	if column, index, found := m.findEntry(id, sequence); found {
		return &m.Entries[column][index]
	}
	return nil
}

func (m *Manifest) findEntry(id EpochID, sequence uint64) (column, index int, found bool) {
	for column, pieces := range m.Columns {
		position := 0
		for index := range pieces {
			piece := &pieces[index]
			if piece.First <= sequence && sequence <= piece.Last && piece.EpochID == id {
				return column, int(m.orders[column][position+int(sequence-piece.First)]), true
			}
			position += int(piece.Last-piece.First) + 1
		}
	}
	return 0, 0, false
}

// ListEntries returns the entries of a column that overlap bytes. The result is read-only.
func (m *Manifest) ListEntries(column int, bytes Range) []Entry {
	first, end := m.findEntries(column, bytes)
	return m.Entries[column][first:end]
}

func (m *Manifest) findEntries(column int, bytes Range) (first, end int) {
	offsets, count := m.offsets[column], len(m.Entries[column])
	first = sort.Search(count, func(index int) bool { return offsets[index+1] > bytes.Offset })
	end = sort.Search(count, func(index int) bool { return offsets[index] >= bytes.Offset+bytes.Size })
	return first, max(first, end)
}

// assembleColumn fills shard, which has the size of bytes. It returns nil if a body is missing or does not match its entry.
func (m *Manifest) assembleColumn(shard []byte, column int, bytes Range, getBody func(*Entry) []byte) []byte {
	clear(shard)
	for index, end := m.findEntries(column, bytes); index < end; index++ {
		entry := &m.Entries[column][index]
		body, start := getBody(entry), m.offsets[column][index]-bytes.Offset
		if !entry.MatchesBody(body) {
			return nil
		}
		copy(shard[max(start, 0):], body[max(-start, 0):])
	}
	return shard
}

// MatchesBody reports whether body is the stored body of the entry.
func (e *Entry) MatchesBody(body []byte) bool {
	return len(body) == int(e.StoredSize) && segment.ComputeChecksum(body) == e.StoredChecksum
}

// RowBuilder computes a Range of each row from bodies that arrive in any order.
type RowBuilder struct {
	manifest *Manifest
	bytes    Range
	rows     [RowCount][]byte
	pending  map[*Entry]bool
}

// NewRowBuilder clears rows, each of which has the size of bytes, and computes into them.
func (m *Manifest) NewRowBuilder(bytes Range, rows [RowCount][]byte) *RowBuilder {
	b := &RowBuilder{manifest: m, bytes: bytes, rows: rows, pending: map[*Entry]bool{}}
	for _, row := range rows {
		clear(row)
	}
	for column := range m.Columns {
		for index, end := m.findEntries(column, bytes); index < end; index++ {
			b.pending[&m.Entries[column][index]] = true
		}
	}
	return b
}

// AddBody takes a stored body with the checksum that the caller has verified. It ignores one that does not match its entry.
func (b *RowBuilder) AddBody(id EpochID, sequence uint64, body []byte, checksum uint32) {
	m := b.manifest
	column, index, found := m.findEntry(id, sequence)
	if !found {
		return
	}
	entry, start := &m.Entries[column][index], m.offsets[column][index]-b.bytes.Offset
	if !b.pending[entry] || len(body) != int(entry.StoredSize) || checksum != entry.StoredChecksum {
		return
	}
	body = body[max(-start, 0):min(int64(len(body)), b.bytes.Size-start)]
	var parts [RowCount][]byte
	for row := range parts {
		parts[row] = b.rows[row][max(start, 0):][:len(body)]
	}
	if getCodecs()[len(m.Columns)].EncodeIdx(body, column, parts[:]) == nil {
		delete(b.pending, entry)
	}
}

// Finish fails unless every body that overlaps the range has been added.
func (b *RowBuilder) Finish() error {
	if len(b.pending) > 0 {
		return fmt.Errorf("%w: stripe %x has %d missing or corrupt bodies at offset %d", segment.ErrCorrupt, b.manifest.ID,
			len(b.pending), b.bytes.Offset)
	}
	return nil
}

// RebuildSegment returns the stored body of a segment from the other shards, after verifying its checksum.
func (m *Manifest) RebuildSegment(id EpochID, sequence uint64, source Source) ([]byte, error) {
	column, bytes, found := m.Locate(id, sequence)
	if !found {
		return nil, fmt.Errorf("stripe %x has no segment %s of camera %q", m.ID, segment.FormatID(id.Epoch, sequence), id.Camera)
	}
	return m.RebuildBodies(column, bytes, source)
}

// RebuildBodies is RebuildSegment for a Range that consists of whole entries of a column.
func (m *Manifest) RebuildBodies(column int, bytes Range, source Source) ([]byte, error) {
	bodies, err := m.rebuildShard(column, bytes, source)
	if err != nil {
		return nil, err
	}
	rest := bodies
	for _, entry := range m.ListEntries(column, bytes) {
		if !entry.MatchesBody(rest[:entry.StoredSize]) {
			return nil, fmt.Errorf("%w %s of camera %q: the bytes from stripe %x do not match its checksum", segment.ErrCorrupt,
				segment.FormatID(entry.Epoch, entry.Sequence), entry.Camera, m.ID)
		}
		rest = rest[entry.StoredSize:]
	}
	return bodies, nil
}

// RebuildRow returns bytes of a row from the other shards.
func (m *Manifest) RebuildRow(row int, bytes Range, source Source) ([]byte, error) {
	return m.rebuildShard(len(m.Columns)+row, bytes, source)
}

// rebuildShard uses a row only in place of a column that is incomplete within bytes.
func (m *Manifest) rebuildShard(target int, bytes Range, source Source) ([]byte, error) {
	columnCount, presentCount := len(m.Columns), 0
	shards, required := make([][]byte, columnCount+RowCount), make([]bool, columnCount+RowCount)
	for shard := 0; shard < len(shards) && presentCount < columnCount; shard++ {
		if shard < columnCount && shard != target {
			buffer := bufferpool.Get(int(bytes.Size))
			defer buffer.Release()
			shards[shard] = m.assembleColumn(buffer.Bytes, shard, bytes, source.GetBody)
		} else if shard != target {
			shards[shard] = source.GetRow(shard - columnCount)
		}
		if shards[shard] != nil {
			presentCount++
		}
	}
	if presentCount < columnCount {
		return nil, fmt.Errorf("%w: stripe %x has %d at offset %d, and needs %d", ErrTooFewShards, m.ID, presentCount, bytes.Offset,
			columnCount)
	}
	// The library computes a row from the columns, so it needs all of them.
	required[target] = true
	if target >= columnCount {
		copy(required, slices.Repeat([]bool{true}, columnCount))
	}
	if err := getCodecs()[columnCount].ReconstructSome(shards, required); err != nil {
		return nil, fmt.Errorf("decode shard %d of stripe %x: %w", target, m.ID, err)
	}
	return shards[target], nil
}
