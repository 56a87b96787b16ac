package detect

import (
	"context"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/inference"
)

// DetectorConfig holds the flags of individual detectors.
type DetectorConfig struct {
	Inference          inference.Config `embed:"" prefix:"inference-"`
	OnnxruntimeLibrary string           `type:"path" placeholder:"FILE" help:"ONNX Runtime for --inference-model-file. Default: the system's libonnxruntime.so.1."`
	// Synthetic is the detector for simulated cameras, which the executable supplies.
	Synthetic detector.Detector `kong:"-"`
}

// newDetectors returns the detection methods that this node serves. Their processes end with ctx.
func newDetectors(ctx context.Context, config DetectorConfig, workerCount int) (map[cluster.Detector]detector.Detector,
	error) {
	config.Inference.RuntimeLibrary = config.OnnxruntimeLibrary
	modelDetector, err := inference.NewDetector(ctx, config.Inference, workerCount)
	if err != nil {
		return nil, err
	}
	return map[cluster.Detector]detector.Detector{
		cluster.DetectorSynthetic: config.Synthetic,
		cluster.DetectorInference: modelDetector,
	}, nil
}
