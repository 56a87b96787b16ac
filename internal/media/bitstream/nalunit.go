// Package bitstream reads the few H.264 and H.265 syntax elements that ingest and playback need,
// behind one interface for both codecs.
package bitstream

import (
	"github.com/bluenviron/mediacommon/v2/pkg/bits"

	"github.com/faircam/faircam/internal/media"
)

// Kind is the codec-independent type of a NAL unit.
type Kind uint8

// NAL unit kinds.
const (
	KindOther        Kind = iota
	KindSlice             // a slice that may refer to earlier frames
	KindRefreshSlice      // IDR or BLA: resets the decoder
	KindOpenGOPSlice      // CRA: decoding can start here, without the leading frames that follow
	KindVPS
	KindSPS
	KindPPS
	KindSEI
	KindDelimiter
)

const seiRecoveryPoint = 6

// Table 7-1 of ITU-T H.264 and of H.265.
var (
	h264Kinds = [32]Kind{
		1: KindSlice, 2: KindSlice, 5: KindRefreshSlice, 6: KindSEI, 7: KindSPS, 8: KindPPS, 9: KindDelimiter,
	}
	h265Kinds = [64]Kind{
		KindSlice, KindSlice, KindSlice, KindSlice, KindSlice, KindSlice, KindSlice, KindSlice, KindSlice, KindSlice,
		16: KindRefreshSlice, KindRefreshSlice, KindRefreshSlice, KindRefreshSlice, KindRefreshSlice, KindOpenGOPSlice,
		32: KindVPS, KindSPS, KindPPS, KindDelimiter, 39: KindSEI,
	}
)

// IsSlice reports whether the unit carries picture data.
func (k Kind) IsSlice() bool { return KindSlice <= k && k <= KindOpenGOPSlice }

// GetKind classifies a NAL unit by its first byte.
func GetKind(codec media.Codec, header byte) Kind {
	if codec == media.H265 {
		return h265Kinds[header>>1&0x3f]
	}
	return h264Kinds[header&0x1f]
}

// GetHeaderSize returns the size of the codec's NAL unit header in bytes.
func GetHeaderSize(codec media.Codec) int {
	if codec == media.H265 {
		return 2
	}
	return 1
}

// SliceType is slice_type of H.264, modulo 5.
type SliceType uint8

// H.264 slice types.
const (
	SliceP SliceType = iota
	SliceB
	SliceI
)

// GetH264SliceType returns the type of a non-empty slice NAL unit, or SliceP if it is truncated.
func GetH264SliceType(nalUnit []byte) SliceType {
	position := 0
	if _, err := bits.ReadGolombUnsigned(nalUnit[1:], &position); err != nil {
		return SliceP
	}
	sliceType, _ := bits.ReadGolombUnsigned(nalUnit[1:], &position)
	return SliceType(sliceType % 5)
}

// IsRecoveryPoint reports whether an SEI NAL unit has a recovery point among its messages.
func IsRecoveryPoint(codec media.Codec, nalUnit []byte) bool {
	// A type or size of 255 or more takes several bytes. Encoders send a recovery point before such messages.
	for rest := nalUnit[min(GetHeaderSize(codec), len(nalUnit)):]; len(rest) > 2 && rest[0] != 0xff && rest[1] != 0xff; {
		if rest[0] == seiRecoveryPoint {
			return true
		}
		end := 2 + int(rest[1])
		for index := 4; index < min(end, len(rest)); index++ {
			if isEmulationPrevention(rest, index) { // The size omits emulation prevention bytes.
				end++
			}
		}
		rest = rest[min(end, len(rest)):]
	}
	return false
}

// GetPPSID returns the identifiers of a picture parameter set and of its SPS, or false if the first is malformed.
func GetPPSID(codec media.Codec, nalUnit []byte) (id, spsID uint8, isValid bool) {
	var r headerReader
	r.load(nalUnit)
	r.readBits(8 * GetHeaderSize(codec))
	value := r.readGolomb()
	isValid = !r.isInvalid && value <= 255
	return uint8(value), uint8(r.readGolomb()), isValid
}

// GetSlicePPSID returns the identifier of the PPS of a picture's first slice, or false if it is malformed.
func GetSlicePPSID(codec media.Codec, slice []byte) (uint8, bool) {
	var r headerReader
	r.load(slice)
	r.readBits(8 * GetHeaderSize(codec))
	switch {
	case codec == media.H264:
		r.skipGolombs(2) // first_mb_in_slice and slice_type
	case r.isInvalid || GetKind(codec, slice[0]) == KindSlice:
		r.readBits(1) // first_slice_segment_in_pic_flag
	default:
		r.readBits(2) // and no_output_of_prior_pics_flag
	}
	id := r.readGolomb()
	return uint8(id), !r.isInvalid && id <= 255
}

// AppendSelfContained appends both results of SplitSelfContained to output.
func AppendSelfContained(output []byte, frame media.Frame) []byte {
	head, tail := SplitSelfContained(frame)
	return append(append(output, head...), tail...)
}

// SplitSelfContained returns frame.Data in two parts, of which tail is not a copy. If the frame is a keyframe that
// lacks a parameter set, head ends with frame.Parameters, so that a decoder can start there.
func SplitSelfContained(frame media.Frame) (head, tail []byte) {
	if !frame.Keyframe {
		return nil, frame.Data
	}
	parameters := frame.Parameters
	var present [KindDelimiter + 1]bool
	for nalUnit := range media.NALUnits(frame.Data) {
		present[GetKind(parameters.Codec, nalUnit[0])] = true
	}
	if present[KindSPS] && present[KindPPS] && (present[KindVPS] || len(parameters.VPS) == 0) {
		return nil, frame.Data
	}
	// A delimiter must stay first, and a repeated VPS or SPS invalidates the sets that refer to it.
	for nalUnit := range media.NALUnits(frame.Data) {
		if kind := GetKind(parameters.Codec, nalUnit[0]); kind != KindDelimiter && kind != KindVPS && kind != KindSPS {
			break
		}
		head = media.AppendNALUnit(head, nalUnit)
	}
	tail = frame.Data[len(head):]
	for _, set := range [][]byte{parameters.VPS, parameters.SPS, parameters.PPS} {
		if len(set) > 0 {
			head = media.AppendNALUnit(head, set)
		}
	}
	return head, tail
}
