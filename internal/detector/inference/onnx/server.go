package onnx

import (
	"context"
	"image"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/companion"
	"github.com/faircam/faircam/internal/detector/inference"
)

var probeSize = image.Pt(96, 64)

// Serve answers inference.Request until the node closes the connection. An empty libraryPath selects the system's
// runtime.
func Serve(modelPath, libraryPath string) error {
	runner, err := OpenModel(modelPath, libraryPath, true)
	var model *inference.Model
	return companion.Serve(func(request inference.Request, payload, _ []byte) (inference.Reply, []byte) {
		start := companion.ReadCPUTime()
		if model == nil {
			model = inference.NewModel(runner, request.Layout, "model file")
		}
		result := model.Detect(context.Background(),
			[]detector.Input{{Data: payload, Zones: request.Zones, Options: request.Options, IsMosaic: request.IsMosaic}})[0]
		format := model.GetPictureFormat()
		reply := inference.Reply{
			Detections: result.Detections, PictureBounds: [2]int{format.Bounds.X, format.Bounds.Y}, TakesMosaics: format.TakesMosaics,
			CPUTime: companion.ReadCPUTime() - start, ClassCount: format.ClassCount,
		}
		if result.Err != nil {
			reply.Error = strings.ToValidUTF8(result.Err.Error(), "?")
		}
		return reply, nil
	}, err)
}

// OpenModel returns a runner that uses one thread and is not safe for concurrent use. With removesPadding, a
// model whose graph allows it runs at each picture's aspect ratio instead of on a padded square.
func OpenModel(modelPath, libraryPath string, removesPadding bool) (inference.Runner, error) {
	model, err := os.ReadFile(modelPath)
	if err != nil {
		return nil, err
	}
	signature, err := parseSignature(model)
	if err != nil {
		return nil, err
	}
	runtime, err := loadLibrary(libraryPath)
	if err != nil {
		return nil, err
	}
	if removesPadding {
		if variable := runtime.openVariableSession(model, signature); variable != nil {
			return variable, nil
		}
	}
	return runtime.openSession(model, signature)
}

// openVariableSession returns nil unless the model has YOLOX's shapes and, once rewritten, returns the right
// number of rows for an input of another size.
func (l *library) openVariableSession(model message, signature inference.Signature) *session {
	shape, output := signature.Input.Shape, signature.Outputs[0]
	if len(shape) != 4 || shape[1] != 3 || shape[2] != shape[3] || shape[2] <= 0 || len(signature.Outputs) != 1 ||
		len(output.Shape) != 3 || output.Shape[1] != inference.CountGridCells(image.Pt(shape[2], shape[3])) {
		return nil
	}
	variable := signature
	variable.TrainedLength, variable.Input.Shape = shape[2], []int{1, 3, -1, -1}
	model = makeSizeVariable(model, signature)
	opened, expected := l.probeModel(model, variable)
	if opened == nil {
		return nil
	}
	if !slices.Equal(expected.Shape, []int{1, inference.CountGridCells(probeSize), output.Shape[2]}) {
		opened.close()
		return nil
	}
	if folded := l.openFoldedSession(model, variable, expected); folded != nil {
		opened.close()
		return folded
	}
	return opened
}

// probeModel returns a session and its first output for a fixed pattern of probeSize, or nil if either fails.
func (l *library) probeModel(model message, signature inference.Signature) (*session, inference.Tensor) {
	opened, err := l.openSession(model, signature)
	if err != nil {
		return nil, inference.Tensor{}
	}
	probe := &inference.Input{Tensor: signature.Input, Pixels: make([]byte, 3*probeSize.X*probeSize.Y), PixelMaximum: 255}
	probe.Shape = []int{1, 3, probeSize.Y, probeSize.X}
	_, _ = rand.NewChaCha8([32]byte{}).Read(probe.Pixels)
	outputs, err := opened.Run(context.Background(), probe, nil)
	if err != nil {
		opened.close()
		return nil, inference.Tensor{}
	}
	return opened, outputs[0]
}
