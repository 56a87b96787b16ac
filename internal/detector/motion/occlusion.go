package motion

import (
	"image"
	"slices"
)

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
