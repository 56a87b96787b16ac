package inference

import (
	"cmp"
	"fmt"
	"image"
	"math"
	"slices"

	"github.com/faircam/faircam/internal/detector"
)

const (
	// Of two boxes of one class whose intersection over union exceeds maxIoU, the less confident one is removed.
	maxIoU = 0.45
	// maxCandidateCount bounds the boxes of one picture that suppression compares.
	maxCandidateCount = 4096
)

// object is one detection of the model. Its box is in input pixels.
type object struct {
	pictureIndex int
	class        int
	isSuppressed bool // by the model
	confidence   float64
	box          detector.Box
}

// decoderInput is the result of one run.
type decoderInput struct {
	outputs       []Tensor // of format.selectOutputs
	pictureCount  int
	inputSize     image.Point
	minConfidence float32
	labelCount    int
	// configuredLabelCount is that of --inference-labels, which can name only the first of known classes.
	configuredLabelCount int
}

func makeCornerBox(left, top, right, bottom float32, scale image.Point) detector.Box {
	width, height := float64(scale.X), float64(scale.Y)
	return detector.Box{
		float64(left) * width, float64(top) * height, float64(right-left) * width, float64(bottom-top) * height,
	}
}

func makeCenteredBox(x, y, width, height float32) detector.Box {
	return detector.Box{float64(x - width/2), float64(y - height/2), float64(width), float64(height)}
}

// getRows checks that the output is [pictureCount,K,C] with C at least minColumnCount.
func (in decoderInput) getRows(minColumnCount int) (output Tensor, err error) {
	output = in.outputs[0]
	if output.Shape[0] != in.pictureCount || output.Shape[2] < minColumnCount {
		err = in.newLayoutError(fmt.Sprintf("expected [%d,K,%d] or more columns", in.pictureCount, minColumnCount))
	}
	return output, err
}

func (in decoderInput) newLayoutError(reason string) error {
	return fmt.Errorf("output %q with shape %v does not fit the model's format (%s): check --inference-format",
		in.outputs[0].Name, in.outputs[0].Shape, reason)
}

// isProbability allows for the rounding of a sigmoid.
func isProbability(value float32) bool { return value > -0.001 && value < 1.001 }

func countScoredClasses(in decoderInput) int { return in.outputs[0].Shape[2] - 5 }

// countYOLOv8Classes omits the further rows of a pose or segmentation model.
func countYOLOv8Classes(in decoderInput) int {
	rowCount := in.outputs[0].Shape[1]
	return min(rowCount-4, cmp.Or(in.labelCount, rowCount))
}

// decodeScoredRows reads rows of a box, an objectness and one score per class.
func decodeScoredRows(in decoderInput, makeBox func(rowIndex int, row []float32) detector.Box) ([]object, error) {
	output, err := in.getRows(6)
	if err != nil {
		return nil, err
	}
	var objects []object
	rowCount, columnCount := output.Shape[1], output.Shape[2]
	for index := range in.pictureCount * rowCount {
		row := output.Values[index*columnCount:][:columnCount]
		if !isProbability(row[4]) || !isProbability(row[5]) {
			return nil, in.newLayoutError(fmt.Sprintf("the scores %v are outside 0..1", row[4:6]))
		}
		if row[4] < in.minConfidence {
			continue
		}
		for class, score := range row[5:] {
			if row[4]*score >= in.minConfidence {
				objects = append(objects,
					object{index / rowCount, class, false, float64(row[4] * score), makeBox(index%rowCount, row)})
			}
		}
	}
	return objects, nil
}

// hasGridOffsets reports whether the last row's center is near zero. In input pixels it is near the right edge.
func (in decoderInput) hasGridOffsets(output Tensor) bool {
	return len(output.Values) > 0 && output.Values[len(output.Values)-output.Shape[2]] <= float32(in.inputSize.X)/2
}

// decodeYOLOv5 reads boxes of a center and a size in input pixels.
func decodeYOLOv5(in decoderInput) ([]object, error) {
	if output, err := in.getRows(6); err == nil && output.Shape[1] == CountGridCells(in.inputSize) && in.hasGridOffsets(output) {
		return nil, in.newLayoutError("its boxes are offsets from grid cells, as with yolox")
	}
	return decodeScoredRows(in, func(_ int, row []float32) detector.Box {
		return makeCenteredBox(row[0], row[1], row[2], row[3])
	})
}

// decodeYOLOX reads boxes of an offset from the row's grid cell and a logarithmic size, both in strides.
func decodeYOLOX(in decoderInput) ([]object, error) {
	output, err := in.getRows(6)
	if cellCount := CountGridCells(in.inputSize); err != nil || output.Shape[1] != cellCount || cellCount == 0 {
		return nil, in.newLayoutError(fmt.Sprintf("expected [%d,%d,C]", in.pictureCount, cellCount))
	}
	if !in.hasGridOffsets(output) { // an export with decode_in_inference
		if classCount := output.Shape[2] - 4; classCount == cmp.Or(in.labelCount, len(cocoLabels)) || classCount == in.configuredLabelCount {
			return nil, in.newLayoutError(fmt.Sprintf("%d classes leave no objectness, as in a transposed YOLOv8 export", classCount))
		}
		return decodeYOLOv5(in)
	}
	return decodeScoredRows(in, func(cell int, row []float32) (box detector.Box) {
		for _, stride := range yoloStrides {
			grid, scale := in.inputSize.Div(stride), float32(stride)
			if cell < grid.X*grid.Y {
				return makeCenteredBox((row[0]+float32(cell%grid.X))*scale, (row[1]+float32(cell/grid.X))*scale,
					float32(math.Exp(float64(row[2])))*scale, float32(math.Exp(float64(row[3])))*scale)
			}
			cell -= grid.X * grid.Y
		}
		return box
	})
}

