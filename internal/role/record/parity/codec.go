package parity

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/faircam/faircam/internal/videolog/segment"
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
	for column, pieces := range m.Columns {
		index := 0
		for _, piece := range pieces {
			if piece.EpochID == id && piece.First <= sequence && sequence <= piece.Last {
				index += int(sequence - piece.First)
				return column, Range{m.offsets[column][index], int64(m.Entries[column][index].StoredSize)}, true
			}
			index += int(piece.Last-piece.First) + 1
		}
	}
	return 0, Range{}, false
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

// assembleColumn returns nil if a body is missing or does not match its entry.
func (m *Manifest) assembleColumn(column int, bytes Range, getBody func(*Entry) []byte) []byte {
	shard := make([]byte, bytes.Size)
	for index, end := m.findEntries(column, bytes); index < end; index++ {
		entry := &m.Entries[column][index]
		body, start := getBody(entry), m.offsets[column][index]-bytes.Offset
		if !entry.matchesBody(body) {
			return nil
		}
		copy(shard[max(start, 0):], body[max(-start, 0):])
	}
	return shard
}

func (e *Entry) matchesBody(body []byte) bool {
	return len(body) == int(e.StoredSize) && segment.ComputeChecksum(body) == e.StoredChecksum
}

// ComputeRows returns bytes of each row. It fails unless every body that it needs matches its checksum.
func (m *Manifest) ComputeRows(bytes Range, getBody func(*Entry) []byte) (rows [RowCount][]byte, err error) {
	for row := range rows {
		rows[row] = make([]byte, bytes.Size)
	}
	for column := range m.Columns {
		shard := m.assembleColumn(column, bytes, getBody)
		if shard == nil {
			return rows, fmt.Errorf("%w: column %d of stripe %x has a missing or corrupt body at offset %d", segment.ErrCorrupt,
				column, m.ID, bytes.Offset)
		}
		if err := getCodecs()[len(m.Columns)].EncodeIdx(shard, column, rows[:]); err != nil {
			return rows, fmt.Errorf("encode column %d of stripe %x: %w", column, m.ID, err)
		}
	}
	return rows, nil
}

// RebuildSegment returns the stored body of a segment from the other shards, after verifying its checksum.
func (m *Manifest) RebuildSegment(id EpochID, sequence uint64, source Source) ([]byte, error) {
	column, bytes, found := m.Locate(id, sequence)
	if !found {
		return nil, fmt.Errorf("stripe %x has no segment %s of camera %q", m.ID, segment.FormatID(id.Epoch, sequence), id.Camera)
	}
	body, err := m.rebuildShard(column, bytes, source)
	if err == nil && !m.ListEntries(column, bytes)[0].matchesBody(body) {
		return nil, fmt.Errorf("%w %s of camera %q: the bytes from stripe %x do not match its checksum", segment.ErrCorrupt,
			segment.FormatID(id.Epoch, sequence), id.Camera, m.ID)
	}
	return body, err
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
			shards[shard] = m.assembleColumn(shard, bytes, source.GetBody)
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
