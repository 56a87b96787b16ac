package content

import (
	"image"
	"sync"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/simulation/avc"
	"github.com/faircam/faircam/internal/simulation/scene"
)

// FigureCount is the number of different figures. They are numbered from 1, and 0 is none.
const FigureCount = scene.FigureCount

// quantizers maps each supported picture height to its QP.
var quantizers = map[int]int{90: 38, 180: 29, 360: 24, 720: 22, 1080: 23}

// Format holds the stream properties that determine the encoded pictures.
type Format struct {
	Height     int // 90, 180, 360, 720 or 1080
	SliceCount int // 1 to 255
	BFrames    bool
}

func (f Format) getEncoderFormat() avc.Format {
	return avc.Format{Width: f.Height * 16 / 9, Height: f.Height, BFrames: f.BFrames}
}

// EncodeParameterSets returns the SPS and PPS NAL units.
func (f Format) EncodeParameterSets() (sps, pps []byte) {
	return f.getEncoderFormat().EncodeSPS(), avc.EncodePPS()
}

// pictureSet holds every slice that a station needs in one format. Arrays are indexed by figure.
type pictureSet struct {
	parameterSets []byte // in the format of media.Frame.Data
	boxes         [FigureCount + 1][4]float64
	keyframes     [FigureCount + 1][]*avc.Slice
	transitions   [FigureCount + 1][FigureCount + 1][]*avc.Slice // P-frames, by previous and new figure
	bFrame        []*avc.Slice
	overlay       *clockOverlay // nil for a small picture
}

type pictureSetKey struct {
	format  Format
	variant int
}

// pictureSets maps a pictureSetKey to a memoized func() *pictureSet.
var pictureSets sync.Map

// PreparePictures encodes a camera's pictures unless they are cached, so that its first frame is
// not delayed.
func PreparePictures(format Format, cameraHash uint64) { getPictureSet(format, cameraHash) }

func getPictureSet(format Format, cameraHash uint64) *pictureSet {
	key := pictureSetKey{format, int(cameraHash % uint64(scene.VariantCount))}
	load, ok := pictureSets.Load(key)
	if !ok {
		load, _ = pictureSets.LoadOrStore(key, sync.OnceValue(func() *pictureSet {
			return encodePictureSet(format, key.variant)
		}))
	}
	return load.(func() *pictureSet)()
}

func encodePictureSet(format Format, variant int) *pictureSet {
	encoder := format.getEncoderFormat()
	sps, pps := format.EncodeParameterSets()
	set := &pictureSet{parameterSets: media.AppendNALUnit(media.AppendNALUnit(nil, sps), pps)}
	if format.Height >= minOverlayHeight {
		set.overlay = newClockOverlay(encoder)
	}
	view := scene.NewView(variant, encoder.Width, encoder.Height)
	pictures := [FigureCount + 1]*image.YCbCr{view.RenderBackground()}
	var regions [FigureCount + 1]image.Rectangle
	for index := range FigureCount {
		pictures[index+1], regions[index+1] = view.RenderFigure(pictures[0], index)
	}
	for figure, picture := range pictures {
		region, width, height := regions[figure], float64(encoder.Width), float64(encoder.Height)
		set.boxes[figure] = [4]float64{
			float64(region.Min.X) / width, float64(region.Min.Y) / height, float64(region.Dx()) / width,
			float64(region.Dy()) / height,
		}
		set.keyframes[figure] = format.encodeSlices(picture, avc.SliceIDR, picture.Rect)
		for previousFigure, previousRegion := range regions {
			var changed image.Rectangle
			if previousFigure != figure {
				changed = region.Union(previousRegion)
			}
			set.transitions[previousFigure][figure] = format.encodeSlices(picture, avc.SliceP, changed)
		}
	}
	set.bFrame = format.encodeSlices(nil, avc.SliceB, image.Rectangle{})
	return set
}

// encodeSlices divides the macroblocks after the clock overlay evenly among the slices.
func (f Format) encodeSlices(picture *image.YCbCr, sliceType avc.SliceType, changed image.Rectangle) []*avc.Slice {
	encoder, firstMacroblock := f.getEncoderFormat(), 0
	if f.Height >= minOverlayHeight {
		firstMacroblock = overlayLength
	}
	macroblockCount := encoder.GetMacroblockCount() - firstMacroblock
	slices := make([]*avc.Slice, min(f.SliceCount, macroblockCount))
	for index := range slices {
		slices[index] = encoder.EncodeSlice(picture, avc.SliceOptions{
			Type:            sliceType,
			FirstMacroblock: firstMacroblock + index*macroblockCount/len(slices),
			EndMacroblock:   firstMacroblock + (index+1)*macroblockCount/len(slices),
			Changed:         changed,
			Quantizer:       quantizers[f.Height],
		})
	}
	return slices
}
