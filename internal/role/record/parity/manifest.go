package parity

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

const (
	// RowCount is the number of shards that a stripe can lose.
	RowCount = cluster.ParityRowCount
	// MaxColumnCount bounds the reads that rebuild one segment.
	MaxColumnCount = cluster.MaxParityColumnCount

	manifestVersion = 1
	// entrySuffixSize is that of the stored size and checksum, which follow each encoded header.
	entrySuffixSize = 8
)

// ErrInvalidManifest is wrapped by every error of ParseManifest.
var ErrInvalidManifest = errors.New("invalid parity manifest")

// StripeID is a hash of a stripe's manifest, so two rows with one ID and index have the same bytes.
type StripeID [16]byte

// EpochID names an epoch.
type EpochID struct {
	Camera string `cbor:"1,keyasint"`
	Epoch  uint32 `cbor:"2,keyasint"`
}

func (id EpochID) compare(other EpochID) int {
	return cmp.Or(cmp.Compare(id.Camera, other.Camera), cmp.Compare(id.Epoch, other.Epoch))
}

// Span is the segments First to Last, inclusive, of an epoch.
type Span struct {
	EpochID
	First uint64 `cbor:"3,keyasint"`
	Last  uint64 `cbor:"4,keyasint"`
}

// Entry is a segment as a record node stores it.
type Entry struct {
	segment.Header
	// StoredSize and StoredChecksum describe the stored body, which is usually ciphertext.
	StoredSize, StoredChecksum uint32
	// FirstHolder had the segment in a data volume when the stripe was packed.
	FirstHolder string
}

func (e *Entry) getEpochID() EpochID { return EpochID{e.Camera, e.Epoch} }

// Piece summarizes a segment.Run of a column that has one FirstHolder.
type Piece struct {
	Span
	Start        clock.Time `cbor:"5,keyasint"`
	End          clock.Time `cbor:"6,keyasint"`
	Bytes        int64      `cbor:"7,keyasint"`
	FirstHolder  string     `cbor:"8,keyasint"`
	IsUnverified bool       `cbor:"9,keyasint,omitempty"`
}

// GetRun returns the piece's segments.
func (p *Piece) GetRun() segment.Run {
	return segment.Run{Epoch: p.Epoch, First: p.First, Last: p.Last, Start: p.Start, End: p.End, IsUnverified: p.IsUnverified}
}

func (p *Piece) continuesWith(next *Entry) bool {
	return p.EpochID == next.getEpochID() && p.Last+1 == next.Sequence && p.End == next.Start &&
		p.FirstHolder == next.FirstHolder && p.IsUnverified == next.IsUnverified
}

// Stripe is what a node keeps in memory of each manifest. It is also stored with each row, so that a node starts without
// reading the manifests.
type Stripe struct {
	ID StripeID `cbor:"1,keyasint"`
	// WindowEnd is at or after the end of every segment.
	WindowEnd clock.Time `cbor:"2,keyasint"`
	// OwnRetention is that of the cameras when the stripe was packed, or zero for the cluster's.
	OwnRetention time.Duration `cbor:"3,keyasint"`
	// FirstRowHolders has the encoder and its partner.
	FirstRowHolders [RowCount]string `cbor:"4,keyasint"`
	// Columns has the pieces of each column, ordered by epoch and sequence.
	Columns [][]Piece `cbor:"5,keyasint"`
	// RowBytes is the size of the longest column. The others are padded with zeros.
	RowBytes int64 `cbor:"6,keyasint"`
}

// ListPieces returns the pieces of all columns. They are read-only.
func (s *Stripe) ListPieces() iter.Seq[*Piece] {
	return func(yield func(*Piece) bool) {
		for _, column := range s.Columns {
			for index := range column {
				if !yield(&column[index]) {
					return
				}
			}
		}
	}
}

// SumDataBytes returns the stored size of the stripe's segments.
func (s *Stripe) SumDataBytes() (total int64) {
	for piece := range s.ListPieces() {
		total += piece.Bytes
	}
	return total
}

// GetLastSequence returns the highest sequence of an epoch in the stripe and its end, or zeros. That segment is
// acknowledged, although the node may have dropped every header that says so.
func (s *Stripe) GetLastSequence(id EpochID) (sequence uint64, end clock.Time) {
	for piece := range s.ListPieces() {
		if piece.EpochID == id && piece.Last > sequence {
			sequence, end = piece.Last, piece.End
		}
	}
	return sequence, end
}

// ListEpochs returns the distinct epochs of the stripe, in order.
func (s *Stripe) ListEpochs() (epochs []EpochID) {
	for piece := range s.ListPieces() {
		epochs = append(epochs, piece.EpochID)
	}
	slices.SortFunc(epochs, EpochID.compare)
	return slices.Compact(epochs)
}

// Manifest lists the segments whose stored bodies, concatenated, form each column. It is read-only.
type Manifest struct {
	Stripe
	Entries [][]Entry // by column
	// offsets has, by column, the offset of each entry and then the column's size.
	offsets [][]int64
	// orders has, by column, the indexes of the entries in the order of the pieces.
	orders [][]int32
}

