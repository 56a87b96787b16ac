package parity

import (
	"crypto/subtle"
	"errors"
	"fmt"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/media/segment"
)

// ErrTooFewShards means that more than RowCount shards lack a part of the requested bytes.
var ErrTooFewShards = errors.New("too few shards are readable")

const solveStepBytes = 128 << 10

// zeroShard is read-only.
var zeroShard [solveStepBytes]byte

// Rebuilder computes a Range of one shard from parts of the others, which arrive in any order and are not retained.
//
// The code is linear, and addition is XOR. So a stored row plus the row of the bodies that have arrived is the row of a
// residual stripe, which has only the missing bodies and zeros elsewhere. Finish decodes that stripe.
type Rebuilder struct {
	*RowBuilder
	target int
	// addedBytes counts, by row, what AddRowPart has added.
	addedBytes [RowCount]int64
}

// NewRebuilder computes in sums, each of which has the size of bytes. target is a column, in which bytes consists of whole
// entries, or a row after the columns. The caller adds nothing of the target.
func (m *Manifest) NewRebuilder(target int, bytes Range, sums [RowCount][]byte) *Rebuilder {
	return &Rebuilder{RowBuilder: m.NewRowBuilder(bytes, sums), target: target}
}

// AddRowPart takes verified bytes of a row from offset, which overlap the range and no earlier part.
func (r *Rebuilder) AddRowPart(row int, offset int64, data []byte) {
	start := offset - r.bytes.Offset
	sum := r.rows[row][max(start, 0):]
	data = data[max(-start, 0):]
	r.addedBytes[row] += int64(subtle.XORBytes(sum, sum, data[:min(len(data), len(sum))]))
}

// Finish returns the target's bytes in one of the sums. It verifies a column's entries.
func (r *Rebuilder) Finish() ([]byte, error) {
	m, columnCount := r.manifest, len(r.manifest.Columns)
	isMissing, missingCount := make([]bool, columnCount+RowCount), 0
	for _, column := range r.pending {
		isMissing[column] = true
	}
	for shard := range isMissing {
		if shard == r.target || shard >= columnCount && r.addedBytes[shard-columnCount] != r.bytes.Size {
			isMissing[shard] = true
		}
		if isMissing[shard] {
			missingCount++
		}
	}
	if missingCount > RowCount {
		return nil, fmt.Errorf("%w: stripe %x lacks %d at offset %d, and can lose %d", ErrTooFewShards, m.ID, missingCount,
			r.bytes.Offset, RowCount)
	}
	result := r.rows[max(r.target-columnCount, 0)]
	if err := r.solveResidual(isMissing, result); err != nil {
		return nil, fmt.Errorf("decode shard %d of stripe %x: %w", r.target, m.ID, err)
	} else if r.target >= columnCount {
		return result, nil
	}
	rest := result
	for _, entry := range m.ListEntries(r.target, r.bytes) {
		if !entry.MatchesBody(rest[:entry.StoredSize]) {
			return nil, fmt.Errorf("%w %s of camera %q: the bytes from stripe %x do not match its checksum", segment.ErrCorrupt,
				segment.FormatID(entry.Epoch, entry.Sequence), entry.Camera, m.ID)
		}
		rest = rest[entry.StoredSize:]
	}
	return result, nil
}

// solveResidual writes the residual of a target column to result, or adds that of a target row to it.
func (r *Rebuilder) solveResidual(isMissing []bool, result []byte) error {
	columnCount, shards, isRequired := len(r.manifest.Columns), make([][]byte, len(isMissing)), make([]bool, len(isMissing))
	for shard := range isRequired { // The library computes a row from the columns, so it needs all of them.
		isRequired[shard] = shard == r.target || r.target >= columnCount && shard < columnCount
	}
	scratch := bufferpool.Get(RowCount * solveStepBytes)
	defer scratch.Release()
	for offset := 0; offset < len(result); offset += solveStepBytes {
		size, free := min(solveStepBytes, len(result)-offset), scratch.Bytes
		for shard := range shards {
			switch {
			case isMissing[shard]:
				shards[shard], free = free[:0:size], free[size:]
			case shard < columnCount:
				shards[shard] = zeroShard[:size]
			default:
				shards[shard] = r.rows[shard-columnCount][offset:][:size]
			}
		}
		if err := getCodecs()[columnCount].ReconstructSome(shards, isRequired); err != nil {
			return err
		}
		if output := result[offset:][:size]; r.target < columnCount {
			copy(output, shards[r.target])
		} else {
			subtle.XORBytes(output, output, shards[r.target])
		}
	}
	return nil
}