// decodeYOLOv8 reads [N,4+C,K]: a row for each of the center and the size in input pixels, then for each class.
func decodeYOLOv8(in decoderInput) (objects []object, err error) {
	output := in.outputs[0]
	rowCount, boxCount := output.Shape[1], output.Shape[2]
	if output.Shape[0] != in.pictureCount || rowCount <= 4 || boxCount < CountGridCells(in.inputSize) {
		return nil, in.newLayoutError(fmt.Sprintf("expected [%d,4+C,%d]", in.pictureCount, CountGridCells(in.inputSize)))
	}
	classCount := countYOLOv8Classes(in)
	for picture := range in.pictureCount {
		values := output.Values[picture*rowCount*boxCount:]
		for offset, score := range values[4*boxCount : (4+classCount)*boxCount] {
			if !isProbability(score) {
				return nil, in.newLayoutError(fmt.Sprintf("the score %v is outside 0..1", score))
			}
			if score >= in.minConfidence {
				column := values[offset%boxCount:]
				objects = append(objects, object{
					picture, offset / boxCount, false, float64(score),
					makeCenteredBox(column[0], column[boxCount], column[2*boxCount], column[3*boxCount]),
				})
			}
		}
	}
	return objects, nil
}

// decodeSuppressedYOLO reads rows of left, top, right and bottom in input pixels, confidence and class.
func decodeSuppressedYOLO(in decoderInput) (objects []object, err error) {
	output, err := in.getRows(6)
	if err != nil || output.Shape[2] != 6 {
		return nil, in.newLayoutError(fmt.Sprintf("expected [%d,K,6]", in.pictureCount))
	}
	for row := range slices.Chunk(output.Values, 6) {
		if class := float64(row[5]); class != math.Trunc(class) || row[4] >= in.minConfidence &&
			(row[2] < row[0] || row[3] < row[1]) {
			return nil, newAmbiguityError(output)
		}
		objects = append(objects, object{
			pictureIndex: len(objects) / output.Shape[1], class: int(row[5]), confidence: float64(row[4]), isSuppressed: true,
			box: makeCornerBox(row[0], row[1], row[2], row[3], image.Pt(1, 1)),
		})
	}
	return objects, nil
}

// decodeSSD reads rows of picture index, class, confidence and corners in 0..1, up to a negative index.
func decodeSSD(in decoderInput) (objects []object, err error) {
	for row := range slices.Chunk(in.outputs[0].Values, 7) {
		if row[0] < 0 {
			break
		}
		if !(row[0] < float32(in.pictureCount)) {
			return nil, in.newLayoutError(fmt.Sprintf("it names picture index %v in a batch of %d", row[0], in.pictureCount))
		}
		objects = append(objects, object{
			pictureIndex: int(row[0]), class: int(row[1]), confidence: float64(row[2]), isSuppressed: true,
			box: makeCornerBox(row[3], row[4], row[5], row[6], in.inputSize),
		})
	}
	return objects, nil
}

// decodeTensorFlow reads the outputs of the Object Detection API, whose boxes start with y.
func decodeTensorFlow(in decoderInput) (objects []object, err error) {
	if len(in.outputs) != len(tensorFlowOutputs) {
		return nil, in.newLayoutError(fmt.Sprintf("expected the outputs %v", tensorFlowOutputs))
	}
	boxes, scores, classes := in.outputs[0].Values, in.outputs[1].Values, in.outputs[2].Values
	if len(boxes) != 4*len(scores) || len(classes) != len(scores) || len(scores)%in.pictureCount != 0 {
		return nil, fmt.Errorf("%v have %d, %d and %d values, not [%d,K,4], [%[5]d,K] and [%[5]d,K]", tensorFlowOutputs,
			len(boxes), len(scores), len(classes), in.pictureCount)
	}
	for index, score := range scores {
		box := boxes[4*index:]
		objects = append(objects, object{
			pictureIndex: index / (len(scores) / in.pictureCount), class: int(classes[index]), confidence: float64(score),
			box: makeCornerBox(box[1], box[0], box[3], box[2], in.inputSize), isSuppressed: true,
		})
	}
	return objects, nil
}

// suppressOverlaps returns one picture's objects by descending confidence, after non-maximum suppression.
func suppressOverlaps(objects []object) (kept []object) {
	slices.SortStableFunc(objects, func(a, b object) int { return cmp.Compare(b.confidence, a.confidence) })
	for _, candidate := range objects[:min(len(objects), maxCandidateCount)] {
		if candidate.isSuppressed || !slices.ContainsFunc(kept, func(other object) bool {
			intersection := candidate.box.ComputeIntersection(other.box)
			return other.class == candidate.class &&
				intersection > maxIoU*(candidate.box.GetArea()+other.box.GetArea()-intersection)
		}) {
			kept = append(kept, candidate)
		}
	}
	return kept
}
