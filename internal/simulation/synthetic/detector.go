// Package synthetic is the detector for simulated cameras.
package synthetic

import (
	"context"
	"errors"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/simulation/marker"
)

// ErrNoMarker is the result for a frame that no simulated camera sent.
var ErrNoMarker = errors.New(
	`detector "synthetic" found no simulator marker in the frame; for a real camera, set detector to "motion" or "inference"`)

// markerDetector performs the calibrated work and reports what a simulated frame's marker says.
type markerDetector struct {
	work node.Work
}

// NewDetector returns the detector for simulated cameras.
func NewDetector(work node.Work) detector.Detector { return markerDetector{work} }

// Detect implements detector.Detector.
func (d markerDetector) Detect(_ context.Context, inputs []detector.Input) []detector.Result {
	results := make([]detector.Result, len(inputs))
	d.work.Run(inputs[0].Data, cluster.DetectionBatchCost)
	for index, input := range inputs {
		d.work.Run(input.Data, cluster.DetectionFrameCost)
		if found, ok := marker.Find(input.Data); !ok {
			results[index].Err = ErrNoMarker
		} else if found.Intrusion {
			for _, zone := range detector.FindOverlappingZones(input.Zones, found.Box) {
				results[index].Detections = append(results[index].Detections,
					detector.Detection{Zone: zone, Box: found.Box, Confidence: 1, Object: "person"})
			}
		}
	}
	return results
}
