package inference

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	"math"
	"slices"

	"github.com/faircam/faircam/internal/detector/ffmpeg"
)

const (
	datatypeBytes     = "BYTES"
	datatypeUint8     = "UINT8"
	datatypeFloat32   = "FP32"
	channelCount      = 3
	maxInputDimension = 2048
)

// inputFormat converts JPEG pictures to the tensor that a model declares.
type inputFormat struct {
	declared      tensor
	size          image.Point
	channelsFirst bool
	binary        bool
	// elements holds the wire encoding of each 8-bit value; in JSON it ends with a comma.
	elements [256][]byte
}

func newInputFormat(declared tensor, useBinary bool, pixelMaximum float64) (*inputFormat, error) {
	format := &inputFormat{declared: declared, size: image.Pt(ffmpeg.Width, ffmpeg.Height), binary: useBinary}
	shape := declared.Shape
	if declared.Datatype == datatypeBytes && len(shape) > 0 && slices.Max(shape) <= 1 {
		return format, nil
	}
	if declared.Datatype != datatypeUint8 && declared.Datatype != datatypeFloat32 || len(shape) != 4 || shape[0] > 1 ||
		shape[1] != channelCount && shape[3] != channelCount || slices.Max(shape) > maxInputDimension {
		return nil, fmt.Errorf("input %q is %s %v: use BYTES [N], or UINT8 or FP32 [N,3,H,W] or [N,H,W,3] with N "+
			"variable or 1 and H and W up to %d",
			declared.Name, declared.Datatype, shape, maxInputDimension)
	}
	heightAndWidth := shape[1:3]
	format.channelsFirst = shape[1] == channelCount
	if format.channelsFirst {
		heightAndWidth = shape[2:4]
	}
	for index, variableSize := range []int{384, 640} { // Detection networks need multiples of 32.
		if heightAndWidth[index] <= 0 {
			heightAndWidth[index] = variableSize
		}
	}
	format.size = image.Pt(heightAndWidth[1], heightAndWidth[0])
	for value := range format.elements {
		format.elements[value] = format.encodeElement(value, pixelMaximum)
	}
	return format, nil
}

func (f *inputFormat) encodeElement(value int, pixelMaximum float64) []byte {
	scaled := float32(value)
	if f.declared.Datatype == datatypeFloat32 {
		scaled = float32(float64(value) * pixelMaximum / 255)
	}
	switch {
	case !f.binary:
		return fmt.Appendf(nil, "%.4g,", scaled)
	case f.declared.Datatype == datatypeFloat32:
		return binary.LittleEndian.AppendUint32(nil, math.Float32bits(scaled))
	default:
		return []byte{byte(value)}
	}
}

func (f *inputFormat) acceptsBatches() bool { return f.declared.Shape[0] < 0 }

// appendPicture appends one picture's elements to the contents of a tensor.
func (f *inputFormat) appendPicture(contents, picture []byte) ([]byte, error) {
	switch {
	case f.declared.Datatype != datatypeBytes:
		return f.appendPixels(contents, picture)
	case f.binary:
		return append(binary.LittleEndian.AppendUint32(contents, uint32(len(picture))), picture...), nil
	default:
		base64Text, err := json.Marshal(picture)
		return append(append(contents, base64Text...), ','), err
	}
}

// appendPixels stretches the picture to the model's size by nearest-neighbor sampling, as RGB.
func (f *inputFormat) appendPixels(contents, picture []byte) ([]byte, error) {
	decoded, err := jpeg.Decode(bytes.NewReader(picture))
	source, isColor := decoded.(*image.YCbCr)
	if err != nil || !isColor {
		return contents, fmt.Errorf("analysis frame of %d bytes is not a color JPEG: run one faircam version on all nodes",
			len(picture))
	}
	pixelCount := f.size.X * f.size.Y
	pixelStride, channelStride := channelCount, 1
	if f.channelsFirst {
		pixelStride, channelStride = 1, pixelCount
	}
	values := make([]byte, channelCount*pixelCount)
	for y := range f.size.Y {
		for x := range f.size.X {
			pixel := source.YCbCrAt(x*source.Rect.Dx()/f.size.X, y*source.Rect.Dy()/f.size.Y)
			index := (y*f.size.X + x) * pixelStride
			values[index], values[index+channelStride], values[index+2*channelStride] = color.YCbCrToRGB(pixel.Y, pixel.Cb,
				pixel.Cr)
		}
	}
	contents = slices.Grow(contents, len(values)*len(f.elements[128]))
	for _, value := range values {
		contents = append(contents, f.elements[value]...)
	}
	return contents, nil
}

// buildTensor returns the request input for the contents of pictureCount pictures, and its binary data.
func (f *inputFormat) buildTensor(contents []byte, pictureCount int) (tensor, []byte) {
	input := tensor{Name: f.declared.Name, Datatype: f.declared.Datatype, Shape: []int{pictureCount}}
	for _, size := range f.declared.Shape[1:] {
		input.Shape = append(input.Shape, max(size, 1))
	}
	if f.binary {
		input.Parameters = map[string]any{"binary_data_size": len(contents)}
		return input, contents
	}
	input.Data = slices.Concat([]byte("["), contents[:len(contents)-1], []byte("]"))
	return input, nil
}
