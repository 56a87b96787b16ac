// Package media defines the compressed video frames that pass between ingest, recording, analysis
// and playback.
package media

import (
	"bytes"
	"encoding/binary"
	"iter"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
)

// MaxFrameSize is the largest accepted frame, in bytes.
const MaxFrameSize = 8 << 20

// Codec identifies a video compression format. The values are stored in segments.
type Codec uint8

// Supported codecs.
const (
	H264 Codec = 1
	H265 Codec = 2
)

// String returns the codec's common name.
func (c Codec) String() string {
	if c == H265 {
		return "H.265"
	}
	return "H.264"
}

// Parameters holds the parameter sets that a decoder needs. A value is immutable once shared.
type Parameters struct {
	Codec Codec
	VPS   []byte // H.265 only
	SPS   []byte
	PPS   []byte
}

// Equal reports whether both hold the same parameter sets.
func (p *Parameters) Equal(other *Parameters) bool {
	if p == other || p == nil || other == nil {
		return p == other
	}
	return p.Codec == other.Codec && bytes.Equal(p.VPS, other.VPS) &&
		bytes.Equal(p.SPS, other.SPS) && bytes.Equal(p.PPS, other.PPS)
}

// Frame is one access unit.
type Frame struct {
	// Time is the capture time. It increases strictly in decode order.
	Time clock.Time
	// PresentationOffset is the presentation time minus Time. It is zero without B-frames.
	PresentationOffset time.Duration
	// Keyframe is true when decoding can start at this frame.
	Keyframe bool
	// IsUnverified is true if frames that this one refers to may be missing. It is stored in segment.Header.
	IsUnverified bool
	// Data holds the camera's NAL units unchanged, each after a 4-byte big-endian length.
	Data []byte
	// Buffer, if it is not nil, holds exactly Data, which nobody changes. A receiver of the frame may retain it
	// instead of copying Data. Whoever replaces Data resets Buffer.
	Buffer *bufferpool.Buffer
	// Parameters are the parameter sets in force for this frame. It is never nil.
	Parameters *Parameters
}

// GetPresentationTime returns when the frame is shown.
func (f Frame) GetPresentationTime() clock.Time { return f.Time.Add(f.PresentationOffset) }

// RetainData returns the frame with a new reference to its Buffer, or else to a copy of Data.
func (f Frame) RetainData() Frame {
	if f.Buffer != nil {
		f.Buffer.Retain()
	} else {
		f.Buffer = bufferpool.Copy(f.Data)
		f.Data = f.Buffer.Bytes
	}
	return f
}

// AppendNALUnit appends nalUnit to data in the format of Frame.Data.
func AppendNALUnit(data, nalUnit []byte) []byte {
	return append(binary.BigEndian.AppendUint32(data, uint32(len(nalUnit))), nalUnit...)
}

// NALUnits iterates over the non-empty NAL units of data, which has the format of Frame.Data.
// Iteration ends at a truncated unit.
func NALUnits(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := data; len(rest) >= 4; {
			size := int64(binary.BigEndian.Uint32(rest))
			rest = rest[4:]
			if size > int64(len(rest)) || size > 0 && !yield(rest[:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}
