package analysis

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detection"
	"github.com/faircam/faircam/internal/inference"
	"github.com/faircam/faircam/internal/motion"
)

// decoders lists the methods that analyze decoded frames. The others receive compressed frames.
var decoders = map[cluster.Detector]detection.NewDecoderFunc{
	cluster.DetectorMotion:    motion.NewDecoder,
	cluster.DetectorInference: inference.NewDecoder,
}
