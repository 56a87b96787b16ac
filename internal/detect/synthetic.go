package detect

import (
	"context"
	"errors"

	"github.com/faircam/faircam/internal/detection"
	"github.com/faircam/faircam/internal/marker"
	"github.com/faircam/faircam/internal/workload"
)

var errNoMarker = errors.New(`detector "synthetic" found no simulator marker in the frame; for a real camera, set detector to "motion" or "inference"`)

// syntheticDetector performs the calibrated work and reports what a simulated frame's marker says.
type syntheticDetector struct {
	work *workload.Runner
}

// NewSyntheticDetector returns the detector for simulated cameras.
func NewSyntheticDetector(work *workload.Runner) detection.Detector { return syntheticDetector{work} }

// Detect implements detection.Detector.
func (d syntheticDetector) Detect(_ context.Context, inputs []detection.Input) []detection.Result {
	results := make([]detection.Result, len(inputs))
	d.work.Run(inputs[0].Data, workload.DetectionBatchCost)
	for index, input := range inputs {
		d.work.Run(input.Data, workload.DetectionFrameCost)
		if found, ok := marker.Find(input.Data); !ok {
			results[index].Err = errNoMarker
		} else if found.Intrusion {
			for _, zone := range detection.FindOverlappingZones(input.Zones, found.Box) {
				results[index].Detections = append(results[index].Detections, detection.Detection{Zone: zone, Box: found.Box, Confidence: 1})
			}
		}
	}
	return results
}
