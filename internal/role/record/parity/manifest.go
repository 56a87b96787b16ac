package parity

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/videolog/segment"
)

const (
	// RowCount is the number of shards that a stripe can lose.
	RowCount = 2
	// MaxColumnCount bounds the reads that rebuild one segment.
	MaxColumnCount = 10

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
	Camera string
	Epoch  uint32
}

func (id EpochID) compare(other EpochID) int {
	return cmp.Or(cmp.Compare(id.Camera, other.Camera), cmp.Compare(id.Epoch, other.Epoch))
}

// Span is the segments First to Last, inclusive, of an epoch.
type Span struct {
	EpochID
	First, Last uint64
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

// Piece summarizes consecutive entries of a column that have one FirstHolder.
type Piece struct {
	Span
	End         clock.Time // of the last segment
	Bytes       int64
	FirstHolder string
}

// Stripe is what a node keeps in memory of each manifest.
type Stripe struct {
	ID StripeID
	// WindowEnd is at or after the end of every segment.
	WindowEnd clock.Time
	// OwnRetention is that of the cameras when the stripe was packed, or zero for the cluster's.
	OwnRetention time.Duration
	// FirstRowHolders has the encoder and the second parity node.
	FirstRowHolders [RowCount]string
	Columns         [][]Piece
	// RowBytes is the size of the longest column. The others are padded with zeros.
	RowBytes int64
}

// GetLastSequence returns the highest sequence of an epoch in the stripe and its end, or zeros. That segment is
// acknowledged, although the node may have dropped every header that says so.
func (s *Stripe) GetLastSequence(id EpochID) (sequence uint64, end clock.Time) {
	for _, column := range s.Columns {
		for _, piece := range column {
			if piece.EpochID == id && piece.Last > sequence {
				sequence, end = piece.Last, piece.End
			}
		}
	}
	return sequence, end
}

// ListEpochs returns the distinct epochs of the stripe, in order.
func (s *Stripe) ListEpochs() (epochs []EpochID) {
	for _, column := range s.Columns {
		for _, piece := range column {
			epochs = append(epochs, piece.EpochID)
		}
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

// newManifest completes stripe from entries, except for its ID.
func newManifest(stripe Stripe, entries [][]Entry) *Manifest {
	m := &Manifest{Stripe: stripe, Entries: entries}
	for _, column := range entries {
		var pieces []Piece
		offsets := make([]int64, 1, len(column)+1)
		for index, entry := range column {
			if last := len(pieces) - 1; last < 0 || pieces[last].EpochID != entry.getEpochID() ||
				pieces[last].Last+1 != entry.Sequence || pieces[last].FirstHolder != entry.FirstHolder {
				pieces = append(pieces, Piece{Span: Span{EpochID: entry.getEpochID(), First: entry.Sequence}, FirstHolder: entry.FirstHolder})
			}
			piece := &pieces[len(pieces)-1]
			piece.Last, piece.End, piece.Bytes = entry.Sequence, entry.End, piece.Bytes+int64(entry.StoredSize)
			offsets = append(offsets, offsets[index]+int64(entry.StoredSize))
		}
		m.Columns, m.offsets = append(m.Columns, pieces), append(m.offsets, offsets)
		m.RowBytes = max(m.RowBytes, offsets[len(column)])
	}
	return m
}

// Encode returns the bytes that are stored with each row.
func (m *Manifest) Encode() []byte {
	encoded := encodedManifest{manifestVersion, m.WindowEnd, m.OwnRetention, m.FirstRowHolders, make([][]encodedPiece, len(m.Columns))}
	for column, entries := range m.Entries {
		for _, piece := range m.Columns[column] {
			var data []byte
			for _, entry := range entries[:piece.Last-piece.First+1] {
				data = segment.AppendHeader(data, entry.Header)
				data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, entry.StoredSize), entry.StoredChecksum)
			}
			entries = entries[piece.Last-piece.First+1:]
			encoded.Columns[column] = append(encoded.Columns[column], encodedPiece{piece.FirstHolder, data})
		}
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
