package parity

import "github.com/faircam/faircam/internal/media/segment"

// Source has the bytes that a test has read for a Range. Each function returns nil for what is missing.
type Source struct {
	// GetBody returns the stored body of one of the entries of ListEntries.
	GetBody func(*Entry) []byte
	// GetRow returns the Range of a row.
	GetRow func(row int) []byte
}

// RebuildSegment returns the stored body of a segment from the other shards.
func (m *Manifest) RebuildSegment(id EpochID, sequence uint64, source Source) ([]byte, error) {
	column, bytes, _ := m.Locate(id, sequence)
	return m.rebuildShard(column, bytes, source)
}

// RebuildRow returns bytes of a row from the other shards.
func (m *Manifest) RebuildRow(row int, bytes Range, source Source) ([]byte, error) {
	return m.rebuildShard(len(m.Columns)+row, bytes, source)
}

// rebuildShard reads the shards in order until it has enough. It stops reading a column at its first missing body.
func (m *Manifest) rebuildShard(target int, bytes Range, source Source) ([]byte, error) {
	rebuilder := m.NewRebuilder(target, bytes, [RowCount][]byte{make([]byte, bytes.Size), make([]byte, bytes.Size)})
	addShard := func(shard int) (isComplete bool) {
		if row := shard - len(m.Columns); row >= 0 {
			data := source.GetRow(row)
			rebuilder.AddRowPart(row, bytes.Offset, data)
			return data != nil
		}
		entries := m.ListEntries(shard, bytes)
		for index := range entries {
			entry := &entries[index]
			body := source.GetBody(entry)
			if rebuilder.AddBody(entry.getEpochID(), entry.Sequence, body, segment.ComputeChecksum(body)); !entry.MatchesBody(body) {
				return false
			}
		}
		return true
	}
	for shard, completeCount := 0, 0; shard < len(m.Columns)+RowCount && completeCount < len(m.Columns); shard++ {
		if shard != target && addShard(shard) {
			completeCount++
		}
	}
	return rebuilder.Finish()
}
