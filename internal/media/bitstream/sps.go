package bitstream

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/faircam/faircam/internal/media"
)

const maxReorderDepth = 16

// Format is what a sequence parameter set declares.
type Format struct {
	Width, Height int
	// ReorderDepth is the largest number of frames that precede a frame in decode order and follow it
	// in presentation order. It is zero when an H.264 stream does not declare it.
	ReorderDepth                             int
	ChromaFormat                             uint8
	LumaBitDepthMinus8, ChromaBitDepthMinus8 uint8
}

// ParseFormat returns the fields of sps that precede its first syntax error. Cameras often truncate
// the trailing video usability information, which decoders tolerate, so an error is not reported.
func ParseFormat(codec media.Codec, sps []byte) Format {
	if codec == media.H265 {
		var parsed h265.SPS
		_ = parsed.Unmarshal(sps)
		return Format{
			Width: parsed.Width(), Height: parsed.Height(), ChromaFormat: uint8(parsed.ChromaFormatIdc),
			ReorderDepth:       int(min(slices.Max(append(parsed.MaxNumReorderPics, 0)), maxReorderDepth)),
			LumaBitDepthMinus8: uint8(parsed.BitDepthLumaMinus8), ChromaBitDepthMinus8: uint8(parsed.BitDepthChromaMinus8),
		}
	}
	var parsed h264.SPS
	_ = parsed.Unmarshal(sps)
	format := Format{
		Width: parsed.Width(), Height: parsed.Height(), ChromaFormat: uint8(parsed.ChromaFormatIdc),
		LumaBitDepthMinus8: uint8(parsed.BitDepthLumaMinus8), ChromaBitDepthMinus8: uint8(parsed.BitDepthChromaMinus8),
	}
	if parsed.VUI != nil && parsed.VUI.BitstreamRestriction != nil {
		format.ReorderDepth = int(min(parsed.VUI.BitstreamRestriction.MaxNumReorderFrames, maxReorderDepth))
	}
	return format
}
