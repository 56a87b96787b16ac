package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

// A plaintext body is big-endian:
//
//	"FCSG" version:u8 codec:u8, then VPS, SPS and PPS, each as size:u16 bytes
//	for each frame: time:i64 presentation_offset:i64 flags:u8 size:u32 data
const (
	bodyPrefix   = "FCSG\x01"
	flagKeyframe = 1
)

func appendPreamble(output []byte, parameters *media.Parameters) []byte {
	output = append(append(output, bodyPrefix...), byte(parameters.Codec))
	for _, set := range [][]byte{parameters.VPS, parameters.SPS, parameters.PPS} {
		output = append(binary.BigEndian.AppendUint16(output, uint16(len(set))), set...)
	}
	return output
}

func appendFrameHeader(output []byte, frame media.Frame) []byte {
	var flags byte
	if frame.Keyframe {
		flags = flagKeyframe
	}
	output = binary.BigEndian.AppendUint64(output, uint64(frame.Time))
	output = binary.BigEndian.AppendUint64(output, uint64(frame.PresentationOffset))
	return binary.BigEndian.AppendUint32(append(output, flags), uint32(len(frame.Data)))
}

// ParseFrames decodes a plaintext body. Each frame's Data points into body; Parameters do not.
func ParseFrames(body []byte) ([]media.Frame, error) {
	rest, found := bytes.CutPrefix(body, []byte(bodyPrefix))
	if !found {
		return nil, fmt.Errorf("%w: body does not start with %q", ErrCorrupt, bodyPrefix)
	}
	input := cryptobyte.String(rest)
	var codec uint8
	var vps, sps, pps cryptobyte.String
	if !input.ReadUint8(&codec) || !input.ReadUint16LengthPrefixed(&vps) ||
		!input.ReadUint16LengthPrefixed(&sps) || !input.ReadUint16LengthPrefixed(&pps) {
		return nil, fmt.Errorf("%w: parameter sets are truncated", ErrCorrupt)
	}
	parameters := &media.Parameters{
		Codec: media.Codec(codec),
		VPS:   append([]byte(nil), vps...), SPS: append([]byte(nil), sps...), PPS: append([]byte(nil), pps...),
	}
	frames := make([]media.Frame, 0, 32)
	for !input.Empty() {
		var captureTime, offset uint64
		var flags uint8
		var size uint32
		var data []byte
		if !input.ReadUint64(&captureTime) || !input.ReadUint64(&offset) || !input.ReadUint8(&flags) ||
			!input.ReadUint32(&size) || !input.ReadBytes(&data, int(size)) {
			return nil, fmt.Errorf("%w: frame at index %d is truncated", ErrCorrupt, len(frames))
		}
		frames = append(frames, media.Frame{
			Time: clock.Time(captureTime), PresentationOffset: time.Duration(offset),
			Keyframe: flags&flagKeyframe != 0, Data: data, Parameters: parameters,
		})
	}
	return frames, nil
}