type encodedManifest struct {
	Version         int              `cbor:"1,keyasint"`
	WindowEnd       clock.Time       `cbor:"2,keyasint"`
	OwnRetention    time.Duration    `cbor:"3,keyasint"`
	FirstRowHolders [RowCount]string `cbor:"4,keyasint"`
	Columns         [][]encodedPiece `cbor:"5,keyasint"`
}

type encodedPiece struct {
	FirstHolder string `cbor:"1,keyasint"`
	// Entries has each header, followed by the stored size and checksum.
	Entries []byte `cbor:"2,keyasint"`
}

func compareEntries(a, b *Entry) int {
	return cmp.Or(a.getEpochID().compare(b.getEpochID()), cmp.Compare(a.Sequence, b.Sequence))
}

// newManifest completes stripe from entries, except for its ID.
func newManifest(stripe Stripe, entries [][]Entry) *Manifest {
	m := &Manifest{Stripe: stripe, Entries: entries}
	for _, column := range entries {
		offsets, order := make([]int64, len(column)+1), make([]int32, len(column))
		for index := range column {
			offsets[index+1], order[index] = offsets[index]+int64(column[index].StoredSize), int32(index)
		}
		slices.SortFunc(order, func(a, b int32) int { return compareEntries(&column[a], &column[b]) })
		var pieces []Piece
		for _, index := range order {
			entry := &column[index]
			if len(pieces) == 0 || !pieces[len(pieces)-1].continuesWith(entry) {
				pieces = append(pieces, Piece{
					Span: Span{EpochID: entry.getEpochID(), First: entry.Sequence}, Start: entry.Start, FirstHolder: entry.FirstHolder,
					IsUnverified: entry.IsUnverified,
				})
			}
			piece := &pieces[len(pieces)-1]
			piece.Last, piece.End, piece.Bytes = entry.Sequence, entry.End, piece.Bytes+int64(entry.StoredSize)
		}
		m.Columns, m.offsets, m.orders = append(m.Columns, pieces), append(m.offsets, offsets), append(m.orders, order)
		m.RowBytes = max(m.RowBytes, offsets[len(column)])
	}
	return m
}

// IsEncrypted reports whether every entry is ciphertext, so that the rows reveal no video.
func (m *Manifest) IsEncrypted() bool {
	return !slices.ContainsFunc(m.Entries, func(column []Entry) bool {
		return slices.ContainsFunc(column, func(entry Entry) bool { return !entry.Encrypted })
	})
}

// Encode returns the bytes that are stored with each row.
func (m *Manifest) Encode() []byte {
	encoded := encodedManifest{manifestVersion, m.WindowEnd, m.OwnRetention, m.FirstRowHolders, make([][]encodedPiece, len(m.Columns))}
	for column, entries := range m.Entries {
		var pieces []encodedPiece
		for index, entry := range entries {
			if index == 0 || entry.FirstHolder != entries[index-1].FirstHolder {
				pieces = append(pieces, encodedPiece{FirstHolder: entry.FirstHolder})
			}
			data := &pieces[len(pieces)-1].Entries
			*data = segment.AppendHeader(*data, entry.Header)
			*data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(*data, entry.StoredSize), entry.StoredChecksum)
		}
		encoded.Columns[column] = pieces
	}
	data, _ := cbor.Marshal(encoded) // It has only numbers, strings and slices.
	return data
}

func computeStripeID(encoded []byte) StripeID {
	hash := sha256.Sum256(encoded)
	return StripeID(hash[:len(StripeID{})])
}

// ParseManifest is the inverse of Encode. It verifies data against the ID under which the row is stored.
func ParseManifest(data []byte, id StripeID) (*Manifest, error) {
	if actual := computeStripeID(data); actual != id {
		return nil, fmt.Errorf("%w: its hash is %x, expected %x", ErrInvalidManifest, actual, id)
	}
	var encoded encodedManifest
	if err := cbor.Unmarshal(data, &encoded); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidManifest, err)
	}
	if encoded.Version != manifestVersion || len(encoded.Columns) == 0 || len(encoded.Columns) > MaxColumnCount {
		return nil, fmt.Errorf("%w: it has version %d and %d columns, expected version %d and 1 to %d", ErrInvalidManifest,
			encoded.Version, len(encoded.Columns), manifestVersion, MaxColumnCount)
	}
	entries := make([][]Entry, len(encoded.Columns))
	for column, pieces := range encoded.Columns {
		for _, piece := range pieces {
			for rest := piece.Entries; len(rest) > 0; rest = rest[entrySuffixSize:] {
				entry := Entry{FirstHolder: piece.FirstHolder}
				var err error
				if entry.Header, rest, err = segment.ParseHeader(rest); err != nil || len(rest) < entrySuffixSize {
					return nil, fmt.Errorf("%w: entry %d of column %d is truncated or corrupt", ErrInvalidManifest,
						len(entries[column]), column)
				}
				entry.StoredSize, entry.StoredChecksum = binary.BigEndian.Uint32(rest), binary.BigEndian.Uint32(rest[4:])
				entries[column] = append(entries[column], entry)
			}
		}
	}
	return newManifest(Stripe{
		ID: id, WindowEnd: encoded.WindowEnd, OwnRetention: encoded.OwnRetention, FirstRowHolders: encoded.FirstRowHolders,
	}, entries), nil
}
