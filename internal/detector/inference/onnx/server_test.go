package onnx

import (
	"encoding/binary"
	"fmt"
	"image"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/inference"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

const inputLength, columnCount = 128, 7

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

// buildModel returns a model with the static shapes of YOLOX. Each cell's box is the cell, and it is a person
// if the cell's stride is 32 and it is blue.
func buildModel() message {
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
		addWeight(name+"shape", 7, []int64{1, columnCount, int64(inputLength * inputLength / stride / stride)}, 3)
		addNode("AveragePool", name+"means", []string{"images"}, makeList("kernel_shape", stride, stride),
			makeList("strides", stride, stride))
		addNode("Conv", name+"cells", []string{name + "means", name + "weights", name + "bias"})
		addNode("Reshape", name, []string{name + "cells", name + "shape"})
		rows = append(rows, name)
	}
	addNode("Concat", "columns", rows, message{}.appendText(1, "axis").appendInteger(3, 2).appendInteger(20, 2))
	addNode("Transpose", "output", []string{"columns"}, makeList("perm", 0, 2, 1))
	graph = graph.appendText(2, "test").appendBytes(graphInput, declareTensor("images", 1, 3, inputLength, inputLength)).
		appendBytes(graphOutput, declareTensor("output", 1, inference.CountGridCells(image.Pt(inputLength, inputLength)),
			columnCount))
	return message{}.appendInteger(1, 7).appendBytes(8, message{}.appendInteger(2, 11)).appendBytes(modelGraph, graph).
		appendBytes(modelMetadata, message{}.appendText(entryKey, "names").appendText(entryValue,
			`{0: "driver's cab", 1: 'person'}`))
}

func writeModel(t *testing.T, contents []byte) string {
	path := filepath.Join(t.TempDir(), "model.onnx")
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	return path
}

func TestModelFileFindsPersonInCompanion(t *testing.T) {
	mediatest.UseCompanion(t)
	config := inference.Config{ModelFile: writeModel(t, buildModel()), RuntimeLibrary: mediatest.GetONNXRuntime(t)}
	model, err := inference.NewDetector(t.Context(), config, 2)
	require.NoError(t, err)
	require.Equal(t, image.Pt(inputLength, inputLength), model.GetPictureFormat().Bounds)
	// The picture is black, with a blue square in the second column and the second row of the largest cells.
	picture := detector.NewPicture(image.Pt(inputLength, inputLength/2))
	for planeIndex, plane := range picture.GetPlanes() {
		for index := range plane.Data {
			plane.Data[index] = []byte{16, 128, 128}[planeIndex]
			if index%plane.Size.X*4/plane.Size.X == 1 && index >= len(plane.Data)/2 {
				plane.Data[index] = []byte{41, 240, 110}[planeIndex]
			}
		}
	}
	for _, result := range model.Detect(t.Context(),
		slices.Repeat([]detector.Input{{Data: picture.Encode(picture.Size).Bytes}}, 5)) {
		require.NoError(t, result.Err)
		require.Len(t, result.Detections, 1)
		require.Equal(t, detector.Box{0.25, 0.5, 0.25, 0.5}, result.Detections[0].Box)
		require.Equal(t, "person", result.Detections[0].Object)
	}
}

func TestStaticYOLOXIsRewrittenForAnySize(t *testing.T) {
	runner, err := OpenModel(writeModel(t, buildModel()), mediatest.GetONNXRuntime(t), true)
	require.NoError(t, err)
	signature, _ := runner.FetchSignature(t.Context())
	require.Equal(t, []int{1, 3, -1, -1}, signature.Input.Shape)
	require.Equal(t, []string{"driver's cab", "person"}, signature.Labels)
}

func TestInvalidSetupNamesTheFix(t *testing.T) {
	mediatest.UseCompanion(t)
	valid, library := writeModel(t, buildModel()), mediatest.GetONNXRuntime(t)
	for expected, config := range map[string]inference.Config{
		"use an ONNX model":           {ModelFile: writeModel(t, []byte("not a model")), RuntimeLibrary: library},
		"no such file":                {ModelFile: valid + ".missing", RuntimeLibrary: library},
		"FAIRCAM_ONNXRUNTIME_LIBRARY": {ModelFile: valid, RuntimeLibrary: valid},
		"check --inference-format": {
			ModelFile: valid, RuntimeLibrary: library, Layout: inference.Layout{Format: "yolov8"},
		},
	} {
		_, err := inference.NewDetector(t.Context(), config, 1)
		require.ErrorContains(t, err, expected)
	}
}
