package analysis

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detection"
)

// decoders lists the methods that analyze decoded frames. The others receive compressed frames.
var decoders = map[cluster.Detector]detection.NewDecoderFunc{}
