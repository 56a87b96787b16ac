package detect

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detection"
	"github.com/faircam/faircam/internal/node"
)

// DetectorConfig holds the flags of individual detectors.
type DetectorConfig struct{}

// newDetectors returns the detection methods that this node serves.
func newDetectors(env *node.Env, _ DetectorConfig) (map[cluster.Detector]detection.Detector, error) {
	return map[cluster.Detector]detection.Detector{
		cluster.DetectorSynthetic: syntheticDetector{work: env.Work},
	}, nil
}
