package inference

import (
	"fmt"
	"image"
	"slices"
	"strings"
)

// placement says where a picture goes in the model's input.
type placement int

const (
	stretched placement = iota
	letterboxedTopLeft
	letterboxedCenter
)

// format is a family of models: how they were trained, and how their output is laid out.
type format struct {
	placement    placement
	isBGR        bool
	pixelMaximum float64
	rank         int // of the one output that decode reads; zero for the outputs in tensorFlowOutputs
	decode       func(output decoderInput) ([]object, error)
	countClasses func(output decoderInput) int // nil if the output does not show their number
}

var (
	formatYOLOX      = &format{letterboxedTopLeft, true, 255, 3, decodeYOLOX, countScoredClasses}
	formatYOLOv5     = &format{letterboxedCenter, false, 1, 3, decodeYOLOv5, countScoredClasses}
	formatYOLOv8     = &format{letterboxedCenter, false, 1, 3, decodeYOLOv8, countYOLOv8Classes}
	formatYOLONMS    = &format{letterboxedCenter, false, 1, 3, decodeSuppressedYOLO, nil}
	formatSSD        = &format{stretched, true, 255, 4, decodeSSD, nil}
	formatTensorFlow = &format{stretched, false, 255, 0, decodeTensorFlow, nil}

	formats = map[string]*format{
		"yolox": formatYOLOX, "yolov5": formatYOLOv5, "yolov8": formatYOLOv8, "yolov9": formatYOLOv8,
		"yolo11": formatYOLOv8, "yolov10": formatYOLONMS, "yolo26": formatYOLONMS, "yolo-nms": formatYOLONMS,
		"ssd": formatSSD, "tensorflow": formatTensorFlow,
	}

	tensorFlowOutputs = []string{"detection_boxes", "detection_scores", "detection_classes"}

	// yoloStrides are the cell sizes of the grids of a YOLO model, in the order of its output.
	yoloStrides = []int{8, 16, 32}

	cocoLabels = strings.Split("person,bicycle,car,motorcycle,airplane,bus,train,truck,boat,traffic light,fire hydrant,"+
		"stop sign,parking meter,bench,bird,cat,dog,horse,sheep,cow,elephant,bear,zebra,giraffe,backpack,umbrella,handbag,"+
		"tie,suitcase,frisbee,skis,snowboard,sports ball,kite,baseball bat,baseball glove,skateboard,surfboard,"+
		"tennis racket,bottle,wine glass,cup,fork,knife,spoon,bowl,banana,apple,sandwich,orange,broccoli,carrot,hot dog,"+
		"pizza,donut,cake,chair,couch,potted plant,bed,dining table,toilet,tv,laptop,mouse,remote,keyboard,cell phone,"+
		"microwave,oven,toaster,sink,refrigerator,book,clock,vase,scissors,teddy bear,hair drier,toothbrush", ",")
)

// YOLOv5 predicts anchorsPerCell boxes in each grid cell, and the later models one.
const anchorsPerCell = 3

// CountGridCells returns the number of cells in the grids of a YOLO model with the given input size.
func CountGridCells(size image.Point) (count int) {
	for _, stride := range yoloStrides {
		count += (size.X / stride) * (size.Y / stride)
	}
	return count
}

// identifyFormat returns the format that the shapes of outputs imply. It returns nil without an error if the
// format depends on a variable dimension.
func identifyFormat(outputs []Tensor, inputSize image.Point) (*format, error) {
	if slices.ContainsFunc(outputs, func(output Tensor) bool { return output.Name == tensorFlowOutputs[0] }) {
		return formatTensorFlow, nil
	}
	cellCount := CountGridCells(inputSize)
	var descriptions []string
	for _, output := range outputs {
		descriptions = append(descriptions, fmt.Sprint(output.Name, output.Shape))
		switch shape := output.Shape; {
		case len(shape) == 4 && shape[3] == 7:
			return formatSSD, nil
		case len(shape) != 3:
		case shape[1] < 0 || shape[2] < 0:
			return nil, nil
		case shape[2] == 6 && (shape[1] == cellCount || shape[1] == anchorsPerCell*cellCount):
			return nil, newAmbiguityError(output)
		case shape[2] == 6:
			return formatYOLONMS, nil
		case shape[1] == cellCount && shape[2] > 6:
			return formatYOLOX, nil
		case shape[1] >= anchorsPerCell*cellCount && shape[2] > 6:
			return formatYOLOv5, nil
		case shape[2] >= cellCount && shape[1] > 4:
			return formatYOLOv8, nil
		}
	}
	return nil, fmt.Errorf("outputs %.200s for an input of %v have no known layout: use an export of YOLOX, YOLOv5, "+
		"YOLOv8 or later, or a model that returns [N,K,6], [1,1,K,7] or %v; name the layout with --inference-format",
		fmt.Sprint(descriptions), inputSize, tensorFlowOutputs)
}

func newAmbiguityError(output Tensor) error {
	return fmt.Errorf("output %q with shape %v is ambiguous, since a model with one class and no suppression also has 6 "+
		"columns: set --inference-format to yolov5, yolox or yolo-nms", output.Name, output.Shape)
}

// selectOutputs returns the outputs that f reads, in the order of its decode function.
func (f *format) selectOutputs(outputs []Tensor) (selected []Tensor) {
	if f.rank == 0 {
		for _, name := range tensorFlowOutputs {
			if index := slices.IndexFunc(outputs, func(output Tensor) bool { return output.Name == name }); index >= 0 {
				selected = append(selected, outputs[index])
			}
		}
	} else if index := slices.IndexFunc(outputs, func(output Tensor) bool {
		return len(output.Shape) == f.rank && (f != formatSSD || output.Shape[3] == 7)
	}); index >= 0 {
		selected = outputs[index : index+1]
	}
	return selected
}
