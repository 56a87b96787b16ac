package detect

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/inference"
	"github.com/faircam/faircam/internal/detector/motion"
)

// DetectorConfig holds the flags of individual detectors.
type DetectorConfig struct {
	Inference inference.Config `embed:"" prefix:"inference-"`
	// Synthetic is the detector for simulated cameras, which the executable supplies.
	Synthetic detector.Detector `kong:"-"`
}

// newDetectors returns the detection methods that this node serves.
func newDetectors(config DetectorConfig) (map[cluster.Detector]detector.Detector, error) {
	modelDetector, err := inference.NewDetector(config.Inference)
	if err != nil {
		return nil, err
	}
	return map[cluster.Detector]detector.Detector{
		cluster.DetectorSynthetic: config.Synthetic,
		cluster.DetectorMotion:    motion.Detector{},
		cluster.DetectorInference: modelDetector,
	}, nil
}
