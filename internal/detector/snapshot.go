package detector

import (
	"image"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

const (
	// matrixBT709 is its code point in ITU-T H.273.
	matrixBT709     = 1
	thumbnailLength = 160
)

// EncodeSnapshot returns a picture of the stream with the parameters sub as a JPEG image for people. Cameras squeeze
// their view into a substream's size without saying so, and then the image gets the main stream's shape. Parameters
// that are unknown are nil.
func (p Picture) EncodeSnapshot(sub, main *media.Parameters) []byte {
	return p.encodeForDisplay(sub, main, PictureLength)
}

// EncodeThumbnail is EncodeSnapshot for an image of about 3 kB.
func (p Picture) EncodeThumbnail(sub, main *media.Parameters) []byte {
	return p.encodeForDisplay(sub, main, thumbnailLength)
}

func (p Picture) encodeForDisplay(sub, main *media.Parameters, maxLength int) []byte {
	var format bitstream.Format
	size := p.Size
	if sub != nil {
		format = bitstream.ParseFormat(sub.Codec, sub.SPS)
		if main != nil && !format.HasAspectRatio && bitstream.ParseFormat(main.Codec, main.SPS).Width > 0 {
			size = ComputePictureSize(main)
		}
	}
	if max(size.X, size.Y) > maxLength {
		size = FitSize(size, image.Pt(maxLength, maxLength))
	}
	snapshot := NewPicture(size)
	p.ScaleInto(snapshot)
	if format.Color != nil && format.Color.Matrix == matrixBT709 {
		snapshot.convertFromBT709()
	}
	return snapshot.EncodeJPEG()
}

// convertFromBT709 changes the samples to JPEG's matrix, which is that of BT.601.
func (p Picture) convertFromBT709() {
	roundSample := func(value float32) byte { return byte(min(max(value+0.5, 0), 255)) }
	planes := p.GetPlanes()
	for index := range planes[1].Data {
		blue, red := float32(planes[1].Data[index])-128, float32(planes[2].Data[index])-128
		planes[1].Data[index] = roundSample(128 + 0.98985*blue - 0.11065*red)
		planes[2].Data[index] = roundSample(128 - 0.07245*blue + 0.98340*red)
		corner := image.Pt(index%planes[1].Size.X, index/planes[1].Size.X).Mul(2)
		for _, offset := range [4]int{0, 1, p.Size.X, p.Size.X + 1} {
			luma := &planes[0].Data[corner.Y*p.Size.X+corner.X+offset]
			*luma = roundSample(float32(*luma) + 0.09931*blue + 0.19170*red)
		}
	}
}
