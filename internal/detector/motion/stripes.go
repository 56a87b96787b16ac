package motion

import (
	"image"
	"slices"
)

// joinAcrossStripes joins the parts of one upright object that stripes of its own color separate.
func (m *backgroundModel) joinAcrossStripes(components []component, maxCellCount int) (joined []component) {
	slices.SortStableFunc(components, func(a, b component) int { return a.bounds.Min.Y - b.bounds.Min.Y })
	var lowestBounds []image.Rectangle
	for _, found := range components {
		index := slices.IndexFunc(lowestBounds, func(upper image.Rectangle) bool { return m.isStripeBetween(upper, found.bounds) })
		if index < 0 || getArea(joined[index].bounds.Union(found.bounds)) > maxCellCount {
			joined, lowestBounds = append(joined, found), append(lowestBounds, found.bounds)
			continue
		}
		for _, cell := range found.cells {
			joined[index].addCell(cell)
		}
		lowestBounds[index] = found.bounds
	}
	return joined
}

// isStripeBetween reports whether two flat parts have the same columns, and one color continues from the upper into the lower.
func (m *backgroundModel) isStripeBetween(upper, lower image.Rectangle) bool {
	if upper.Dy() > upper.Dx() || lower.Dy() > lower.Dx() || lower.Min.Y < upper.Max.Y || lower.Min.Y-upper.Max.Y > upper.Dx() ||
		getMagnitude(upper.Min.X-lower.Min.X) > 1 || getMagnitude(upper.Max.X-lower.Max.X) > 1 {
		return false
	}
	x := (upper.Min.X + upper.Max.X) / 2
	for y := upper.Max.Y; y <= lower.Min.Y; y++ {
		if m.current.getRow(y)[x].computeDistance(m.current.getRow(upper.Max.Y - 1)[x]) > m.threshold {
			return false
		}
	}
	return true
}
