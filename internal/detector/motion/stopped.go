package motion

import (
	"image"
	"slices"
)

// isTrainSized reports whether c is too large and too wide for one person.
func (c *component) isTrainSized(maxPersonCellCount int) bool {
	return len(c.cells) > maxPersonCellCount && c.bounds.Dx() > c.bounds.Dy()
}

// keepFirstAppearance records how a large object looks as it stops, staticStillCount pictures before it is static.
func (a *Analyzer) keepFirstAppearance(found *component, maxPersonCellCount int) {
	if found.isTrainSized(maxPersonCellCount) && len(a.stoppedObjects) < maxCoveredObjectCount &&
		2*a.model.countStillCells(found, 1) > len(found.cells) && a.findStoppedObject(found.bounds) < 0 {
		a.stoppedObjects = append(a.stoppedObjects, newStaticObject(*found, &a.model.current))
	}
}

// findStoppedObject returns the index of the stopped object that has about these bounds, or -1.
func (a *Analyzer) findStoppedObject(bounds image.Rectangle) int {
	return slices.IndexFunc(a.stoppedObjects, func(object staticObject) bool {
		return 2*getArea(object.bounds.Intersect(bounds)) > getArea(object.bounds.Union(bounds))
	})
}

// dropOutdatedAppearances forgets the stopped objects that have moved on.
func (a *Analyzer) dropOutdatedAppearances() {
	a.stoppedObjects = slices.DeleteFunc(a.stoppedObjects, func(object staticObject) bool {
		isSame, runCount := a.model.compareAppearance(&object)
		return !isSame || runCount > maxOccluderCount || a.model.hasLeft(&object) || a.model.hasMoved(&object)
	})
}

// excludeOccluders takes whoever has come in front of a new static object since it stopped out of its appearance. They are
// separate components from the next picture on.
func (a *Analyzer) excludeOccluders(object *staticObject, maxPersonCellCount int) {
	stoppedIndex := a.findStoppedObject(object.bounds)
	if stoppedIndex < 0 {
		return
	}
	m, stopped := &a.model, a.stoppedObjects[stoppedIndex]
	a.stoppedObjects = slices.Delete(a.stoppedObjects, stoppedIndex, stoppedIndex+1)
	first, mask := stopped.drawAppearance(&m.current), newGrid[uint8](m.current.size)
	for _, index := range stopped.indexes {
		if m.changed.cells[index] != 0 && m.current.cells[index].computeDistance(first.cells[index]) > m.threshold {
			mask.cells[index] = 1
		}
	}
	// Someone whose legs extend below the object is a detection already.
	protrusions, appearance := object.findProtrusions(mask.size), object.drawAppearance(&m.current)
	shifted, _ := m.estimateCreep(&stopped, mask.size.X/4)
	for _, found := range mergeFragments(extractComponents(&mask), maxPersonCellCount) {
		isKnown := slices.ContainsFunc(protrusions, func(part component) bool { return part.bounds.Inset(-joinDistance).Overlaps(found.bounds) })
		if !isKnown && found.bounds.Dy() >= maxTrimHeight && !found.isLine() && !shifted.matchesComponent(&found, &m.current) {
			for _, cell := range found.cells {
				appearance.cells[mask.getIndex(cell)] = first.cells[mask.getIndex(cell)]
			}
		}
	}
	*object = newStaticObject(object.component, &appearance)
}

// drawAppearance returns a copy of picture in which the object has its stored colors.
func (o *staticObject) drawAppearance(picture *grid[color]) grid[color] {
	drawn := grid[color]{picture.size, slices.Clone(picture.cells)}
	for position, index := range o.indexes {
		drawn.cells[index] = o.colors[position]
	}
	return drawn
}
