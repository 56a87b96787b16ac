package motion

import (
	"image"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

// An object counts as a permanent part of the scene after maxAbsorbedCount pictures in the background of an armed zone.
const maxAbsorbedCount = 8 * 60 * 60 * cluster.MaxSamplingFPS

// absorbedObject is a static object that has become background. It can be a person who lies still, so it is a detection
// again from a disarm of its zone until maxStillCount pictures after the arming. It stays background meanwhile, and
// therefore hides nobody. Its colors are those of the background.
type absorbedObject struct {
	staticObject
	armedCount, remainingCount int // pictures
}

// absorbObject makes a static object background as a whole, if most of it has become background where it rests.
func (a *Analyzer) absorbObject(object *staticObject) {
	m := &a.model
	var unchangedIndexes []int
	absorbedCount := 0
	for position, index := range object.indexes {
		if m.current.cells[index].computeDistance(object.colors[position]) <= m.threshold {
			unchangedIndexes = append(unchangedIndexes, index)
			absorbedCount += int(1 - m.changed.cells[index])
		}
	}
	if !object.hasExpired || 2*absorbedCount <= len(object.indexes) {
		return
	}
	m.hasCurrentCopy = false
	for _, index := range unchangedIndexes {
		m.absorbCell(index)
		m.changed.cells[index] = 0
	}
	for position, index := range object.indexes {
		object.colors[position] = m.background.cells[index]
	}
	excess := max(len(a.absorbedObjects)+1-detector.MaxDetections, 0)
	a.absorbedObjects = append(a.absorbedObjects[excess:], absorbedObject{staticObject: *object})
}

// listAbsorbedObjects returns the absorbed objects that are detections in this picture, and forgets those that are gone.
// A covered one is listed too. Otherwise whoever covers it would continue its reported track.
func (a *Analyzer) listAbsorbedObjects(zones []cluster.Zone, isArmed func(zone int) bool) (objects []component) {
	m, remaining := &a.model, a.absorbedObjects[:0]
	for _, object := range a.absorbedObjects {
		replacedCount := 0
		for position, index := range object.indexes {
			if background := m.background.cells[index]; background.computeDistance(object.colors[position]) > m.threshold {
				replacedCount++
			} else {
				object.colors[position] = background // It follows the lighting.
			}
		}
		standingZones := detector.FindStandingZones(zones, object.getBox(m.current.size), 0)
		if slices.ContainsFunc(standingZones, isArmed) {
			object.armedCount, object.remainingCount = object.armedCount+1, max(object.remainingCount-1, 0)
		} else {
			object.remainingCount = maxStillCount
		}
		if len(standingZones) == 0 || 2*replacedCount > len(object.cells) ||
			object.armedCount > maxAbsorbedCount && object.remainingCount == 0 {
			continue
		}
		remaining = append(remaining, object)
		if object.remainingCount > 0 {
			objects = append(objects, object.component)
		}
	}
	a.absorbedObjects = remaining
	return objects
}

// shiftCells moves the object with the background. It returns false if the object would leave the picture.
func (o *absorbedObject) shiftCells(shift image.Point, background *grid[color]) bool {
	o.bounds = o.bounds.Add(shift).Intersect(background.getBounds())
	var indexes []int
	var colors []color
	for position, index := range o.indexes {
		if cell := background.getPoint(index).Add(shift); cell.In(o.bounds) {
			indexes, colors = append(indexes, background.getIndex(cell)), append(colors, o.colors[position])
		}
	}
	for index := range o.cells {
		o.cells[index] = o.cells[index].Add(shift)
	}
	o.indexes, o.colors = indexes, colors
	o.cells = slices.DeleteFunc(o.cells, func(cell image.Point) bool { return !cell.In(o.bounds) })
	return len(o.cells) > 0
}
