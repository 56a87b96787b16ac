package parity

import (
	"fmt"
	"sort"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/faircam/faircam/internal/media/segment"
)

// getCodecs returns the codec of each number of columns. Their matrix, the library's default, is part of the stored format.
var getCodecs = sync.OnceValue(func() (codecs [MaxColumnCount + 1]reedsolomon.Encoder) {
	for count := 1; count <= MaxColumnCount; count++ {
		codecs[count], _ = reedsolomon.New(count, RowCount, reedsolomon.WithMaxGoroutines(1)) // The counts are valid.
	}
	return codecs
})

// Range selects the same bytes of every shard.
type Range struct{ Offset, Size int64 }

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

// MatchesBody reports whether body is the stored body of the entry.
func (e *Entry) MatchesBody(body []byte) bool {
	return len(body) == int(e.StoredSize) && segment.ComputeChecksum(body) == e.StoredChecksum
}

// RowBuilder computes a Range of each row from bodies that arrive in any order.
type RowBuilder struct {
	manifest *Manifest
	bytes    Range
	rows     [RowCount][]byte
	// pending has the column of each entry that overlaps bytes and has not been added.
	pending map[*Entry]int
}

// NewRowBuilder clears rows, each of which has the size of bytes, and computes into them.
func (m *Manifest) NewRowBuilder(bytes Range, rows [RowCount][]byte) *RowBuilder {
	b := &RowBuilder{manifest: m, bytes: bytes, rows: rows, pending: map[*Entry]int{}}
	for _, row := range rows {
		clear(row)
	}
	for column := range m.Columns {
		for index, end := m.findEntries(column, bytes); index < end; index++ {
			b.pending[&m.Entries[column][index]] = column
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
	if _, isPending := b.pending[entry]; !isPending || len(body) != int(entry.StoredSize) || checksum != entry.StoredChecksum {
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
