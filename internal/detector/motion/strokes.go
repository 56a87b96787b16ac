package motion

import (
	"image"
	"math"
)

// isIsolatedFigure reports whether bounds has a standing or lying person's shape, and no strokes of characters are beside it or
// were in its place. A stroke has a third of the contrast that the picture has at bounds, and a character has two edges in each row.
// Strokes beside a solid figure of a distinct color do not count.
func (m *backgroundModel) isIsolatedFigure(bounds, previous image.Rectangle) bool {
	height := bounds.Dy()
	// A word is flat too, but has strokes inside, and grows as it scrolls into view.
	isLying := 2*bounds.Dx() >= 3*height && getMagnitude(bounds.Dx()-previous.Dx()) <= 1 &&
		countEdges(&m.current, bounds.Inset(1), 2*m.threshold) < height
	if 2*height < 3*bounds.Dx() && !isLying {
		return false
	}
	outer := bounds.Inset(-1).Intersect(m.current.getBounds())
	low, high := int16(math.MaxInt16), int16(0)
	for y := outer.Min.Y; y < outer.Max.Y; y++ {
		for _, cell := range m.current.getRow(y)[outer.Min.X:outer.Max.X] {
			low, high = min(low, cell.luma), max(high, cell.luma)
		}
	}
	hasStrokes := func(colors *grid[color], left, right int) bool {
		return countEdges(colors, image.Rect(left, bounds.Min.Y, right, bounds.Max.Y), int32(high-low)/3) >= 2*height
	}
	if m.isSolidUprightFigure(bounds) && m.hasDistinctColor(bounds) && !hasStrokes(&m.background, bounds.Min.X, bounds.Max.X) {
		return true
	}
	reach := 3 * height / 2
	return !hasStrokes(&m.current, outer.Min.X-reach, outer.Min.X) && !hasStrokes(&m.current, outer.Max.X, outer.Max.X+reach) &&
		!hasStrokes(&m.background, outer.Min.X, outer.Max.X)
}

// isSolidUprightFigure reports whether bounds is upright, wider than the stroke of a character, and has no strokes inside.
func (m *backgroundModel) isSolidUprightFigure(bounds image.Rectangle) bool {
	const minWidth = 4 // cells
	return bounds.Dx() >= minWidth && 2*bounds.Dy() >= 3*bounds.Dx() &&
		countEdges(&m.current, bounds.Inset(1), 2*m.threshold) < bounds.Dy()/2
}

// hasDistinctColor reports whether less than one column of the cells beside bounds has the color of its center. A character has
// the color of the others in its line.
func (m *backgroundModel) hasDistinctColor(bounds image.Rectangle) bool {
	center, reach, matchCount := m.current.cells[m.current.getIndex(bounds.Min.Add(bounds.Max).Div(2))], 3*bounds.Dy(), 0
	for y := bounds.Min.Y; y < bounds.Max.Y; y++ {
		for x := max(bounds.Min.X-reach, 0); x < min(bounds.Max.X+reach, m.current.size.X); x++ {
			if !image.Pt(x, y).In(bounds.Inset(-1)) && m.current.getRow(y)[x].computeDistance(center) <= m.threshold {
				matchCount++
			}
		}
	}
	return matchCount < bounds.Dy()
}

// countEdges counts the cells of area whose luma differs from their left neighbor's by more than threshold.
func countEdges(colors *grid[color], area image.Rectangle, threshold int32) (count int) {
	area = area.Intersect(colors.getBounds())
	for y := area.Min.Y; y < area.Max.Y; y++ {
		row := colors.getRow(y)
		for x := area.Min.X + 1; x < area.Max.X; x++ {
			if getMagnitude(int32(row[x].luma-row[x-1].luma)) > threshold {
				count++
			}
		}
	}
	return count
}
