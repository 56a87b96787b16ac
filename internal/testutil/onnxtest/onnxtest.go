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

type graphBuilder struct{ encoded message }

func (g *graphBuilder) addWeight(name string, elementType int, values any, shape ...int) {
	data, _ := binary.Append(nil, binary.LittleEndian, values)
	g.encoded = g.encoded.appendBytes(graphInitializer,
		message{}.appendInteger(1, shape...).appendInteger(2, elementType).appendText(tensorName, name).appendBytes(tensorRawData, data))
}

func (g *graphBuilder) addNode(operator, output string, inputs []string, attributes ...message) {
	node := message{}.appendText(nodeInput, inputs...).appendText(2, output).appendText(nodeOperator, operator)
	for _, attribute := range attributes {
		node = node.appendBytes(5, attribute)
	}
	g.encoded = g.encoded.appendBytes(graphNode, node)
}

// buildModel declares the tensors "images" and "output".
func (g *graphBuilder) buildModel(inputShape, outputShape []int) message {
	graph := g.encoded.appendText(2, "test").appendBytes(graphInput, declareTensor("images", inputShape...)).
		appendBytes(graphOutput, declareTensor("output", outputShape...))
	return message{}.appendInteger(1, 7).appendBytes(8, message{}.appendInteger(2, 11)).appendBytes(modelGraph, graph)
}

func makeList(name string, values ...int) message {
	return message{}.appendText(1, name).appendInteger(8, values...).appendInteger(20, 7)
}

func makeAxis(axis int) message {
	return message{}.appendText(1, "axis").appendInteger(3, axis).appendInteger(20, 2)
}

// BuildFocusLayer returns only the first layer of YOLOX, with arbitrary weights. Its slices start at offsets.
func BuildFocusLayer(size image.Point, offsets [4]image.Point) []byte {
	const filterCount = 2
	var graph graphBuilder
	weights := make([]float32, filterCount*12*3*3)
	for index := range weights {
		weights[index] = float32(index*index%251) / 1e4
	}
	graph.addWeight("weights", 1, weights, filterCount, 12, 3, 3)
	graph.addWeight("bias", 1, []float32{1, 2}, filterCount)
	graph.addWeight("ends", 7, []int64{int64(size.Y), int64(size.X)}, 2)
	graph.addWeight("axes", 7, []int64{2, 3}, 2)
	graph.addWeight("steps", 7, []int64{2, 2}, 2)
	var parts []string
	for _, offset := range offsets {
		name := offset.String()
		graph.addWeight(name+"starts", 7, []int64{int64(offset.Y), int64(offset.X)}, 2)
		graph.addNode("Slice", name, []string{"images", name + "starts", "ends", "axes", "steps"})
		parts = append(parts, name)
	}
	graph.addNode("Concat", "parts", parts, makeAxis(1))
	graph.addNode("Conv", "output", []string{"parts", "weights", "bias"}, makeList("pads", 1, 1, 1, 1))
	return graph.buildModel([]int{1, 3, size.Y, size.X}, []int{1, filterCount, size.Y / 2, size.X / 2})
}

// BuildModel returns a model with the static shapes of YOLOX. Each cell's box is the cell, and it is a person
// if the cell's stride is 32 and it is blue.
func BuildModel() []byte {
	var graph graphBuilder
	var rows []string
	for _, stride := range []int{8, 16, 32} {
		name := fmt.Sprint("grid", stride)
		weights := make([]float32, columnCount*3)
		if stride == 32 {
			weights[4*3], weights[6*3] = 1.0/256, 1.0/256
		}
		graph.addWeight(name+"weights", 1, weights, columnCount, 3, 1, 1)
		graph.addWeight(name+"bias", 1, []float32{0.5, 0.5, 0, 0, 0, 0, 0}, columnCount)
		graph.addWeight(name+"shape", 7, []int64{1, columnCount, int64(InputLength * InputLength / stride / stride)}, 3)
		graph.addNode("AveragePool", name+"means", []string{"images"}, makeList("kernel_shape", stride, stride),
			makeList("strides", stride, stride))
		graph.addNode("Conv", name+"cells", []string{name + "means", name + "weights", name + "bias"})
		graph.addNode("Reshape", name, []string{name + "cells", name + "shape"})
		rows = append(rows, name)
	}
	graph.addNode("Concat", "columns", rows, makeAxis(2))
	graph.addNode("Transpose", "output", []string{"columns"}, makeList("perm", 0, 2, 1))
	return graph.buildModel([]int{1, 3, InputLength, InputLength}, []int{1, inference.CountGridCells(image.Pt(InputLength, InputLength)), columnCount}).
		appendBytes(modelMetadata, message{}.appendText(entryKey, "names").appendText(entryValue,
			`{0: "driver's cab", 1: 'person'}`))
}
