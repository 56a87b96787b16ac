package inference

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/x448/float16"
)

// Element types, by their names in the Open Inference Protocol.
const (
	DatatypeBytes   = "BYTES"
	DatatypeUint8   = "UINT8"
	DatatypeInt32   = "INT32"
	DatatypeInt64   = "INT64"
	DatatypeFloat16 = "FP16"
	DatatypeFloat32 = "FP32"
	DatatypeFloat64 = "FP64"
)

// Tensor is a declaration, in which a negative dimension is variable, or an output with its values.
type Tensor struct {
	Name     string    `json:"name"`
	Datatype string    `json:"datatype"`
	Shape    []int     `json:"shape"`
	Values   []float32 `json:"-"` // in row-major order
}

// Signature is what a model declares.
type Signature struct {
	Input   Tensor
	Outputs []Tensor
	Labels  []string // class names by index, if the model has them
	// TrainedLength is the side of the square on which a model with a variable input size was trained, or zero.
	TrainedLength int
}

// Input is a batch of pictures.
type Input struct {
	Tensor
	Pixels       []byte   // the elements as 8-bit levels
	PixelMaximum float64  // the floating-point value of level 255
	Files        [][]byte // the elements of DatatypeBytes
}

// Runner executes a model.
type Runner interface {
	FetchSignature(ctx context.Context) (Signature, error)
	// Run returns the named outputs, or all if there are no names.
	Run(ctx context.Context, input *Input, outputNames []string) ([]Tensor, error)
}

func (in *Input) getValue(level int) float32 {
	if in.Datatype == DatatypeUint8 {
		return float32(level)
	}
	return float32(float64(level) * in.PixelMaximum / 255)
}

// AppendBinary appends the elements in little-endian order, each file after its length.
func (in *Input) AppendBinary(output []byte) []byte {
	var table [256]uint32
	start := len(output)
	switch in.Datatype {
	case DatatypeBytes:
		for _, file := range in.Files {
			output = append(binary.LittleEndian.AppendUint32(output, uint32(len(file))), file...)
		}
	case DatatypeUint8:
		output = append(output, in.Pixels...)
	case DatatypeFloat16:
		for level := range table {
			table[level] = uint32(float16.Fromfloat32(in.getValue(level)).Bits())
		}
		for _, level := range in.Pixels {
			output = binary.LittleEndian.AppendUint16(output, uint16(table[level]))
		}
	default:
		for level := range table {
			table[level] = math.Float32bits(in.getValue(level))
		}
		output = slices.Grow(output, 4*len(in.Pixels))[:start+4*len(in.Pixels)]
		levels, values := in.Pixels, output[start:]
		for ; len(levels) >= 4 && len(values) >= 16; levels, values = levels[4:], values[16:] {
			binary.LittleEndian.PutUint64(values, uint64(table[levels[0]])|uint64(table[levels[1]])<<32)
			binary.LittleEndian.PutUint64(values[8:], uint64(table[levels[2]])|uint64(table[levels[3]])<<32)
		}
		for index, level := range levels {
			binary.LittleEndian.PutUint32(values[4*index:], table[level])
		}
	}
	return output
}

// ElementSizes has the size in bytes of each numeric element type.
var ElementSizes = map[string]int{
	DatatypeUint8: 1, DatatypeFloat16: 2, DatatypeInt32: 4, DatatypeFloat32: 4, DatatypeInt64: 8, DatatypeFloat64: 8,
}

var elementDecoders = map[string]func([]byte) float32{
	DatatypeUint8:   func(data []byte) float32 { return float32(data[0]) },
	DatatypeFloat16: func(data []byte) float32 { return float16.Frombits(binary.LittleEndian.Uint16(data)).Float32() },
	DatatypeInt32:   func(data []byte) float32 { return float32(int32(binary.LittleEndian.Uint32(data))) },
	DatatypeFloat32: func(data []byte) float32 { return math.Float32frombits(binary.LittleEndian.Uint32(data)) },
	DatatypeInt64:   func(data []byte) float32 { return float32(int64(binary.LittleEndian.Uint64(data))) },
	DatatypeFloat64: func(data []byte) float32 { return float32(math.Float64frombits(binary.LittleEndian.Uint64(data))) },
}

// DecodeBinary sets t.Values from little-endian elements.
func (t *Tensor) DecodeBinary(data []byte) error {
	size, decode := ElementSizes[t.Datatype], elementDecoders[t.Datatype]
	if decode == nil {
		return fmt.Errorf("output %q has the unsupported type %q", t.Name, t.Datatype)
	}
	t.Values = make([]float32, len(data)/size)
	for index := range t.Values {
		t.Values[index] = decode(data[index*size:])
	}
	return nil
}

func (t *Tensor) checkValueCount() error {
	expectedCount := 1.0 // A product of integers could overflow to the right count.
	for _, size := range t.Shape {
		expectedCount *= float64(size)
	}
	if float64(len(t.Values)) != expectedCount || slices.ContainsFunc(t.Shape, func(size int) bool { return size < 0 }) {
		return fmt.Errorf("output %q has shape %v but %d elements", t.Name, t.Shape, len(t.Values))
	}
	return nil
}
