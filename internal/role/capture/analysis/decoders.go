package analysis

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/inference"
	"github.com/faircam/faircam/internal/detector/motion"
)

// decoders lists the methods that analyze decoded frames. The others receive compressed frames.
var decoders = map[cluster.Detector]detector.NewDecoderFunc{
	cluster.DetectorMotion:    motion.NewDecoder,
	cluster.DetectorInference: inference.NewDecoder,
}
