// Package onnxtest builds a small ONNX model, so that tests need no trained one.
package onnxtest

import (
	"encoding/binary"
	"fmt"
	"image"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/faircam/faircam/internal/detector/inference"
)

// InputLength is the side of the model's input.
const InputLength = 128

const columnCount = 7

// Field numbers of onnx.proto, each named after its message.
const (
	modelGraph, modelMetadata                            = 7, 14
	entryKey, entryValue                                 = 1, 2
	graphNode, graphInitializer, graphInput, graphOutput = 1, 5, 11, 12
	nodeInput, nodeOperator                              = 1, 4
	tensorName, tensorRawData                            = 8, 9
	valueName, valueType                                 = 1, 2
	typeTensor, tensorTypeElement, tensorTypeShape       = 1, 1, 2
	shapeDimension, dimensionValue                       = 1, 1
)

type message []byte

func (m message) appendBytes(number protowire.Number, contents []byte) message {
	return protowire.AppendBytes(protowire.AppendTag(m, number, protowire.BytesType), contents)
}

func (m message) appendInteger(number protowire.Number, values ...int) message {
	for _, value := range values {
		m = protowire.AppendVarint(protowire.AppendTag(m, number, protowire.VarintType), uint64(value))
	}
	return m
}

func (m message) appendText(number protowire.Number, texts ...string) message {
	for _, text := range texts {
		m = m.appendBytes(number, []byte(text))
	}
	return m
}

func declareTensor(name string, shape ...int) message {
	var dimensions message
	for _, size := range shape {
		dimensions = dimensions.appendBytes(shapeDimension, message{}.appendInteger(dimensionValue, size))
	}
	tensorType := message{}.appendInteger(tensorTypeElement, 1).appendBytes(tensorTypeShape, dimensions)
	return message{}.appendText(valueName, name).appendBytes(valueType, message{}.appendBytes(typeTensor, tensorType))
}

// BuildModel returns a model with the static shapes of YOLOX. Each cell's box is the cell, and it is a person
// if the cell's stride is 32 and it is blue.
func BuildModel() []byte {
	var graph message
	addWeight := func(name string, elementType int, values any, shape ...int) {
		data, _ := binary.Append(nil, binary.LittleEndian, values)
		graph = graph.appendBytes(graphInitializer,
			message{}.appendInteger(1, shape...).appendInteger(2, elementType).appendText(tensorName,
				name).appendBytes(tensorRawData, data))
	}
	addNode := func(operator, output string, inputs []string, attributes ...message) {
		node := message{}.appendText(nodeInput, inputs...).appendText(2, output).appendText(nodeOperator, operator)
		for _, attribute := range attributes {
			node = node.appendBytes(5, attribute)
		}
		graph = graph.appendBytes(graphNode, node)
	}
	makeList := func(name string, values ...int) message {
		return message{}.appendText(1, name).appendInteger(8, values...).appendInteger(20, 7)
	}
	var rows []string
	for _, stride := range []int{8, 16, 32} {
		name := fmt.Sprint("grid", stride)
		weights := make([]float32, columnCount*3)
		if stride == 32 {
			weights[4*3], weights[6*3] = 1.0/256, 1.0/256
		}
		addWeight(name+"weights", 1, weights, columnCount, 3, 1, 1)
		addWeight(name+"bias", 1, []float32{0.5, 0.5, 0, 0, 0, 0, 0}, columnCount)
		addWeight(name+"shape", 7, []int64{1, columnCount, int64(InputLength * InputLength / stride / stride)}, 3)
		addNode("AveragePool", name+"means", []string{"images"}, makeList("kernel_shape", stride, stride),
			makeList("strides", stride, stride))
		addNode("Conv", name+"cells", []string{name + "means", name + "weights", name + "bias"})
		addNode("Reshape", name, []string{name + "cells", name + "shape"})
		rows = append(rows, name)
	}
	addNode("Concat", "columns", rows, message{}.appendText(1, "axis").appendInteger(3, 2).appendInteger(20, 2))
	addNode("Transpose", "output", []string{"columns"}, makeList("perm", 0, 2, 1))
	graph = graph.appendText(2, "test").appendBytes(graphInput, declareTensor("images", 1, 3, InputLength, InputLength)).
		appendBytes(graphOutput, declareTensor("output", 1, inference.CountGridCells(image.Pt(InputLength, InputLength)),
			columnCount))
	return message{}.appendInteger(1, 7).appendBytes(8, message{}.appendInteger(2, 11)).appendBytes(modelGraph, graph).
		appendBytes(modelMetadata, message{}.appendText(entryKey, "names").appendText(entryValue,
			`{0: "driver's cab", 1: 'person'}`))
}
