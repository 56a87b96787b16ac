package coded

import (
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"unique"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/parity"
	"github.com/faircam/faircam/internal/role/record/volume"
)

// A row is stored as unencrypted segments whose camera is the stripe's row name, and whose epoch is the row's index. The
// first has the CBOR of the Summary. The chunks of the row follow, and then those of the manifest.
const (
	summarySequence = 1
	// ChunkSize is what a hard disk transfers in about the time of a seek.
	ChunkSize = 1 << 20
)

var summaryDecoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode() // The options are valid.

// Summary describes a stripe and the chunks of its rows. It is read-only.
type Summary struct {
	Stripe        parity.Stripe `cbor:"1,keyasint"`
	ManifestBytes int64         `cbor:"2,keyasint"`
}

func countChunks(size int64) uint64 { return uint64((size + ChunkSize - 1) / ChunkSize) }

func getChunkSequence(offset int64) uint64 { return summarySequence + 1 + uint64(offset/ChunkSize) }

func (s *Summary) getManifestSequence() uint64 {
	return summarySequence + 1 + countChunks(s.Stripe.RowBytes)
}

func (s *Summary) getLastSequence() uint64 {
	return s.getManifestSequence() + countChunks(s.ManifestBytes) - 1
}

// GetRowName returns the Header.Camera of the stripe's rows.
func (s *Summary) GetRowName() string { return getRowName(&s.Stripe) }

func getRowName(stripe *parity.Stripe) string {
	return volume.FormatRowName(stripe.OwnRetention, hex.EncodeToString(stripe.ID[:]))
}

func (s *Summary) buildSegment(row int, sequence uint64, data []byte) segment.Segment {
	checksum := segment.ComputeChecksum(data)
	return segment.Segment{Body: bufferpool.Copy(data), StoredChecksum: checksum, Header: segment.Header{
		Camera: s.GetRowName(), Epoch: uint32(row), Sequence: sequence, Start: s.Stripe.WindowEnd, End: s.Stripe.WindowEnd,
		Size: uint32(len(data)), CRC32C: checksum,
	}}
}

// RowWriter divides a row into segments. Its consumer takes over the body of each.
type RowWriter struct {
	Summary
	encodedManifest []byte
}

// NewRowWriter returns the writer of a stripe's rows.
func NewRowWriter(manifest *parity.Manifest) *RowWriter {
	encoded := manifest.Encode()
	return &RowWriter{Summary{manifest.Stripe, int64(len(encoded))}, encoded}
}

func (w *RowWriter) writeChunks(row int, sequence uint64, data []byte, consume func(segment.Segment) error) error {
	for chunk := range slices.Chunk(data, ChunkSize) {
		if err := consume(w.buildSegment(row, sequence, chunk)); err != nil {
			return err
		}
		sequence++
	}
	return nil
}

// WriteRange takes the bytes of a row from a multiple of ChunkSize, up to another one or to the end.
func (w *RowWriter) WriteRange(row int, offset int64, data []byte, consume func(segment.Segment) error) error {
	return w.writeChunks(row, getChunkSequence(offset), data, consume)
}

// WriteMetadata completes a row.
func (w *RowWriter) WriteMetadata(row int, consume func(segment.Segment) error) error {
	if err := w.writeChunks(row, w.getManifestSequence(), w.encodedManifest, consume); err != nil {
		return err
	}
	data, _ := cbor.Marshal(w.Summary) // It has only numbers, strings and slices.
	return consume(w.buildSegment(row, summarySequence, data))
}

// segmentReader is like volume.Store.Read.
type segmentReader func(ctx context.Context, camera string, epoch uint32, sequence uint64) (segment.Segment, error)

func readSummary(ctx context.Context, read segmentReader, name string, row uint32) (*Summary, error) {
	item, err := read(ctx, name, row, summarySequence)
	if err != nil {
		return nil, err
	}
	defer item.Body.Release()
	summary := &Summary{}
	if err := summaryDecoder.Unmarshal(item.Body.Bytes, summary); err != nil {
		return nil, fmt.Errorf("decode the summary of row %d of stripe %q: %w", row, name, err)
	} else if summary.GetRowName() != name {
		return nil, fmt.Errorf("%w: row %d of stripe %q has the summary of %q", segment.ErrCorrupt, row, name, summary.GetRowName())
	}
	for piece := range summary.Stripe.ListPieces() { // A node has about a million pieces, of a few hundred names.
		piece.Camera, piece.FirstHolder = unique.Make(piece.Camera).Value(), unique.Make(piece.FirstHolder).Value()
	}
	return summary, nil
}

func readManifest(ctx context.Context, read segmentReader, summary *Summary, row uint32) (*parity.Manifest, error) {
	data := make([]byte, 0, summary.ManifestBytes)
	for sequence := summary.getManifestSequence(); sequence <= summary.getLastSequence(); sequence++ {
		item, err := read(ctx, summary.GetRowName(), row, sequence)
		if err != nil {
			return nil, fmt.Errorf("read the manifest of stripe %x: %w", summary.Stripe.ID, err)
		}
		data = append(data, item.Body.Bytes...)
		item.Body.Release()
	}
	return parity.ParseManifest(data, summary.Stripe.ID)
}
