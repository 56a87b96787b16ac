package volume

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/faircam/faircam/internal/media/segment"
)

// All metadata on disk is stored in frames: magic (4 bytes), CRC32C of the rest (4), payload length
// (4), format version (1), kind (1), payload.
const (
	frameMagic      = "FCAM"
	frameHeaderSize = 14
	formatVersion   = 1
)

type frameKind byte

const (
	kindBatch       frameKind = 'B'
	kindIndexHeader frameKind = 'I'
	kindEntryBlock  frameKind = 'E'
	kindSummary     frameKind = 'S'
	// kindTierSummary is the summary of a volume above tierReserved.
	kindTierSummary frameKind = 'T'
	kindWatermarks  frameKind = 'H'
	kindRecord      frameKind = 'R'
)

var (
	errInvalidMetadata    = errors.New("metadata is truncated or corrupt")
	errUnsupportedVersion = errors.New("unsupported storage format")
)

// appendFrame appends a frame whose payload is what appendPayload appends.
func appendFrame(output []byte, kind frameKind, appendPayload func([]byte) []byte) []byte {
	start := len(output)
	output = append(output, frameMagic...)
	output = appendPayload(append(output, 0, 0, 0, 0, 0, 0, 0, 0, formatVersion, byte(kind)))
	frame := output[start:]
	binary.BigEndian.PutUint32(frame[8:], uint32(len(frame)-frameHeaderSize))
	binary.BigEndian.PutUint32(frame[4:], segment.ComputeChecksum(frame[8:]))
	return output
}

// getFrameSize returns the unverified size of the frame that starts data, or zero if none does.
func getFrameSize(data []byte) int64 {
	if len(data) < frameHeaderSize || string(data[:len(frameMagic)]) != frameMagic {
		return 0
	}
	return frameHeaderSize + int64(binary.BigEndian.Uint32(data[8:]))
}

// parseFrame verifies the frame that starts data and returns a decoder of its payload. The decoder of
// an invalid frame has its error set.
func parseFrame(data []byte, kinds ...frameKind) *decoder {
	size := getFrameSize(data)
	switch {
	case size == 0 || size > int64(len(data)) ||
		segment.ComputeChecksum(data[8:size]) != binary.BigEndian.Uint32(data[4:]):
		return &decoder{err: errInvalidMetadata}
	case data[12] != formatVersion:
		return &decoder{
			err: fmt.Errorf("%w: found version %d, expected %d: upgrade faircam", errUnsupportedVersion, data[12],
				formatVersion),
		}
	case !slices.Contains(kinds, frameKind(data[13])):
		return &decoder{err: errInvalidMetadata}
	}
	return &decoder{kind: frameKind(data[13]), data: data[frameHeaderSize:size]}
}

// decoder reads fields from a payload. After the first error every read returns zero.
type decoder struct {
	kind frameKind
	data []byte
	err  error
}

// require records an error unless condition is true.
func (d *decoder) require(condition bool) {
	if !condition && d.err == nil {
		d.data, d.err = nil, errInvalidMetadata
	}
}

func (d *decoder) hasMore() bool { return len(d.data) > 0 }

func (d *decoder) readBytes(count int64) []byte {
	d.require(0 <= count && count <= int64(len(d.data)))
	if d.err != nil {
		return nil
	}
	field := d.data[:count]
	d.data = d.data[count:]
	return field
}

func (d *decoder) readUint32() uint32 {
	if field := d.readBytes(4); field != nil {
		return binary.BigEndian.Uint32(field)
	}
	return 0
}

func (d *decoder) readUint64() uint64 { return uint64(d.readUint32())<<32 | uint64(d.readUint32()) }

func (d *decoder) readVarint() int64 {
	value, size := binary.Varint(d.data)
	d.require(size > 0)
	if d.err != nil {
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readString() string { return string(d.readBytes(d.readVarint())) }

func appendVarints(output []byte, values ...int64) []byte {
	for _, value := range values {
		output = binary.AppendVarint(output, value)
	}
	return output
}

func appendString(output []byte, value string) []byte {
	return append(appendVarints(output, int64(len(value))), value...)
}
