package motion

import (
	"image"
	"slices"
)

// hiddenFloor is the background from before an oversized object, such as a waiting train, became a part of it. Against a
// background that shows the train, each edge that moves at its departure would be a small object.
type hiddenFloor struct {
	colors       grid[color]
	bounds       image.Rectangle // of the object; empty if there is none
	pictureCount int
}

// keepHiddenFloor takes an oversized object, and saves the background just before any of its cells is absorbed.
func (a *Analyzer) keepHiddenFloor(found *component) {
	m, floor := &a.model, &a.hiddenFloor
	if floor.bounds.Empty() && m.countStillCells(found, maxStillCount-1) > 0 {
		*floor = hiddenFloor{colors: newGrid[color](m.background.size), bounds: found.bounds}
		copy(floor.colors.cells, m.background.cells)
	}
}

// restoreHiddenFloor runs after compareCells. It makes the floor the background again, and returns true, once two fifths of the
// object's columns have changed within staticStillCount pictures. One fifth suffices in minEdgeCount separate runs: the edges of a
// train that starts slowly, and not a near person, who would merge with it.
func (a *Analyzer) restoreHiddenFloor() bool {
	const minMovedCount, minEdgeCount = 3, 6 // cells of a column; runs of columns
	edgeCount, lastMovedColumn := 0, -2
	m, floor, movedColumnCount := &a.model, &a.hiddenFloor, 0
	if floor.bounds.Empty() {
		return false
	}
	for x := floor.bounds.Min.X; x < floor.bounds.Max.X; x++ {
		movedCount := 0
		for y := floor.bounds.Min.Y; y < floor.bounds.Max.Y; y++ {
			// A cell that has just been absorbed is still marked as changed.
			if index := m.changed.getIndex(image.Pt(x, y)); m.changed.cells[index] != 0 && m.stillCounts.cells[index] < staticStillCount &&
				m.current.cells[index].computeDistance(m.getExpected(index)) > m.threshold {
				movedCount++
			}
		}
		if movedCount >= minMovedCount {
			if lastMovedColumn != x-1 {
				edgeCount++
			}
			movedColumnCount, lastMovedColumn = movedColumnCount+1, x
		}
	}
	hasMoved := 5*movedColumnCount > 2*floor.bounds.Dx() || edgeCount >= minEdgeCount && 5*movedColumnCount > floor.bounds.Dx()
	if hasMoved {
		for y := floor.bounds.Min.Y; y < floor.bounds.Max.Y; y++ {
			copy(m.background.getRow(y)[floor.bounds.Min.X:floor.bounds.Max.X], floor.colors.getRow(y)[floor.bounds.Min.X:])
		}
		m.hasCurrentCopy = false
	}
	for index, cell := range floor.colors.cells {
		floor.colors.cells[index].moveToward(m.lighting.apply(cell))
	}
	if floor.pictureCount++; hasMoved || floor.pictureCount > maxAbsorbedCount {
		*floor = hiddenFloor{}
	}
	return hasMoved
}

// shiftCells moves the floor with the background.
func (f *hiddenFloor) shiftCells(shift image.Point, current *grid[color]) {
	if !f.bounds.Empty() {
		f.colors.shiftCells(shift, current)
		f.bounds = f.bounds.Add(shift).Intersect(current.getBounds())
	}
}

// exportTrainPatches returns the floor behind each oversized object at rest. It omits one that touches a still person, since another
// analyzer would find both as one oversized object.
func (a *Analyzer) exportTrainPatches() (patches []Patch) {
	addPatch := func(colors *grid[color], bounds image.Rectangle) {
		if area := bounds.Inset(-joinDistance).Intersect(colors.getBounds()); !slices.ContainsFunc(a.restingBounds, area.Overlaps) {
			patches = append(patches, makePatch(colors, area))
		}
	}
	for _, bounds := range a.oversizedBounds {
		addPatch(&a.model.background, bounds)
	}
	if floor := &a.hiddenFloor; !floor.bounds.Empty() {
		addPatch(&floor.colors, floor.bounds)
	}
	return patches
}
