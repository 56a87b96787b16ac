package motion

import (
	"image"
	"slices"
)

// minOccluderStillCount is the number of pictures for which an object in front of a moving one must have been at rest.
const minOccluderStillCount = 2

// isOccluded reports whether something has appeared on top of a static object: a third of its cells have a luma that it
// lacks, that luma continues beyond its bounds, and a tenth of it is still visible.
func (m *backgroundModel) isOccluded(object *staticObject) bool {
	lumas := make([]int16, len(object.colors))
	for position, cell := range object.colors {
		lumas[position] = cell.luma
	}
	slices.Sort(lumas)
	low, high := int32(lumas[len(lumas)/10])-2*m.threshold, int32(lumas[len(lumas)*9/10])+2*m.threshold
	var foreignLumas []int16
	visibleCount := 0
	for position, index := range object.indexes {
		if current := m.current.cells[index]; current.computeDistance(object.colors[position]) <= m.threshold {
			visibleCount++
		} else if m.changed.cells[index] != 0 && (int32(current.luma) < low || int32(current.luma) > high) {
			foreignLumas = append(foreignLumas, current.luma)
		}
	}
	if 3*len(foreignLumas) < len(lumas) || 10*visibleCount < len(lumas) {
		return false
	}
	slices.Sort(foreignLumas)
	outsideCount, area := 0, object.bounds.Inset(-joinDistance).Intersect(m.changed.getBounds())
	for offset := range getArea(area) {
		cell := area.Min.Add(image.Pt(offset%area.Dx(), offset/area.Dx()))
		index := m.changed.getIndex(cell)
		if !cell.In(object.bounds) && m.changed.cells[index] != 0 &&
			getMagnitude(int32(m.current.cells[index].luma-foreignLumas[len(foreignLumas)/2])) <= m.threshold {
			outsideCount++
		}
	}
	return outsideCount >= object.bounds.Dx()
}

// findOccluders returns the upright objects that rest in front of a large moving component, such as a person who stands
// before a passing train. Their rows are runs of still cells between two edges that stay where they are.
func (m *backgroundModel) findOccluders(large *component, maxCellCount int) (occluders []component) {
	mask := newGrid[uint8](m.changed.size)
	for y := large.bounds.Min.Y; y < large.bounds.Max.Y; y++ {
		m.markOccludingRuns(&mask, mask.getIndex(image.Pt(large.bounds.Min.X, y)), large.bounds.Dx())
	}
	return slices.DeleteFunc(mergeFragments(extractComponents(&mask), maxCellCount), func(found component) bool {
		bounds := found.bounds
		return bounds.Dy() < maxTrimHeight || 2*bounds.Dy() < 3*bounds.Dx() || 2*len(found.cells) < getArea(bounds) ||
			found.isLine() || !m.hasMotionBeside(bounds)
	})
}

// markOccludingRuns examines cellCount cells of one row, from the index start.
func (m *backgroundModel) markOccludingRuns(mask *grid[uint8], start, cellCount int) {
	// The cell at an edge mixes both sides. The strip that a slowly moving door enters or leaves has the door's color in
	// one of the two pictures.
	const edgeWidth = 2
	isEdge := func(inside, outside int) bool {
		inner := m.current.cells[inside]
		return min(inner.computeDistance(m.current.cells[outside]), inner.computeDistance(m.previous.cells[outside])) > 2*m.threshold
	}
	for first := start + edgeWidth; first < start+cellCount; first++ {
		end := first
		for end < start+cellCount && m.stillCounts.cells[end] >= minOccluderStillCount && m.changed.cells[end] != 0 &&
			m.current.cells[end].computeDistance(m.current.cells[first]) <= 2*m.threshold {
			end++
		}
		if end > first && end+edgeWidth <= start+cellCount && isEdge(first, first-edgeWidth) && isEdge(end-1, end-1+edgeWidth) {
			for index := first; index < end; index++ {
				mask.cells[index] = 1
			}
		}
		first = max(first, end-1)
	}
}

// hasMotionBeside reports whether a tenth of the cells on each side of bounds have just changed. A window of a train at rest
// has none, and neither has one that its neighbor replaces in each picture.
func (m *backgroundModel) hasMotionBeside(bounds image.Rectangle) bool {
	for _, side := range []image.Rectangle{
		image.Rect(bounds.Min.X-2*bounds.Dy(), bounds.Min.Y, bounds.Min.X, bounds.Max.Y),
		image.Rect(bounds.Max.X, bounds.Min.Y, bounds.Max.X+2*bounds.Dy(), bounds.Max.Y),
	} {
		side, movedCount := side.Intersect(m.changed.getBounds()), 0
		for offset := range getArea(side) {
			index := m.changed.getIndex(side.Min.Add(image.Pt(offset%side.Dx(), offset/side.Dx())))
			if m.current.cells[index].computeDistance(m.previous.cells[index]) > m.threshold {
				movedCount++
			}
		}
		if 10*movedCount <= getArea(side) {
			return false
		}
	}
	return true
}
