package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
)

const (
	packedRunSize = 36
	// packedUnverifiedFlag is set in the First of a run with IsUnverified.
	packedUnverifiedFlag = 1 << 63
)

// PackedRuns travel as one byte string, because a lossy camera has 60,000 runs a day and CBOR maps are slow to decode
// (journal/listing-pages.md). Each run is big-endian: Epoch u32, First u64, Last u64, Start i64, End i64.
type PackedRuns []segment.Run

// MarshalBinary implements encoding.BinaryMarshaler.
func (p *PackedRuns) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, len(*p)*packedRunSize)
	for _, run := range *p {
		data = binary.BigEndian.AppendUint32(data, run.Epoch)
		if run.IsUnverified {
			run.First |= packedUnverifiedFlag
		}
		for _, field := range [...]uint64{run.First, run.Last, uint64(run.Start), uint64(run.End)} {
			data = binary.BigEndian.AppendUint64(data, field)
		}
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *PackedRuns) UnmarshalBinary(data []byte) error {
	if len(data)%packedRunSize != 0 {
		return fmt.Errorf("packed runs have %d bytes, expected a multiple of %d", len(data), packedRunSize)
	}
	runs := make(PackedRuns, 0, len(data)/packedRunSize)
	for order := binary.BigEndian; len(data) > 0; data = data[packedRunSize:] {
		first := order.Uint64(data[4:])
		runs = append(runs, segment.Run{
			Epoch: order.Uint32(data), First: first &^ packedUnverifiedFlag, Last: order.Uint64(data[12:]),
			Start: clock.Time(order.Uint64(data[20:])), End: clock.Time(order.Uint64(data[28:])),
			IsUnverified: first&packedUnverifiedFlag != 0,
		})
	}
	*p = runs
	return nil
}
