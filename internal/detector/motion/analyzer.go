// Package motion detects objects by background subtraction, on the capture node. For each picture it aligns
// the background with the camera, fits one change of lighting to the whole scene, and groups the cells that
// still differ. It then discards the groups that are ghosts or local lighting.
package motion

import (
	"cmp"
	"image"
	"math"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

const (
	// ObjectName is the Detection.Object of everything that this package finds.
	ObjectName = "motion"
	// DefaultMinObjectArea is the share of the frame that an object must cover: 70 pixels of 640x360.
	DefaultMinObjectArea = 0.0003
	// minFragmentCellCount is the smallest part of an object that counts.
	minFragmentCellCount = 4
	// maxPersonArea is the share of the frame above which an object is not assumed to be one person.
	maxPersonArea = 0.15
	// A larger share of changed cells is a new scene: the camera has turned.
	maxChangedArea = 0.7
)

// Analyzer holds one camera's background. The zero value is ready to use.
type Analyzer struct {
	model           backgroundModel
	aligner         aligner
	staticObjects   []staticObject
	absorbedObjects []absorbedObject
	text            textFilter
	movingBounds    []image.Rectangle // of the other objects in the previous picture
	restingBounds   []image.Rectangle // of the objects in zones that have not moved since the previous picture
	// hasMovingDetection is true if Analyze has last returned an object that is not static.
	hasMovingDetection bool
	hasImportedPatch   bool
	ignoredRegions     []cluster.Zone
	isIgnored          []bool            // by cell, or nil until it is needed
	importedAreas      []image.Rectangle // of the background that other analyzers have supplied
}

// Analyze returns the objects in the whole picture, without their zones.
func (a *Analyzer) Analyze(picture detector.Picture, spec *cluster.CameraSpec,
	isArmed func(zone int) bool) []detector.Detection {
	m, size := &a.model, picture.Size.Div(2)
	if m.current.size != size {
		a.restart(picture)
		return nil
	}
	m.current, m.previous = m.previous, m.current
	loadColors(picture, &m.current)
	if shift := a.aligner.estimateShift(&m.background, &m.current); shift != (image.Point{}) {
		a.followCamera(shift)
	}
	cellCount := float64(len(m.current.cells))
	if m.hasSwitchedInfrared() || float64(m.compareCells()-a.clearIgnoredCells(spec.Detection.IgnoreRegions)) > maxChangedArea*cellCount {
		a.restart(picture)
		return nil
	}
	maxArea := cmp.Or(spec.Detection.MaxObjectArea, 1)
	objects := a.findObjects(int(min(maxArea, maxPersonArea) * cellCount))
	minCellCount := int(math.Ceil(cmp.Or(spec.Detection.MinObjectArea, DefaultMinObjectArea) * cellCount))
	objects = append(objects, a.listAbsorbedObjects(spec.Zones, isArmed)...)
	objects = slices.DeleteFunc(objects, func(found component) bool { return len(found.cells) < minCellCount })
	if len(spec.Zones) == 0 {
		objects = a.text.removeText(objects, m)
	}
	var detections []detector.Detection
	a.restingBounds = a.restingBounds[:0]
	for index := 0; index < len(objects); index++ {
		found := &objects[index]
		box, area := found.getBox(size), float64(found.computeFilledArea())/cellCount
		if len(found.cells) < minCellCount {
			continue
		}
		detections = append(detections, detector.Detection{
			Box: box, Area: area, Object: ObjectName, IsStatic: found.isStatic,
			Confidence: float64(len(found.cells)) / float64(len(found.cells)+minCellCount),
		})
		if area > maxArea {
			objects = append(objects, found.findProtrusions(size)...)
		} else if zones := detector.FindStandingZones(spec.Zones, box, 0); len(zones) > 0 {
			a.retainObject(found, slices.ContainsFunc(zones, isArmed))
		}
	}
	a.hasMovingDetection = slices.ContainsFunc(detections, func(found detector.Detection) bool { return !found.IsStatic })
	return detections
}

// clearIgnoredCells returns the number of changed cells in regions, and marks them as unchanged.
func (a *Analyzer) clearIgnoredCells(regions []cluster.Zone) (changedCount int) {
	if len(regions) == 0 {
		return 0
	}
	changed := &a.model.changed
	if a.isIgnored == nil || !slices.EqualFunc(regions, a.ignoredRegions, slices.Equal) {
		a.ignoredRegions, a.isIgnored = regions, detector.RasterizeZones(regions, changed.size)
	}
	for index, isIgnored := range a.isIgnored {
		if isIgnored {
			changedCount, changed.cells[index] = changedCount+int(changed.cells[index]), 0
		}
	}
	return changedCount
}

func (a *Analyzer) restart(picture detector.Picture) {
	size := picture.Size.Div(2)
	*a = Analyzer{model: backgroundModel{
		background: newGrid[color](size), current: newGrid[color](size), previous: newGrid[color](size),
		stillCounts: newGrid[uint16](size), changed: newGrid[uint8](size), foreground: newGrid[uint8](size),
		covered: newGrid[uint8](size),
	}}
	loadColors(picture, &a.model.current)
	copy(a.model.background.cells, a.model.current.cells)
}

// followCamera shifts everything that the analyzer has learned by whole cells, which loses no detail.
func (a *Analyzer) followCamera(shift image.Point) {
	m := &a.model
	m.hasCurrentCopy = false
	m.background.shiftCells(shift, &m.current)
	m.previous.shiftCells(shift, &m.current)
	m.stillCounts.shiftCells(shift, nil)
	a.staticObjects = nil // The shifted stillCounts make them static again.
	remaining := a.absorbedObjects[:0]
	for _, object := range a.absorbedObjects {
		if object.shiftCells(shift, &m.background) {
			remaining = append(remaining, object)
		}
	}
	a.absorbedObjects = remaining
}

// findObjects returns the moving objects and the static ones.
func (a *Analyzer) findObjects(maxPersonCellCount int) (objects []component) {
	m := &a.model
	remaining := a.staticObjects[:0]
	for _, object := range a.staticObjects {
		object.hasExpired = object.hasExpired || m.countStillCells(&object.component, maxStillCount-1) > 0
		if m.subtractObject(&object, a.isCovered(&object, maxPersonCellCount)) {
			remaining = append(remaining, object)
		} else {
			a.absorbObject(&object)
		}
	}
	a.staticObjects = remaining
	m.removeNoise()
	fragments, edgeBounds := a.removeCreepingEdges(m.findObjects(minFragmentCellCount), maxPersonCellCount)
	for _, found := range mergeFragments(fragments, maxPersonCellCount) {
		if a.isPartOfObject(&found, maxPersonCellCount) {
			continue
		}
		if object, isStatic := m.makeStaticObject(found); isStatic && len(a.staticObjects) < detector.MaxDetections {
			a.staticObjects = append(a.staticObjects, object)
		} else {
			objects = append(objects, found)
		}
	}
	a.movingBounds = append(a.movingBounds[:0], edgeBounds...)
	for _, found := range objects {
		a.movingBounds = append(a.movingBounds, found.bounds)
	}
	for _, object := range a.staticObjects {
		objects = append(objects, object.component)
	}
	m.markCoveredCells(objects)
	return objects
}
