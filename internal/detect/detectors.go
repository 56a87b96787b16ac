package detect

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detection"
	"github.com/faircam/faircam/internal/inference"
	"github.com/faircam/faircam/internal/motion"
	"github.com/faircam/faircam/internal/node"
)

// DetectorConfig holds the flags of individual detectors.
type DetectorConfig struct {
	Inference inference.Config `embed:"" prefix:"inference-"`
}

// newDetectors returns the detection methods that this node serves.
func newDetectors(env *node.Env, config DetectorConfig) (map[cluster.Detector]detection.Detector, error) {
	modelDetector, err := inference.NewDetector(config.Inference)
	if err != nil {
		return nil, err
	}
	return map[cluster.Detector]detection.Detector{
		cluster.DetectorSynthetic: syntheticDetector{work: env.Work},
		cluster.DetectorMotion:    motion.Detector{},
		cluster.DetectorInference: modelDetector,
	}, nil
}
