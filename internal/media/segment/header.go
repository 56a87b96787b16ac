// Package segment defines the unit of recording: about one second of one camera. The header is
// readable by every node. The body is opaque to record nodes; its plaintext is what the API serves.
package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// MaxBodySize is the largest stored body, in bytes.
	MaxBodySize = 12 << 20
	// MaxHeaderSize is the largest encoded header, in bytes.
	MaxHeaderSize = fixedHeaderSize + 255 + timeErrorSize
	// AssumedTimeError is the time error of a segment whose header has none.
	AssumedTimeError = 2 * time.Second

	// Version 2 adds the time error after the camera ID. A header without a time error is encoded as version 1.
	versionWithoutTimeError = 1
	versionWithTimeError    = 2

	timeErrorSize   = 4
	fixedHeaderSize = 55
	flagEncrypted   = 1
	flagUnverified  = 2 // since cluster.FormatVersion3
	flagFromCard    = 4 // likewise
)

// ErrCorrupt is wrapped by every error about invalid segment bytes.
var ErrCorrupt = errors.New("corrupt segment")

// Header describes a segment. Camera, Epoch and Sequence identify it.
type Header struct {
	Camera   string `cbor:"Camera"`
	Epoch    uint32 `cbor:"Epoch"`
	Sequence uint64 `cbor:"Sequence"` // consecutive from 1 in each epoch
	// Start and End bound the frames' capture times as [Start, End). One segment's End equals the next
	// one's Start only if it is proved that no frame is missing between them.
	Start clock.Time `cbor:"Start"`
	End   clock.Time `cbor:"End"`
	// FirstKeyframe is the capture time of the first keyframe, or zero without one.
	FirstKeyframe clock.Time `cbor:"FirstKeyframe"`
	// Watermark is the highest sequence of this epoch that the writer had acknowledged.
	Watermark uint64 `cbor:"Watermark"`
	// Size and CRC32C describe the plaintext body.
	Size   uint32 `cbor:"Size"`
	CRC32C uint32 `cbor:"CRC32C"`
	// Encrypted is true when the body has passed through Cipher.Encrypt.
	Encrypted bool `cbor:"Encrypted"`
	// IsUnverified is true if the frames have media.Frame.IsUnverified, so that their pictures may be damaged.
	IsUnverified bool `cbor:"IsUnverified,omitempty"`
	// IsFromCard is true if the frames were read from the camera's SD card, and not received live.
	IsFromCard bool `cbor:"IsFromCard,omitempty"`
	// TimeErrorMillis bounds how much earlier than its stored time each frame was captured. It is zero in a
	// stored header of version 1.
	TimeErrorMillis uint32 `cbor:"TimeErrorMillis,omitempty"`
}

// GetTimeError returns the stored time error, or else AssumedTimeError.
func (h Header) GetTimeError() time.Duration {
	if h.TimeErrorMillis == 0 {
		return AssumedTimeError
	}
	return time.Duration(h.TimeErrorMillis) * time.Millisecond
}

// SetTimeError stores timeError, rounded up to a whole number of milliseconds that is at least 1.
func (h *Header) SetTimeError(timeError time.Duration) {
	h.TimeErrorMillis = uint32(min(max((timeError+time.Millisecond-1)/time.Millisecond, 1), math.MaxUint32))
}

// Segment is a header with its body. Whoever holds a Segment owns one reference to Body.
type Segment struct {
	Header
	Body       *bufferpool.Buffer
	Provenance Provenance
	// StoredChecksum is the CRC32C of Body from a verified Proof, or zero if it is unknown.
	StoredChecksum uint32
}

// Interval returns [Start, End).
func (h Header) Interval() clock.Interval { return clock.Interval{Start: h.Start, End: h.End} }

// AppendHeader appends the encoding of h to output.
func AppendHeader(output []byte, h Header) []byte {
	var flags byte
	if h.Encrypted {
		flags = flagEncrypted
	}
	if h.IsUnverified {
		flags |= flagUnverified
	}
	if h.IsFromCard {
		flags |= flagFromCard
	}
	version := byte(versionWithoutTimeError)
	if h.TimeErrorMillis != 0 {
		version = versionWithTimeError
	}
	output = append(output, version, flags, byte(len(h.Camera)))
	output = binary.BigEndian.AppendUint32(output, h.Epoch)
	output = binary.BigEndian.AppendUint64(output, h.Sequence)
	output = binary.BigEndian.AppendUint64(output, uint64(h.Start))
	output = binary.BigEndian.AppendUint64(output, uint64(h.End))
	output = binary.BigEndian.AppendUint64(output, uint64(h.FirstKeyframe))
	output = binary.BigEndian.AppendUint64(output, h.Watermark)
	output = binary.BigEndian.AppendUint32(output, h.Size)
	output = binary.BigEndian.AppendUint32(output, h.CRC32C)
	output = append(output, h.Camera...)
	if version == versionWithTimeError {
		output = binary.BigEndian.AppendUint32(output, h.TimeErrorMillis)
	}
	return output
}

// ParseHeader decodes the header at the start of data and returns the bytes after it.
func ParseHeader(data []byte) (Header, []byte, error) {
	if len(data) < fixedHeaderSize || len(data) < fixedHeaderSize+int(data[2]) {
		return Header{}, nil, fmt.Errorf("%w: header is truncated at %d bytes", ErrCorrupt, len(data))
	}
	if data[0] != versionWithoutTimeError && data[0] != versionWithTimeError || data[1]&^(flagEncrypted|flagUnverified|flagFromCard) != 0 {
		return Header{}, nil, fmt.Errorf("%w: unsupported header version %d with flags %#x", ErrCorrupt, data[0], data[1])
	}
	size := fixedHeaderSize + int(data[2])
	header := Header{
		Encrypted:     data[1]&flagEncrypted != 0,
		IsUnverified:  data[1]&flagUnverified != 0,
		IsFromCard:    data[1]&flagFromCard != 0,
		Epoch:         binary.BigEndian.Uint32(data[3:]),
		Sequence:      binary.BigEndian.Uint64(data[7:]),
		Start:         clock.Time(binary.BigEndian.Uint64(data[15:])),
		End:           clock.Time(binary.BigEndian.Uint64(data[23:])),
		FirstKeyframe: clock.Time(binary.BigEndian.Uint64(data[31:])),
		Watermark:     binary.BigEndian.Uint64(data[39:]),
		Size:          binary.BigEndian.Uint32(data[47:]),
		CRC32C:        binary.BigEndian.Uint32(data[51:]),
		Camera:        string(data[fixedHeaderSize:size]),
	}
	rest := data[size:]
	if data[0] == versionWithoutTimeError {
		return header, rest, nil
	}
	if len(rest) < timeErrorSize || binary.BigEndian.Uint32(rest) == 0 {
		return Header{}, nil, fmt.Errorf("%w: header of version %d has no time error", ErrCorrupt, data[0])
	}
	header.TimeErrorMillis = binary.BigEndian.Uint32(rest)
	return header, rest[timeErrorSize:], nil
}

// FormatID returns the segment ID that the API shows.
func FormatID(epoch uint32, sequence uint64) string { return fmt.Sprintf("%d-%d", epoch, sequence) }

// ParseID is the inverse of FormatID.
func ParseID(id string) (epoch uint32, sequence uint64, err error) {
	if _, err := fmt.Sscanf(id, "%d-%d", &epoch, &sequence); err != nil || FormatID(epoch, sequence) != id {
		return 0, 0, fmt.Errorf("segment ID %q is invalid: use an ID from the segment list, such as 1-42", id)
	}
	return epoch, sequence, nil
}
