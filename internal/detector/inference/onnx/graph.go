package onnx

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/faircam/faircam/internal/detector/inference"
)

// Field numbers of onnx.proto, each named after its message.
const (
	modelGraph, modelMetadata   = 7, 14
	entryKey, entryValue        = 1, 2
	graphNode                   = 1
	graphInitializer            = 5
	graphInput, graphOutput     = 11, 12
	graphValueInfo              = 13
	nodeInput, nodeOutput       = 1, 2
	nodeOperator, nodeAttribute = 4, 5
	attributeName               = 1
	attributeIntegers           = 8
	attributeType               = 20
	tensorDimension             = 1
	tensorElementType           = 2
	tensorName, tensorRawData   = 8, 9
	valueName, valueType        = 1, 2
	typeTensor                  = 1
	tensorTypeElement           = 1
	tensorTypeShape             = 2
	shapeDimension              = 1
	dimensionValue              = 1
	dimensionParameter          = 2
)

// attributeTypeIntegers is a value of attributeType.
const attributeTypeIntegers = 7

var (
	dimensionPath = []protowire.Number{valueType, typeTensor, tensorTypeShape, shapeDimension}
	// labelPattern matches an item of the Python dictionary that Ultralytics stores as "names".
	labelPattern = regexp.MustCompile(`\d+: (?:'([^']*)'|"([^"]*)")`)
	// sizePattern matches the first number of its "imgsz".
	sizePattern = regexp.MustCompile(`\d{2,4}`)
)

func parseDeclaration(value message) inference.Tensor {
	declared := inference.Tensor{
		Name:     value.getText(valueName),
		Datatype: datatypes[int(value.getFirst(valueType, typeTensor, tensorTypeElement).integer)],
	}
	for _, dimension := range value.listAll(dimensionPath...) {
		declared.Shape = append(declared.Shape, cmp.Or(int(dimension.contents.getFirst(dimensionValue).integer), -1))
	}
	return declared
}

// listInputs omits the weights, which old exporters also list as inputs.
func listInputs(model message) (inputs []inference.Tensor) {
	isWeight := map[string]bool{}
	for _, name := range model.listAll(modelGraph, graphInitializer, tensorName) {
		isWeight[string(name.contents)] = true
	}
	for _, input := range model.listAll(modelGraph, graphInput) {
		if declared := parseDeclaration(input.contents); !isWeight[declared.Name] {
			inputs = append(inputs, declared)
		}
	}
	return inputs
}

func parseSignature(model message) (signature inference.Signature, err error) {
	for _, output := range model.listAll(modelGraph, graphOutput) {
		signature.Outputs = append(signature.Outputs, parseDeclaration(output.contents))
	}
	inputs := listInputs(model)
	if len(inputs) != 1 || len(signature.Outputs) == 0 {
		return signature, fmt.Errorf("the file has %d inputs and %d outputs: use an ONNX model with one image input",
			len(inputs), len(signature.Outputs))
	}
	signature.Input = inputs[0]
	for _, entry := range model.listAll(modelMetadata) {
		switch value := entry.contents.getText(entryValue); entry.contents.getText(entryKey) {
		case "names":
			for _, match := range labelPattern.FindAllStringSubmatch(value, -1) {
				signature.Labels = append(signature.Labels, match[1]+match[2])
			}
		case "imgsz":
			signature.TrainedLength, _ = strconv.Atoi(sizePattern.FindString(value))
		}
	}
	return signature, nil
}

// makeSizeVariable rewrites a model with the input [1,3,S,S] for any height and width. A 16:9 picture fills
// only 56% of the square. The result is valid only if nothing else in the graph depends on the size, as in
// YOLOX, whose only such constants are the shapes that flatten its grids.
func makeSizeVariable(model message, signature inference.Signature) message {
	isShape := map[string]bool{}
	for _, node := range model.listAll(modelGraph, graphNode) {
		if inputs := node.contents.listAll(nodeInput); node.contents.getText(nodeOperator) == "Reshape" && len(inputs) == 2 {
			isShape[string(inputs[1].contents)] = true
		}
	}
	model = model.replaceAll(func(tensor message) message {
		if !isShape[tensor.getText(tensorName)] {
			return tensor
		}
		return tensor.replaceAll(makeLastDimensionVariable, tensorRawData)
	}, modelGraph, graphInitializer)
	model = model.replaceAll(func(input message) message {
		if input.getText(valueName) != signature.Input.Name {
			return input
		}
		axis := -1
		return input.replaceAll(func(dimension message) message {
			if axis++; axis < 2 {
				return dimension
			}
			return message{}.appendBytes(dimensionParameter, fmt.Append(nil, "size", axis))
		}, dimensionPath...)
	}, modelGraph, graphInput)
	remove := func(message) message { return nil }
	return model.replaceAll(remove, modelGraph, graphValueInfo).
		replaceAll(remove, modelGraph, graphOutput, valueType, typeTensor, tensorTypeShape)
}

// makeLastDimensionVariable changes the int64 elements [N,C,K] to [N,C,-1].
func makeLastDimensionVariable(shape message) message {
	if len(shape) != 3*8 || int64(binary.LittleEndian.Uint64(shape)) < 0 ||
		int64(binary.LittleEndian.Uint64(shape[8:])) < 0 {
		return shape
	}
	return binary.LittleEndian.AppendUint64(slices.Clone(shape[:16]), math.MaxUint64)
}
