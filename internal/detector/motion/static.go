package motion

import (
	"image"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// An object is static once nine tenths of its cells are unchanged for staticStillCount pictures.
const staticStillCount = 2 * cluster.MaxSamplingFPS

// staticObject is an object at rest, such as litter or a waiting train, with its appearance. Its cells are
// taken out of the foreground, so that a person who passes in front of it is a separate component.
type staticObject struct {
	component
	// indexes are those of all cells within the object's spans, since a part that resembles the background
	// changes by turns with the noise. colors has their appearance.
	indexes []int
	colors  []color
	// hasExpired is true once any of its cells has been at rest for maxStillCount pictures.
	hasExpired bool
}

func (m *backgroundModel) countStillCells(found *component, minPictureCount uint16) (count int) {
	for _, cell := range found.cells {
		if m.stillCounts.cells[m.changed.getIndex(cell)] >= minPictureCount {
			count++
		}
	}
	return count
}

func (m *backgroundModel) makeStaticObject(found component) (_ staticObject, isStatic bool) {
	if 10*m.countStillCells(&found, staticStillCount) < 9*len(found.cells) {
		return staticObject{}, false
	}
	return newStaticObject(found, &m.current), true
}

// newStaticObject takes the object's appearance from colors.
func newStaticObject(found component, colors *grid[color]) staticObject {
	found.isStatic = true
	object := staticObject{component: found}
	for offset, column := range found.computeSpans() {
		for y := column.top; y < column.bottom; y++ {
			index := colors.getIndex(image.Pt(found.bounds.Min.X+offset, y))
			object.indexes, object.colors = append(object.indexes, index), append(object.colors, colors.cells[index])
		}
	}
	return object
}

// hasMoved reports whether a tenth of the object's cells are vacated.
func (m *backgroundModel) hasMoved(object *staticObject) bool {
	return 10*m.countVacatedCells(object) >= len(object.cells)
}

// countVacatedCells counts the object's cells in which the background has reappeared.
func (m *backgroundModel) countVacatedCells(object *staticObject) (vacatedCount int) {
	for position, index := range object.indexes {
		if m.changed.cells[index] == 0 && m.current.cells[index].computeDistance(object.colors[position]) > m.threshold {
			vacatedCount++
		}
	}
	return vacatedCount
}

// isCovered reports whether another object is moving across a compact one, whose changed cells are then not its own
// motion. A train is not compact: it can start to move without uncovering any background.
func (a *Analyzer) isCovered(object *staticObject, maxPersonCellCount int) bool {
	return getArea(object.bounds) <= maxPersonCellCount && object.bounds.Dx() < 3*object.bounds.Dy() &&
		(slices.ContainsFunc(a.movingBounds, func(moving image.Rectangle) bool {
			return moving.Inset(-moving.Dx()).Overlaps(object.bounds)
		}) || a.model.isOccluded(object))
}

// hasLeft reports whether half of the object has uncovered the background, or has become background.
func (m *backgroundModel) hasLeft(object *staticObject) bool {
	foregroundCount := 0
	for _, index := range object.indexes {
		foregroundCount += int(m.changed.cells[index])
	}
	return 2*foregroundCount < len(object.cells)
}

// compareAppearance reports whether three fifths of the object's columns are unchanged. A passing person covers few columns of a train.
// runCount is the number of separate runs of the other columns.
func (m *backgroundModel) compareAppearance(object *staticObject) (isSame bool, runCount int) {
	// A column has moved if this many of its cells have.
	const minMovedCount = 3
	movedCounts, movedColumnCount := make([]int, object.bounds.Dx()), 0
	for position, index := range object.indexes {
		if m.current.cells[index].computeDistance(object.colors[position]) > m.threshold {
			movedCounts[m.changed.getPoint(index).X-object.bounds.Min.X]++
		}
	}
	minCount := min(minMovedCount, object.bounds.Dy())
	for column, count := range movedCounts {
		if count >= minCount {
			movedColumnCount++
			if column == 0 || movedCounts[column-1] < minCount {
				runCount++
			}
		}
	}
	return 5*movedColumnCount <= 2*len(movedCounts), runCount
}

// subtractObject clears the object's unchanged cells in m.changed. It returns false, and changes nothing, once
// the object has moved, has left or has become background.
func (m *backgroundModel) subtractObject(object *staticObject, isCovered bool) bool {
	if isSame, _ := m.compareAppearance(object); !isCovered && !isSame || m.hasLeft(object) || m.hasMoved(object) {
		return false
	}
	for position, index := range object.indexes {
		if m.current.cells[index].computeDistance(object.colors[position]) <= m.threshold {
			m.changed.cells[index] = 0
		}
	}
	return true
}

// isPartOfObject reports whether found is a moving part of a static object: an arm of a standing person, or the trim of
// any other object. Whatever was a separate object in the previous picture remains one.
func (a *Analyzer) isPartOfObject(found *component, maxPersonCellCount int) bool {
	bounds := found.bounds
	if slices.ContainsFunc(a.movingBounds, bounds.Inset(-bounds.Dx()).Overlaps) {
		return false
	}
	isTrim := bounds.Dy() < maxTrimHeight && bounds.Dy() < 2*bounds.Dx()
	return slices.ContainsFunc(a.staticObjects, func(object staticObject) bool {
		if 2*getArea(bounds.Intersect(object.bounds.Inset(-joinDistance))) <= getArea(bounds) {
			return false
		}
		spans := object.computeSpans()
		// An object that is wider than a standing person, and has uncovered no background, is rigid and has no limb.
		canHaveLimb := 9*object.bounds.Dx() <= 4*object.bounds.Dy() || a.model.countVacatedCells(&object) > 0
		isLimb := canHaveLimb && object.isUpright(spans, maxPersonCellCount) && 3*len(found.cells) <= len(object.cells)
		return (isTrim || isLimb) && object.overlapsSpans(spans, bounds.Inset(-joinDistance))
	})
}
