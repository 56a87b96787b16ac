package tracking

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

const (
	// By default, a moving object must be in two samples inside a zone, and in three altogether.
	defaultMotionDwell  = detector.SlotDuration * 3 / 4
	defaultMotionMinAge = detector.SlotDuration * 3 / 2
	// DefaultMinConfidence applies to a model's detections if the camera sets none. An object where the picture has just
	// changed needs only defaultChangedConfidence, because what the model mistakes for people does not move.
	DefaultMinConfidence     = 0.5
	defaultChangedConfidence = 0.35
	// edgeMargin is the share of an object's height by which its feet must leave a zone.
	edgeMargin = 0.1
)

// MakeConfig returns the tracker's options for a camera.
func MakeConfig(spec *cluster.CameraSpec) Config {
	config := Config{
		Dwell: time.Duration(spec.Detection.DwellMillis) * time.Millisecond, MaxArea: spec.Detection.MaxObjectArea,
	}
	if spec.Detector == cluster.DetectorMotion && config.Dwell == 0 {
		config.Dwell, config.MinAge = defaultMotionDwell, defaultMotionMinAge
	}
	return config
}

func getMinConfidence(spec *cluster.CameraSpec, hasChanged bool) float64 {
	if hasChanged {
		return cmp.Or(spec.Detection.MinConfidence, defaultChangedConfidence)
	}
	return cmp.Or(spec.Detection.MinConfidence, DefaultMinConfidence)
}

// IsConfident reports whether a model's detection is certain enough to alert.
func IsConfident(spec *cluster.CameraSpec, detection detector.Detection) bool {
	return !detection.IsUnconfirmed && detection.Confidence >= getMinConfidence(spec, detection.HasChanged)
}

// MakeModelOptions returns the options with which a detect node also reports uncertain objects. LocateObjects
// applies the rest, because the detect node can see only crops.
func MakeModelOptions(spec *cluster.CameraSpec) cluster.DetectionOptions {
	options := spec.Detection
	options.Rotation, options.IgnoreRegions = 0, nil
	options.MinConfidence, options.MinObjectArea = getMinConfidence(spec, true)/2, 0
	return options
}

// isIgnored reports whether nearly all of box is in regions, as a poster is. Someone who passes a clock is not.
func isIgnored(regions []cluster.Zone, box detector.Box) bool {
	const sideCount = 3
	for index := range sideCount * sideCount {
		x, y := (float64(index%sideCount)+0.5)/sideCount, (float64(index/sideCount)+0.5)/sideCount
		if !slices.ContainsFunc(regions, func(region cluster.Zone) bool {
			return detector.ContainsPoint(region, box[0]+x*box[2], box[1]+y*box[3])
		}) {
			return false
		}
	}
	return true
}

// LocateObjects gives each detection of the whole picture the first armed zone that contains its feet.
func LocateObjects(spec *cluster.CameraSpec, detections []detector.Detection, isArmed func(zone int) bool) []Sighting {
	findZone := func(box detector.Box, margin float64) int {
		zones := detector.FindStandingZones(spec.Zones, box, margin)
		if index := slices.IndexFunc(zones, isArmed); index >= 0 {
			return zones[index]
		}
		return NoZone
	}
	sightings := make([]Sighting, 0, len(detections))
	for _, detection := range detections {
		if spec.Detector == cluster.DetectorInference && (detection.Box.GetArea() < spec.Detection.MinObjectArea ||
			isIgnored(spec.Detection.IgnoreRegions, detection.Box)) {
			continue
		}
		detection.Zone = findZone(detection.Box, 0)
		isAtEdge := detection.Zone == NoZone && findZone(detection.Box, edgeMargin*detection.Box[3]) != NoZone
		isWeak := spec.Detector == cluster.DetectorInference && detection.Zone != NoZone && !IsConfident(spec, detection)
		sightings = append(sightings, Sighting{Detection: detection, IsUncertain: isAtEdge || isWeak})
	}
	return sightings
}

// MergeZones converts detections that a detector has listed once for each of their zones.
func MergeZones(detections []detector.Detection, isArmed func(zone int) bool) (sightings []Sighting) {
	for _, detection := range detections {
		if !isArmed(detection.Zone) {
			detection.Zone = NoZone
		}
		index := slices.IndexFunc(sightings, func(other Sighting) bool { return other.Box == detection.Box })
		if index < 0 {
			sightings = append(sightings, Sighting{Detection: detection})
		} else if sightings[index].Zone == NoZone {
			sightings[index].Zone = detection.Zone
		}
	}
	return sightings
}
