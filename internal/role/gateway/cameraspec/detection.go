package cameraspec

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
)

// ChooseDefaultDetector returns the detector of a request that names none. stored is empty for a new camera.
func ChooseDefaultDetector(stored cluster.Detector, hasModel bool) cluster.Detector {
	if hasModel {
		return cmp.Or(stored, cluster.DetectorInference)
	}
	return cmp.Or(stored, cluster.DetectorMotion)
}

// CheckClasses refuses classes that a model with classCount classes lacks. A camera whose classes a later model lacks can
// still be edited; its analysis state names them.
func CheckClasses(spec, stored cluster.CameraSpec, classCount int) []api.FieldError {
	classes := spec.Detection.Classes
	err := cluster.CheckClasses(classes, classCount)
	if err == nil || spec.Detector != cluster.DetectorInference || stored.Detector == spec.Detector && slices.Equal(classes, stored.Detection.Classes) {
		return nil
	}
	return []api.FieldError{{Location: "body.detection.classes", Value: classes, Message: err.Error()}}
}

func (p *parser) parseDetection(input api.DetectionOptions) cluster.DetectionOptions {
	rotation := cluster.Rotation(input.Rotation)
	if !rotation.IsValid() {
		p.addError("body.detection.rotation", input.Rotation,
			"use 0, 90, 180 or 270: the clockwise degrees by which the picture is turned from upright")
	}
	return cluster.DetectionOptions{
		MinObjectArea: input.MinObjectArea, MaxObjectArea: input.MaxObjectArea, DwellMillis: input.DwellMillis,
		Classes: input.Classes, MinConfidence: input.MinConfidence, Rotation: rotation,
		IgnoreRegions: p.parsePolygons("body.detection.ignore_regions", input.IgnoreRegions),
	}
}

// formatDetection returns nil for the defaults.
func formatDetection(options cluster.DetectionOptions) *api.DetectionOptions {
	public := api.DetectionOptions{
		MinObjectArea: options.MinObjectArea, MaxObjectArea: options.MaxObjectArea, DwellMillis: options.DwellMillis,
		Classes: append([]int(nil), options.Classes...), MinConfidence: options.MinConfidence, Rotation: int(options.Rotation),
	}
	for _, region := range options.IgnoreRegions {
		public.IgnoreRegions = append(public.IgnoreRegions, api.Zone(region))
	}
	if reflect.ValueOf(public).IsZero() {
		return nil
	}
	return &public
}
