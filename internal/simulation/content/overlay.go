package content

import (
	"sync"
	"time"

	"github.com/faircam/faircam/internal/simulation/avc"
	"github.com/faircam/faircam/internal/simulation/scene"
)

const (
	minOverlayHeight = 360
	overlayLength    = len(time.TimeOnly) // one macroblock for each character
)

// getGlyphBlocks returns the macroblocks of the characters '0' to ':', white on dark gray.
var getGlyphBlocks = sync.OnceValue(func() *[11]avc.PCMBlock {
	var blocks [11]avc.PCMBlock
	for glyphIndex := range blocks {
		for index := range blocks[glyphIndex] {
			sample := byte(32)
			if index >= 256 {
				sample = 128
			} else if scene.IsGlyphDotSet('0'+byte(glyphIndex), (index%16-3)>>1, (index/16-1)>>1) {
				sample = 230
			}
			blocks[glyphIndex][index] = sample
		}
	}
	return &blocks
})

// clockOverlay is the first slice of a picture, which shows the capture time in UTC. It consists of
// PCM macroblocks, so a new time needs no encoding.
type clockOverlay struct {
	drawn   [avc.SliceIDR + 1]*avc.PCMSlice
	skipped [avc.SliceIDR + 1]*avc.Slice
}

func newClockOverlay(encoder avc.Format) *clockOverlay {
	overlay := &clockOverlay{}
	for _, sliceType := range []avc.SliceType{avc.SliceIDR, avc.SliceP} {
		overlay.drawn[sliceType] = encoder.NewPCMSlice(sliceType)
	}
	for _, sliceType := range []avc.SliceType{avc.SliceP, avc.SliceB} {
		overlay.skipped[sliceType] = encoder.EncodeSlice(nil,
			avc.SliceOptions{Type: sliceType, EndMacroblock: overlayLength, Quantizer: quantizers[encoder.Height]})
	}
	return overlay
}

func isOverlayDrawn(frame *Frame) bool {
	sliceType := frame.getSliceType()
	return sliceType == avc.SliceIDR || sliceType == avc.SliceP && frame.SecondChanged
}

// estimateSize returns the length of the overlay's NAL unit, within a few bytes.
func (o *clockOverlay) estimateSize(frame *Frame) int {
	size := o.skipped[avc.SliceP].GetSize()
	if isOverlayDrawn(frame) {
		size += overlayLength * (len(avc.PCMBlock{}) + 2)
	}
	return size
}

func (o *clockOverlay) appendNALUnit(buffer []byte, frame *Frame) []byte {
	if !isOverlayDrawn(frame) {
		return o.skipped[frame.getSliceType()].AppendNALUnit(buffer, frame.getCounters())
	}
	var blocks [overlayLength]*avc.PCMBlock
	for index, character := range frame.CaptureTime.Std().AppendFormat(make([]byte, 0, overlayLength), time.TimeOnly) {
		blocks[index] = &getGlyphBlocks()[character-'0']
	}
	return o.drawn[frame.getSliceType()].AppendNALUnit(buffer, frame.getCounters(), blocks[:])
}
