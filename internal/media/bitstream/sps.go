package bitstream

import (
	"cmp"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/faircam/faircam/internal/media"
)

const maxReorderDepth = 16

// Format is what a sequence parameter set declares.
type Format struct {
	ID            uint8
	Width, Height int
	// ReorderDepth is the largest number of frames that precede a frame in decode order and follow it
	// in presentation order. It is zero when an H.264 stream does not declare it.
	ReorderDepth                             int
	ChromaFormat                             uint8
	LumaBitDepthMinus8, ChromaBitDepthMinus8 uint8
	// PixelWidth : PixelHeight is the sample aspect ratio. It is 1 : 1 unless declared.
	PixelWidth, PixelHeight int
	HasAspectRatio          bool
	Color                   *Color // nil unless declared
}

// Color is a color space in the code points of ITU-T H.273.
type Color struct {
	Primaries, Transfer, Matrix uint8
	IsFullRange                 bool
}

// sampleAspectRatios is table E-1 of both standards.
var sampleAspectRatios = [][2]int{
	{1, 1}, {1, 1}, {12, 11}, {10, 11}, {16, 11}, {40, 33}, {24, 11}, {20, 11}, {32, 11}, {80, 33}, {18, 11}, {15, 11},
	{64, 33}, {160, 99}, {4, 3}, {3, 2}, {2, 1},
}

func getSampleAspectRatio(index uint8, width, height uint16) (int, int) {
	if width > 0 && height > 0 {
		return int(width), int(height)
	}
	if int(index) >= len(sampleAspectRatios) {
		index = 0
	}
	return sampleAspectRatios[index][0], sampleAspectRatios[index][1]
}

func newColor(declared Color, hasDescription bool) *Color {
	const unspecified = 2
	if !hasDescription {
		declared.Primaries, declared.Transfer, declared.Matrix = unspecified, unspecified, unspecified
	}
	return &declared
}

// ParseFormat returns the fields of sps that precede its first syntax error. Cameras often truncate
// the trailing video usability information, which decoders tolerate, so an error is not reported.
func ParseFormat(codec media.Codec, sps []byte) Format {
	if codec == media.H265 {
		var parsed h265.SPS
		_ = parsed.Unmarshal(sps)
		format := Format{
			ID: parsed.ID, Width: parsed.Width(), Height: parsed.Height(), ChromaFormat: uint8(parsed.ChromaFormatIdc),
			ReorderDepth:       int(min(slices.Max(append(parsed.MaxNumReorderPics, 0)), maxReorderDepth)),
			LumaBitDepthMinus8: uint8(parsed.BitDepthLumaMinus8), ChromaBitDepthMinus8: uint8(parsed.BitDepthChromaMinus8),
		}
		vui := cmp.Or(parsed.VUI, &h265.SPS_VUI{})
		format.PixelWidth, format.PixelHeight = getSampleAspectRatio(vui.AspectRatioIdc, vui.SarWidth, vui.SarHeight)
		format.HasAspectRatio = vui.AspectRatioIdc != 0
		if vui.VideoSignalTypePresentFlag {
			format.Color = newColor(Color{vui.ColourPrimaries, vui.TransferCharacteristics, vui.MatrixCoefficients,
				vui.VideoFullRangeFlag}, vui.ColourDescriptionPresentFlag)
		}
		return format
	}
	var parsed h264.SPS
	_ = parsed.Unmarshal(sps)
	format := Format{
		ID: uint8(parsed.ID), Width: parsed.Width(), Height: parsed.Height(), ChromaFormat: uint8(parsed.ChromaFormatIdc),
		LumaBitDepthMinus8: uint8(parsed.BitDepthLumaMinus8), ChromaBitDepthMinus8: uint8(parsed.BitDepthChromaMinus8),
	}
	vui := cmp.Or(parsed.VUI, &h264.SPS_VUI{})
	format.PixelWidth, format.PixelHeight = getSampleAspectRatio(vui.AspectRatioIdc, vui.SarWidth, vui.SarHeight)
	format.HasAspectRatio = vui.AspectRatioIdc != 0
	if vui.VideoSignalTypePresentFlag {
		format.Color = newColor(Color{vui.ColourPrimaries, vui.TransferCharacteristics, vui.MatrixCoefficients,
			vui.VideoFullRangeFlag}, vui.ColourDescriptionPresentFlag)
	}
	if vui.BitstreamRestriction != nil {
		format.ReorderDepth = int(min(vui.BitstreamRestriction.MaxNumReorderFrames, maxReorderDepth))
	}
	return format
}
