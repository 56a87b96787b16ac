package detector

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"image"
	"image/jpeg"
	"math"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

const (
	// PictureLength is the longer side of every decoded picture, in pixels.
	PictureLength = 640
	// minPictureLength bounds the shorter side, whatever aspect ratio a stream declares.
	minPictureLength = 64
	jpegQuality      = 75
	// An encoded picture is pictureMagic, the width and the height as big-endian uint16, and Picture.Data.
	pictureMagic      = "YUV1"
	pictureHeaderSize = len(pictureMagic) + 4
)

// Picture is a decoded frame with square pixels.
type Picture struct {
	Size image.Point // both even
	Data []byte      // planar YUV 4:2:0 in video range
}

// Plane is one 8-bit component of a picture.
type Plane struct {
	Size image.Point
	Data []byte
}

// ComputePictureSize returns the size to which a stream's frames are scaled. It has the stream's display
// aspect ratio, or 16:9 if parameters declare no size.
func ComputePictureSize(parameters *media.Parameters) image.Point {
	format, ratio := bitstream.ParseFormat(parameters.Codec, parameters.SPS), 16.0/9
	if format.Width > 0 && format.Height > 0 {
		ratio = float64(format.Width*format.PixelWidth) / float64(format.Height*format.PixelHeight)
	}
	return image.Pt(
		max(roundToEven(PictureLength*min(ratio, 1)), minPictureLength),
		max(roundToEven(PictureLength/max(ratio, 1)), minPictureLength))
}

func roundToEven(value float64) int { return max(2*int(math.Round(value/2)), 2) }

// FitSize returns the largest even size with the aspect ratio of size that fits in bounds.
func FitSize(size, bounds image.Point) image.Point {
	scale := min(float64(bounds.X&^1)/float64(size.X), float64(bounds.Y&^1)/float64(size.Y))
	return image.Pt(roundToEven(float64(size.X)*scale), roundToEven(float64(size.Y)*scale))
}

// ComputeDataSize returns the length of Picture.Data for size.
func ComputeDataSize(size image.Point) int { return size.X * size.Y * 3 / 2 }

// NewPicture returns a picture whose samples are zero.
func NewPicture(size image.Point) Picture { return Picture{size, make([]byte, ComputeDataSize(size))} }

// GetPlanes returns Y, Cb and Cr, which alias p.Data.
func (p Picture) GetPlanes() [3]Plane {
	lumaSize := p.Size.X * p.Size.Y
	return [3]Plane{
		{p.Size, p.Data[:lumaSize]}, {p.Size.Div(2), p.Data[lumaSize : lumaSize*5/4]}, {p.Size.Div(2), p.Data[lumaSize*5/4:]},
	}
}

// Encode returns p as an analysis frame of the given size.
func (p Picture) Encode(size image.Point) *bufferpool.Buffer {
	buffer := bufferpool.Get(pictureHeaderSize + ComputeDataSize(size))
	binary.BigEndian.PutUint32(buffer.Bytes[copy(buffer.Bytes, pictureMagic):], uint32(size.X<<16|size.Y))
	p.ScaleInto(Picture{size, buffer.Bytes[pictureHeaderSize:]})
	return buffer
}

// ParsePicture decodes an analysis frame: the result of Picture.Encode, which the picture aliases.
func ParsePicture(data []byte) (Picture, error) {
	if len(data) < pictureHeaderSize || string(data[:len(pictureMagic)]) != pictureMagic {
		return Picture{}, fmt.Errorf("analysis frame of %d bytes is not a YUV picture", len(data))
	}
	sizes := binary.BigEndian.Uint32(data[len(pictureMagic):])
	picture := Picture{image.Pt(int(sizes>>16), int(sizes&0xffff)), data[pictureHeaderSize:]}
	if !isValidSize(picture.Size) || len(picture.Data) != ComputeDataSize(picture.Size) {
		return Picture{}, fmt.Errorf("analysis frame of %d bytes has the invalid size %v", len(data), picture.Size)
	}
	return picture, nil
}

func isValidSize(size image.Point) bool {
	return min(size.X, size.Y) > 0 && max(size.X, size.Y) <= PictureLength && (size.X|size.Y)%2 == 0
}

// getVideoRange returns the video-range value that corresponds to 128 in JPEG's full range, and the
// extent of the plane's video range.
func getVideoRange(planeIndex int) (center, extent int) {
	if planeIndex == 0 {
		return 126, 219
	}
	return 128, 224
}

// EncodeJPEG returns p as a JPEG image.
func (p Picture) EncodeJPEG() []byte {
	planes := Picture{p.Size, bytes.Clone(p.Data)}.GetPlanes()
	for planeIndex, plane := range planes {
		var fullRange [256]byte
		center, extent := getVideoRange(planeIndex)
		for value := range fullRange {
			fullRange[value] = byte(min(max((value-center)*255/extent+128, 0), 255))
		}
		for index, value := range plane.Data {
			plane.Data[index] = fullRange[value]
		}
	}
	var output bytes.Buffer
	// Encode fails only for a side above 65,535 pixels or a failing writer.
	_ = jpeg.Encode(&output, &image.YCbCr{
		Y: planes[0].Data, Cb: planes[1].Data, Cr: planes[2].Data, YStride: p.Size.X, CStride: p.Size.X / 2,
		SubsampleRatio: image.YCbCrSubsampleRatio420, Rect: image.Rectangle{Max: p.Size},
	}, &jpeg.Options{Quality: jpegQuality})
	return output.Bytes()
}
