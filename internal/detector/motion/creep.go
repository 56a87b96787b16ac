package motion

import (
	"image"
	"slices"
)

const (
	// A static object creeps by at most 1/creepDivisor of the picture's width.
	creepDivisor = 12
	// More runs of changed columns than maxOccluderCount are a crowd, or the edges of a train that has moved.
	maxOccluderCount = 4
)

// isTrainSized reports whether c is too large and too wide for one person.
func (c *component) isTrainSized(maxPersonCellCount int) bool {
	return len(c.cells) > maxPersonCellCount && c.bounds.Dx() > c.bounds.Dy()
}

// drawAppearance returns a copy of picture in which the object has its stored colors.
func (o *staticObject) drawAppearance(picture *grid[color]) grid[color] {
	drawn := grid[color]{picture.size, slices.Clone(picture.cells)}
	for position, index := range o.indexes {
		drawn.cells[index] = o.colors[position]
	}
	return drawn
}

// shiftedAppearance is the appearance of a static object that has moved along its rows, by offset to offset+1 cells.
type shiftedAppearance struct {
	colors    grid[color]
	offset    int
	threshold int32
}

// matchesCell reports whether current is a mix of the two cells that have moved to cell.
func (s *shiftedAppearance) matchesCell(cell image.Point, current color) bool {
	row := s.colors.getRow(cell.Y)
	left, right := row[min(max(cell.X-s.offset-1, 0), len(row)-1)], row[min(max(cell.X-s.offset, 0), len(row)-1)]
	clampValue := func(value, a, b int16) int16 { return min(max(value, min(a, b)), max(a, b)) }
	return current.computeDistance(color{
		clampValue(current.luma, left.luma, right.luma), clampValue(current.blue, left.blue, right.blue),
		clampValue(current.red, left.red, right.red),
	}) <= s.threshold
}

// matchesComponent reports whether the shift explains nine tenths of the component's cells in picture.
func (s *shiftedAppearance) matchesComponent(found *component, picture *grid[color]) bool {
	unmatchedCount := 0
	for _, cell := range found.cells {
		if !s.matchesCell(cell, picture.getRow(cell.Y)[cell.X]) {
			unmatchedCount++
		}
	}
	return 10*unmatchedCount <= len(found.cells)
}

// estimateCreep returns the shift that leaves the fewest of the object's cells changed. hasCrept is true if it halves their number.
// People in front of a train at rest match no shift.
func (m *backgroundModel) estimateCreep(object *staticObject) (_ shiftedAppearance, hasCrept bool) {
	const sampleStep = 7
	maxOffset := m.current.size.X / creepDivisor
	shifted := shiftedAppearance{colors: object.drawAppearance(&m.background), threshold: m.threshold}
	var samples []image.Point
	changedCount := 0
	for position := 0; position < len(object.indexes); position += sampleStep {
		index := object.indexes[position]
		samples = append(samples, m.current.getPoint(index))
		if m.current.cells[index].computeDistance(object.colors[position]) > m.threshold {
			changedCount++
		}
	}
	best, bestCount := shifted, changedCount
	for shifted.offset = -maxOffset; shifted.offset < maxOffset; shifted.offset++ {
		count := 0
		for _, cell := range samples {
			if count >= bestCount {
				break
			}
			if !shifted.matchesCell(cell, m.current.getRow(cell.Y)[cell.X]) {
				count++
			}
		}
		if count < bestCount {
			best, bestCount = shifted, count
		}
	}
	return best, 2*bestCount < changedCount
}

// removeCreepingEdges drops the components that are the edges of a large static object that has begun to move. Such an object
// stays static, since it would otherwise form one component with whoever is in front of it.
func (a *Analyzer) removeCreepingEdges(components []component, maxPersonCellCount int) (_ []component, edgeBounds []image.Rectangle) {
	m := &a.model
	for _, object := range a.staticObjects {
		isNear := func(found component) bool { return found.bounds.Inset(-joinDistance).Overlaps(object.bounds) }
		if !object.isTrainSized(maxPersonCellCount) || !slices.ContainsFunc(components, isNear) {
			continue
		}
		if _, runCount := m.compareAppearance(&object); runCount <= maxOccluderCount {
			continue
		}
		shifted, hasCrept := m.estimateCreep(&object)
		components = slices.DeleteFunc(components, func(found component) bool {
			isEdge := hasCrept && isNear(found) && shifted.matchesComponent(&found, &m.current)
			if isEdge {
				edgeBounds = append(edgeBounds, found.bounds)
			}
			return isEdge
		})
	}
	return components, edgeBounds
}
