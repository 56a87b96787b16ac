package onnx

import (
	"slices"

	"github.com/faircam/faircam/internal/detector/inference"
)

// openFoldedSession returns nil unless the result of foldFocusLayer has the expected output in probeModel.
func (l *library) openFoldedSession(model message, signature inference.Signature, expected inference.Tensor) *session {
	const maxRoundingError = 1e-3
	if model = foldFocusLayer(model, signature.Input.Name); model == nil {
		return nil
	}
	folded, actual := l.probeModel(model, signature)
	if folded != nil && !slices.EqualFunc(expected.Values, actual.Values, func(a, b float32) bool { return max(a-b, b-a) <= maxRoundingError }) {
		folded.close()
		return nil
	}
	return folded
}

// foldFocusLayer rewrites the first layer of YOLOX, which slices a picture into the four positions of each 2x2 pixels and
// convolves those with 3x3 weights. One convolution of 6x6 with a stride of 2 is equal, and copies nothing. It returns nil for
// a model without such a layer. It assumes YOLOX's order of the slices, and its padding.
func foldFocusLayer(model message, inputName string) message {
	const sliceCount, channelCount, kernelLength, elementSize = 4, 3, 3, 4
	nodes := model.listAll(modelGraph, graphNode)
	index := slices.IndexFunc(nodes, func(node field) bool { return node.contents.getText(nodeOperator) != "Slice" })
	if index < sliceCount || index+1 == len(nodes) || nodes[index].contents.getText(nodeOperator) != "Concat" {
		return nil
	}
	convolution, isFolded := nodes[index+1].contents, false
	inputs := convolution.listAll(nodeInput)
	if convolution.getText(nodeOperator) != "Conv" || len(inputs) != 3 {
		return nil
	}
	model = model.replaceAll(func(tensor message) message {
		weights, shape := tensor.getFirst(tensorRawData).contents, tensor.listAll(tensorDimension)
		if tensor.getText(tensorName) != string(inputs[1].contents) || len(shape) != 4 ||
			int64(len(weights)) != shape[0].integer*sliceCount*channelCount*kernelLength*kernelLength*elementSize {
			return tensor
		}
		var folded []byte
		for filter := range slices.Chunk(weights, sliceCount*channelCount*kernelLength*kernelLength*elementSize) {
			for position := range len(filter) / elementSize {
				channel, y, x := position/(4*kernelLength*kernelLength), position/(2*kernelLength)%(2*kernelLength), position%(2*kernelLength)
				slice := 2*(x%2) + y%2
				folded = append(folded, filter[(((slice*channelCount+channel)*kernelLength+y/2)*kernelLength+x/2)*elementSize:][:elementSize]...)
			}
		}
		isFolded = true
		return message{}.appendIntegers(tensorDimension, shape[0].integer, channelCount, 2*kernelLength, 2*kernelLength).
			appendIntegers(tensorElementType, tensor.getFirst(tensorElementType).integer).
			appendBytes(tensorName, inputs[1].contents).appendBytes(tensorRawData, folded)
	}, modelGraph, graphInitializer)
	if !isFolded {
		return nil
	}
	makeList := func(name string, values ...int64) message {
		return message{}.appendBytes(attributeName, []byte(name)).appendIntegers(attributeIntegers, values...).
			appendIntegers(attributeType, attributeTypeIntegers)
	}
	nodeIndex := -1
	return model.replaceAll(func(node message) message {
		switch nodeIndex++; {
		case nodeIndex <= index:
			return nil
		case nodeIndex == index+1:
			return message{}.appendBytes(nodeInput, []byte(inputName)).appendBytes(nodeInput, inputs[1].contents).
				appendBytes(nodeInput, inputs[2].contents).appendBytes(nodeOutput, node.getFirst(nodeOutput).contents).
				appendBytes(nodeOperator, []byte("Conv")).
				appendBytes(nodeAttribute, makeList("strides", 2, 2)).appendBytes(nodeAttribute, makeList("pads", 2, 2, 2, 2))
		}
		return node
	}, modelGraph, graphNode)
}
