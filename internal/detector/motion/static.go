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
	colors []color // by index in cells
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
	object := staticObject{component: found}
	for _, cell := range found.cells {
		object.colors = append(object.colors, m.current.cells[m.changed.getIndex(cell)])
	}
	return object, true
}

// subtractObject clears the object's unchanged cells in m.changed. It returns false, and changes nothing, once
// the object has moved, has left or has become background.
func (m *backgroundModel) subtractObject(object *staticObject) bool {
	// A column has moved if this many of its cells have. A passing person covers few columns of a train.
	const minMovedCount = 3
	isUnchanged := func(position int) bool {
		index := m.changed.getIndex(object.cells[position])
		return m.changed.cells[index] != 0 && m.current.cells[index].computeDistance(object.colors[position]) <= m.threshold
	}
	movedCounts, movedColumnCount := make([]int, object.bounds.Dx()), 0
	for position, cell := range object.cells {
		if count := &movedCounts[cell.X-object.bounds.Min.X]; !isUnchanged(position) {
			*count++
			if *count == min(minMovedCount, object.bounds.Dy()) {
				movedColumnCount++
			}
		}
	}
	if 5*movedColumnCount > 2*len(movedCounts) {
		return false
	}
	for position, cell := range object.cells {
		if isUnchanged(position) {
			m.changed.cells[m.changed.getIndex(cell)] = 0
		}
	}
	return true
}

// isPartOfObject reports whether bounds is a moving part of a static object of at most maxCellCount cells,
// such as an arm of a standing person.
func isPartOfObject(bounds image.Rectangle, objects []staticObject, maxCellCount int) bool {
	return slices.ContainsFunc(objects, func(object staticObject) bool {
		return len(object.cells) <= maxCellCount &&
			2*getArea(bounds.Intersect(object.bounds.Inset(-joinDistance))) > getArea(bounds)
	})
}
