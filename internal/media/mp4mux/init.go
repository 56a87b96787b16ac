package mp4mux

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

const (
	fixedPointOne        = 1 << 16
	languageUndetermined = 0x55c4
	trackEnabledInMovie  = 3
)

var identityMatrix = encodeWords(fixedPointOne, 0, 0, 0, fixedPointOne, 0, 0, 0, 1<<30)

// WriteInit writes the initialization section (ftyp and moov) of a stream with one video track.
func WriteInit(output io.Writer, parameters *media.Parameters) error {
	_, err := output.Write(encodeInit(parameters, nil))
	return err
}

// encodeInit takes the mehd box of a file whose duration is known, or nil.
func encodeInit(parameters *media.Parameters, durationBox []byte) []byte {
	format := bitstream.ParseFormat(parameters.Codec, parameters.SPS)
	displayWidth := min(format.Width*format.PixelWidth/format.PixelHeight, math.MaxUint16)
	track := encodeBox("trak",
		encodeBox("tkhd", encodeWords(trackEnabledInMovie, 0, 0, trackID, 0, 0, 0, 0, 0, 0), identityMatrix,
			encodeWords(uint32(displayWidth)<<16, uint32(format.Height)<<16)),
		encodeBox("mdia",
			encodeBox("mdhd", encodeWords(0, 0, 0, timescale, 0, languageUndetermined<<16)),
			encodeBox("hdlr", encodeWords(0, 0), []byte("vide"), encodeWords(0, 0, 0), []byte("faircam\x00")),
			encodeBox("minf",
				encodeBox("vmhd", encodeWords(1, 0, 0)),
				encodeBox("dinf", encodeBox("dref", encodeWords(0, 1), encodeBox("url ", encodeWords(1)))),
				encodeBox("stbl",
					encodeBox("stsd", encodeWords(0, 1), encodeSampleEntry(parameters, format)),
					encodeBox("stts", encodeWords(0, 0)), encodeBox("stsc", encodeWords(0, 0)),
					encodeBox("stsz", encodeWords(0, 0, 0)), encodeBox("stco", encodeWords(0, 0))))))
	return slices.Concat(
		encodeBox("ftyp", []byte("iso5"), encodeWords(1), []byte("iso5iso6mp41")),
		encodeBox("moov",
			encodeBox("mvhd", encodeWords(0, 0, 0, timescale, 0, fixedPointOne, 1<<24, 0, 0), identityMatrix,
				make([]byte, 24), encodeWords(trackID+1)),
			track,
			encodeBox("mvex", durationBox, encodeBox("trex", encodeWords(0, trackID, 1, 0, 0, 0)))))
}

// getProfile returns the profile, constraint and level bytes, which have a fixed offset in an SPS.
func getProfile(parameters *media.Parameters) []byte {
	var prefix [15]byte
	copy(prefix[:], h264.EmulationPreventionRemove(parameters.SPS))
	if parameters.Codec == media.H265 {
		return prefix[3:15]
	}
	return prefix[1:4]
}

func encodeSampleEntry(parameters *media.Parameters, format bitstream.Format) []byte {
	const resolution72DPI, colorDepth24 = 72 << 16, 24<<16 | 0xffff
	fields := slices.Concat(
		encodeWords(0, 1, 0, 0, 0, 0, uint32(format.Width)<<16|uint32(uint16(format.Height)), resolution72DPI,
			resolution72DPI, 0),
		[]byte{0, 1}, make([]byte, 32), encodeWords(colorDepth24))
	if parameters.Codec == media.H265 {
		return encodeBox("hvc1", fields, encodeBox("hvcC", EncodeConfiguration(parameters)), encodeDisplayBoxes(format))
	}
	return encodeBox("avc1", fields, encodeBox("avcC", EncodeConfiguration(parameters)), encodeDisplayBoxes(format))
}

// encodeDisplayBoxes repeats the sample aspect ratio and the color space, for players that read only the container.
func encodeDisplayBoxes(format bitstream.Format) []byte {
	boxes := encodeBox("pasp", encodeWords(uint32(format.PixelWidth), uint32(format.PixelHeight)))
	if color := format.Color; color != nil {
		fields := []byte{0, color.Primaries, 0, color.Transfer, 0, color.Matrix, 0}
		if color.IsFullRange {
			fields[len(fields)-1] = 0x80
		}
		boxes = append(boxes, encodeBox("colr", []byte("nclx"), fields)...)
	}
	return boxes
}

// EncodeConfiguration returns the decoder configuration record of ISO/IEC 14496-15.
func EncodeConfiguration(parameters *media.Parameters) []byte {
	format := bitstream.ParseFormat(parameters.Codec, parameters.SPS)
	if parameters.Codec == media.H265 {
		return encodeH265Configuration(parameters, format)
	}
	return encodeH264Configuration(parameters, format)
}

// FormatCodec returns the codecs parameter of RFC 6381, such as avc1.64001f.
func FormatCodec(parameters *media.Parameters) string {
	profile := getProfile(parameters)
	if parameters.Codec != media.H265 {
		return fmt.Sprintf("avc1.%x", profile)
	}
	return fmt.Sprintf("hvc1.%d.%X.%c%d.%X", profile[0]&0x1f, bits.Reverse32(binary.BigEndian.Uint32(profile[1:])),
		"LH"[profile[0]>>5&1], profile[11], profile[5])
}

func encodeH264Configuration(parameters *media.Parameters, format bitstream.Format) []byte {
	const firstHighProfile = 100
	profile := getProfile(parameters)
	var extension []byte
	if profile[0] >= firstHighProfile {
		extension = append(encodePixelFormat(format), 0)
	}
	// 0xff declares 4-byte NAL unit lengths, and 0xe1 one SPS.
	return slices.Concat([]byte{1}, profile, []byte{0xff, 0xe1}, encodeParameterSet(parameters.SPS),
		[]byte{1}, encodeParameterSet(parameters.PPS), extension)
}

func encodeH265Configuration(parameters *media.Parameters, format bitstream.Format) []byte {
	const completeVPSArray = 0x80 | 32
	arrays := []byte{3}
	for index, set := range [][]byte{parameters.VPS, parameters.SPS, parameters.PPS} {
		arrays = append(append(arrays, byte(completeVPSArray+index), 0, 1), encodeParameterSet(set)...)
	}
	// Segmentation, parallelism, frame rate and temporal layers are unspecified; lengths have 4 bytes.
	return slices.Concat([]byte{1}, getProfile(parameters), []byte{0xf0, 0, 0xfc}, encodePixelFormat(format),
		[]byte{0, 0, 3}, arrays)
}

func encodePixelFormat(format bitstream.Format) []byte {
	return []byte{0xfc | format.ChromaFormat, 0xf8 | format.LumaBitDepthMinus8, 0xf8 | format.ChromaBitDepthMinus8}
}

func encodeParameterSet(set []byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(set))), set...)
}
