package motion

import (
	"image"
	"math"
	"slices"
)

const (
	// A component below minLargeCellCount has no interior or soft outline to measure. It is lighting only if
	// its outline too has the background's texture, with a correlation above minSmallCorrelation, or adds no edge.
	minLargeCellCount   = 200
	minSmallCorrelation = 0.8
	// Lighting keeps the background's texture with a correlation above minTextureCorrelation, or less than
	// maxNewOutlineShare of its outline is an edge that the background lacks.
	minTextureCorrelation = 0.7
	maxNewOutlineShare    = 0.25
	// Local lighting that is unchanged for lightingStillCount pictures becomes background.
	lightingStillCount = 2
	// edgeRadius is the distance from a new edge within which a cell inside lighting belongs to an object.
	edgeRadius = 2
)

// outline holds mean color differences across a component's outline.
type outline struct {
	current, background float64
	newShare            float64 // of the outline that has more contrast in the picture than in the background
}

// measureOutline compares cells one step inside and two steps outside, because the mask's edge is inexact.
func (m *backgroundModel) measureOutline(found *component) (means outline) {
	bounds, count := m.changed.getBounds(), 1e-9
	for _, cell := range found.cells {
		for _, direction := range [...]image.Point{{-1, 0}, {1, 0}, {0, -1}, {0, 1}} {
			inner, outer := cell.Sub(direction), cell.Add(direction.Mul(2))
			if !inner.In(bounds) || !outer.In(bounds) {
				continue
			}
			inside, outside := m.changed.getIndex(inner), m.changed.getIndex(outer)
			if m.changed.cells[(inside+2*outside)/3]|m.changed.cells[outside] != 0 {
				continue
			}
			current := m.current.cells[inside].computeDistance(m.current.cells[outside])
			background := m.getExpected(inside).computeDistance(m.getExpected(outside))
			means.current, means.background = means.current+float64(current), means.background+float64(background)
			if current > background+m.threshold {
				means.newShare++
			}
			count++
		}
	}
	return outline{means.current / count, means.background / count, means.newShare / count}
}

// isGhost reports whether the component is the area that an object in the background has left. Its outline
// is then in the background and not in the picture.
func (o outline) isGhost() bool { return o.current < o.background/2 }

// isLighting reports whether most of the component is a shadow, a lamp or a beam.
func (m *backgroundModel) isLighting(found *component, edges outline) bool {
	isSmall := len(found.cells) < minLargeCellCount
	var product, currentEnergy, backgroundEnergy float64
	interior, width := m.changed.getBounds().Inset(1), m.changed.size.X
	for _, cell := range found.cells {
		index, changed := m.changed.getIndex(cell), m.changed.cells
		if cell.In(interior) &&
			(isSmall || changed[index-1]&changed[index+1]&changed[index-width]&changed[index+width] != 0) {
			current, background := computeGradient(&m.current, index), computeGradient(&m.background, index)
			product += float64(current.x*background.x + current.y*background.y)
			currentEnergy += float64(current.x*current.x + current.y*current.y)
			backgroundEnergy += float64(background.x*background.x + background.y*background.y)
		}
	}
	if isSmall {
		return product > minSmallCorrelation*math.Sqrt(currentEnergy*backgroundEnergy) ||
			edges.current > 0 && edges.newShare == 0 && edges.current < 1.1*edges.background
	}
	return product > minTextureCorrelation*math.Sqrt(currentEnergy*backgroundEnergy) ||
		edges.current > 0 && edges.newShare < maxNewOutlineShare
}

// markLitObjects sets m.foreground for the objects inside a component of lighting: the cells near an edge
// that the background lacks, unless the component's median gain explains them. It learns still lighting.
func (m *backgroundModel) markLitObjects(found *component) {
	getGain := func(index int) float32 {
		return float32(max(m.current.cells[index].luma-blackLevel, levelScale)) /
			float32(max(m.getExpected(index).luma-blackLevel, levelScale))
	}
	var gains []float32
	for sample := 0; sample < len(found.cells); sample += 7 {
		gains = append(gains, getGain(m.changed.getIndex(found.cells[sample])))
	}
	slices.Sort(gains)
	medianGain := gains[len(gains)/2]
	// Less light means less contrast and less noise.
	threshold := int32(float32(m.threshold) * 3 / 2 * min(max(medianGain, 0.6), 1))
	isUnexplained := func(index int) bool {
		// A cell is anywhere between lit and unlit at the edge of the lighting.
		current, unlit := m.current.cells[index], m.getExpected(index)
		findNearest := func(value, unlit int16, gain float32) int16 {
			lit := int16(min(max(float32(unlit)*gain, -255*levelScale), 255*levelScale))
			return min(max(value, min(lit, unlit)), max(lit, unlit))
		}
		chromaGain := medianGain * m.lighting.gain
		nearest := color{
			findNearest(current.luma-blackLevel, unlit.luma-blackLevel, medianGain) + blackLevel,
			findNearest(current.blue, unlit.blue, chromaGain), findNearest(current.red, unlit.red, chromaGain),
		}
		if medianGain > 1 && current.luma > maxUnclippedLuma*levelScale*9/10 {
			return false // The color of an overexposed cell is unknown.
		}
		return m.changed.cells[index] != 0 && current.computeDistance(nearest) > threshold
	}
	interior := m.changed.getBounds().Inset(edgeRadius)
	for _, cell := range found.cells {
		index := m.changed.getIndex(cell)
		if !cell.In(interior) || !m.hasNewEdge(index, max(getGain(index), 1), 2*threshold/3) || !isUnexplained(index) {
			continue
		}
		for y := -edgeRadius; y <= edgeRadius; y++ {
			for x := -edgeRadius; x <= edgeRadius; x++ {
				if neighbor := index + m.changed.getIndex(image.Pt(x, y)); isUnexplained(neighbor) {
					m.foreground.cells[neighbor] = 1
				}
			}
		}
	}
	for _, cell := range found.cells {
		index := m.changed.getIndex(cell)
		if m.foreground.cells[index] == 0 && m.stillCounts.cells[index] >= lightingStillCount {
			m.absorbCell(index)
		}
	}
}

// hasNewEdge reports whether the picture has more contrast across the cell than gain gives the background.
func (m *backgroundModel) hasNewEdge(index int, gain float32, threshold int32) bool {
	var current, background int32
	for _, step := range [...]int{1, m.changed.size.X} {
		current = max(current, m.current.cells[index-step].computeDistance(m.current.cells[index+step]))
		background = max(background, m.getExpected(index-step).computeDistance(m.getExpected(index+step)))
	}
	return float32(current) > gain*float32(background)+float32(threshold)
}

// findObjects returns the components of m.foreground that are neither ghosts nor lighting.
func (m *backgroundModel) findObjects(minCellCount int) (objects []component) {
	for _, found := range m.extractWithoutRain() {
		switch edges := m.measureOutline(&found); {
		case edges.isGhost() && 2*m.countStillCells(&found, 1) > len(found.cells):
			m.hasCurrentCopy = false
			for _, cell := range found.cells {
				m.absorbCell(m.changed.getIndex(cell))
			}
		case m.isLighting(&found, edges):
			m.markLitObjects(&found)
		default:
			objects = append(objects, found)
		}
	}
	return slices.DeleteFunc(append(objects, extractComponents(&m.foreground)...), func(found component) bool {
		return len(found.cells) < minCellCount || found.isLine()
	})
}
