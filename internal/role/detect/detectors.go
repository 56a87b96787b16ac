package detect

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/inference"
)

// DetectorConfig holds the flags of individual detectors.
type DetectorConfig struct {
	Inference          inference.Config `embed:"" prefix:"inference-"`
	OnnxruntimeLibrary string           `type:"path" placeholder:"FILE" help:"ONNX Runtime for a model file. Default: the package's, or the system's libonnxruntime.so.1."`
	// Synthetic is the detector for simulated cameras, which the executable supplies.
	Synthetic detector.Detector `kong:"-"`
}

// getInferenceConfig adds the model and the runtime that `make dist` has packaged with executable, where no flag names others.
func (c DetectorConfig) getInferenceConfig(executable string) inference.Config {
	findFile := func(name string) string {
		for _, directory := range []string{"inference", "../lib/faircam/inference"} {
			path := filepath.Join(filepath.Dir(executable), directory, name)
			if _, err := os.Stat(path); err == nil {
				return path
			}
		}
		return ""
	}
	config := c.Inference
	config.RuntimeLibrary = cmp.Or(c.OnnxruntimeLibrary, findFile("libonnxruntime.so"))
	if config.URL == "" {
		config.ModelFile = cmp.Or(config.ModelFile, findFile("model.onnx"))
	}
	return config
}
