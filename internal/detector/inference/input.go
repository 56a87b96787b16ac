package inference

import (
	"bytes"
	"cmp"
	"fmt"
	"image"
	"slices"

	"github.com/faircam/faircam/internal/detector"
)

const (
	channelCount      = 3
	maxInputDimension = 2048
	// Detection networks need a width and a height that are multiples of sizeStep.
	sizeStep = 32
	// paddingLevel is the gray with which YOLO models are letterboxed in training.
	paddingLevel = 114
)

// inputShape is what a model declares about its input.
type inputShape struct {
	declared      Tensor
	size          image.Point // zero in a variable dimension
	maxLength     int         // of a variable dimension
	channelsFirst bool
}

func parseInputShape(signature *Signature) (inputShape, error) {
	declared := signature.Input
	parsed, shape := inputShape{declared: declared, maxLength: detector.PictureLength}, declared.Shape
	if signature.TrainedLength > 0 {
		parsed.maxLength = signature.TrainedLength
	}
	if declared.Datatype == DatatypeBytes && len(shape) > 0 && slices.Max(shape) <= 1 {
		return parsed, nil
	}
	if !slices.Contains([]string{DatatypeUint8, DatatypeFloat16, DatatypeFloat32}, declared.Datatype) || len(shape) != 4 ||
		shape[0] > 1 || shape[1] != channelCount && shape[3] != channelCount || slices.Max(shape) > maxInputDimension {
		return parsed, fmt.Errorf("input %q is %s %v: use BYTES [N], or UINT8, FP16 or FP32 [N,3,H,W] or [N,H,W,3] with N "+
			"variable or 1 and H and W up to %d", declared.Name, declared.Datatype, shape, maxInputDimension)
	}
	heightAndWidth := shape[1:3]
	parsed.channelsFirst = shape[1] == channelCount
	if parsed.channelsFirst {
		heightAndWidth = shape[2:4]
	}
	parsed.size = image.Pt(max(heightAndWidth[1], 0), max(heightAndWidth[0], 0))
	return parsed, nil
}

func (s *inputShape) isVariable() bool {
	return s.declared.Datatype != DatatypeBytes && s.size == image.Point{}
}

func (s *inputShape) getBounds() image.Point {
	return image.Pt(max(cmp.Or(s.size.X, s.maxLength), 2), max(cmp.Or(s.size.Y, s.maxLength), 2))
}

// computeSize returns the input's size for a picture. A variable dimension has little padding, which would
// cost as much as the picture does.
func (s *inputShape) computeSize(pictureSize image.Point, isMosaic bool) image.Point {
	if s.declared.Datatype == DatatypeBytes {
		return pictureSize
	}
	if !isMosaic {
		pictureSize = detector.FitSize(pictureSize, s.getBounds())
	}
	padded := pictureSize.Add(image.Pt(sizeStep-1, sizeStep-1)).Div(sizeStep).Mul(sizeStep)
	return image.Pt(cmp.Or(s.size.X, padded.X), cmp.Or(s.size.Y, padded.Y))
}

// appendPicture adds a picture to input, and returns the part of the input that it covers.
func (s *inputShape) appendPicture(input *Input, picture detector.Picture, size image.Point, where placement,
	isBGR bool) image.Rectangle {
	area := image.Rectangle{Max: size}
	if len(input.Shape) == 0 {
		input.Name, input.Datatype, input.Shape = s.declared.Name, s.declared.Datatype, []int{0, size.Y, size.X, channelCount}
		if s.declared.Datatype == DatatypeBytes {
			input.Shape = slices.Concat([]int{0}, slices.Repeat([]int{1}, len(s.declared.Shape)-1))
		} else if s.channelsFirst {
			input.Shape = []int{0, channelCount, size.Y, size.X}
		}
	}
	input.Shape[0]++
	if s.declared.Datatype == DatatypeBytes {
		input.Files = append(input.Files, picture.EncodeJPEG())
		return area
	}
	if where != stretched {
		area.Max = detector.FitSize(picture.Size, image.Pt(max(size.X, 2), max(size.Y, 2)))
	}
	if where == letterboxedCenter {
		area = area.Add(size.Sub(area.Max).Div(2))
	}
	// A picture's sides are even, so an odd area takes all but its last row or column.
	if scaledSize := area.Size().Add(image.Pt(1, 1)).Div(2).Mul(2); scaledSize != picture.Size {
		scaled := detector.NewPicture(scaledSize)
		picture.ScaleInto(scaled)
		picture = scaled
	}
	pixels := bytes.Repeat([]byte{paddingLevel}, channelCount*size.X*size.Y)
	s.convertPixels(pixels, size, area.Intersect(image.Rectangle{Max: size}), picture, isBGR)
	if input.Pixels == nil {
		input.Pixels = pixels
	} else {
		input.Pixels = append(input.Pixels, pixels...)
	}
	return area
}

// convertPixels writes the picture to area of an input of the given size, by the matrix of BT.601.
func (s *inputShape) convertPixels(pixels []byte, size image.Point, area image.Rectangle, picture detector.Picture,
	isBGR bool) {
	pixelStride, channelStride := channelCount, 1
	if s.channelsFirst {
		pixelStride, channelStride = 1, size.X*size.Y
	}
	reds, greens, blues := pixels, pixels[channelStride:], pixels[2*channelStride:]
	if isBGR {
		reds, blues = blues, reds
	}
	clamp := func(value int32) byte { return byte(min(max(value>>8, 0), 255)) }
	planes := picture.GetPlanes()
	for y := range area.Dy() {
		index, chromaOffset := ((area.Min.Y+y)*size.X+area.Min.X)*pixelStride, y/2*planes[1].Size.X
		blueRow, redRow := planes[1].Data[chromaOffset:], planes[2].Data[chromaOffset:]
		for x, value := range planes[0].Data[y*picture.Size.X:][:area.Dx()] {
			luma, blue, red := 298*(int32(value)-16)+128, int32(blueRow[x/2])-128, int32(redRow[x/2])-128
			reds[index], greens[index], blues[index] = clamp(luma+409*red), clamp(luma-100*blue-208*red), clamp(luma+516*blue)
			index += pixelStride
		}
	}
}
