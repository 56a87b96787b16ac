package inference

import (
	"bytes"
	"fmt"
	"image"
	"slices"
	"strconv"
)

// object is one detection of the model, with corners in 0..1.
type object struct {
	pictureIndex             int
	class                    int
	confidence               float64
	left, top, right, bottom float64
}

// decodeObjects recognizes the three common output layouts of models that include non-maximum suppression.
func decodeObjects(outputs []tensor, pictureCount int, inputSize image.Point) ([]object, error) {
	if slices.ContainsFunc(outputs, func(output tensor) bool { return output.Name == "detection_boxes" }) {
		return decodeTensorFlowObjects(outputs, pictureCount)
	}
	var descriptions []string
	for _, output := range outputs {
		switch shape := output.Shape; {
		case len(shape) == 3 && shape[0] == pictureCount && shape[2] == 6:
			return decodeYOLOObjects(output, inputSize)
		case len(shape) == 4 && shape[3] == 7:
			return decodeSSDObjects(output, pictureCount)
		}
		descriptions = append(descriptions, fmt.Sprint(output.Name, output.Shape))
	}
	return nil, fmt.Errorf(
		"outputs %.200s for %d pictures have no known layout: export the model with non-maximum suppression, "+
			"as [N,K,6], [1,1,K,7] or detection_boxes, detection_scores and detection_classes", fmt.Sprint(descriptions),
		pictureCount)
}

// decodeYOLOObjects reads rows of left, top, right, bottom in input pixels, confidence and class.
func decodeYOLOObjects(output tensor, inputSize image.Point) ([]object, error) {
	values, err := decodeNumbers(output)
	width, height := float64(inputSize.X), float64(inputSize.Y)
	var objects []object
	for row := range slices.Chunk(values, 6) {
		objects = append(objects, object{
			pictureIndex: len(objects) / output.Shape[1], class: int(row[5]), confidence: row[4],
			left: row[0] / width, top: row[1] / height, right: row[2] / width, bottom: row[3] / height,
		})
	}
	return objects, err
}

// decodeSSDObjects reads rows of picture index, class, confidence and corners, up to a negative index.
func decodeSSDObjects(output tensor, pictureCount int) ([]object, error) {
	values, err := decodeNumbers(output)
	var objects []object
	for row := range slices.Chunk(values, 7) {
		if row[0] < 0 {
			break
		}
		if row[0] >= float64(pictureCount) {
			return nil, fmt.Errorf("output %q names picture index %v in a batch of %d", output.Name, row[0], pictureCount)
		}
		objects = append(objects, object{
			pictureIndex: int(row[0]), class: int(row[1]), confidence: row[2], left: row[3], top: row[4], right: row[5],
			bottom: row[6],
		})
	}
	return objects, err
}

// decodeTensorFlowObjects reads the outputs of the Object Detection API, whose boxes start with y.
func decodeTensorFlowObjects(outputs []tensor, pictureCount int) (objects []object, err error) {
	var boxes, scores, classes []float64
	destinations := map[string]*[]float64{
		"detection_boxes": &boxes, "detection_scores": &scores, "detection_classes": &classes,
	}
	for _, output := range outputs {
		if destination := destinations[output.Name]; destination != nil {
			if *destination, err = decodeNumbers(output); err != nil {
				return nil, err
			}
		}
	}
	if len(boxes) != 4*len(scores) || len(classes) != len(scores) || len(scores)%pictureCount != 0 {
		return nil, fmt.Errorf("detection_boxes, detection_scores and detection_classes have %d, %d and %d values, not "+
			"[%d,K,4], [%[4]d,K] and [%[4]d,K]",
			len(boxes), len(scores), len(classes), pictureCount)
	}
	for index, score := range scores {
		box := boxes[4*index:]
		objects = append(objects, object{
			pictureIndex: index / (len(scores) / pictureCount), class: int(classes[index]), confidence: score,
			top: box[0], left: box[1], bottom: box[2], right: box[3],
		})
	}
	return objects, nil
}

// decodeNumbers returns a tensor's elements in row-major order. The protocol allows flat or nested arrays.
func decodeNumbers(output tensor) ([]float64, error) {
	var values []float64
	isSeparator := func(character rune) bool {
		return character == '[' || character == ']' || character == ',' || character <= ' '
	}
	for field := range bytes.FieldsFuncSeq(output.Data, isSeparator) {
		value, err := strconv.ParseFloat(string(field), 64)
		if err != nil {
			return nil, fmt.Errorf("output %q has the element %.20q, which is not a number", output.Name, field)
		}
		values = append(values, value)
	}
	expectedCount := 1.0 // A product of integers could overflow to the right count.
	for _, size := range output.Shape {
		expectedCount *= float64(max(size, 0))
	}
	if float64(len(values)) != expectedCount {
		return nil, fmt.Errorf("output %q has shape %v but %d elements", output.Name, output.Shape, len(values))
	}
	return values, nil
}
