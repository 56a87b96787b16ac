package motion

import "github.com/faircam/faircam/internal/cluster"

const (
	// A cell has changed when it differs from the background by noiseFactor median residuals, which is four
	// standard deviations, and by an eighth of the scene's mean luma within minContrast..maxContrast levels.
	noiseFactor              = 6
	minContrast, maxContrast = 8, 14
	// The background follows unchanged cells with a time constant of learningPeriod pictures.
	learningPeriod = 16
	// An object that has not moved for maxStillCount pictures becomes background, unless it is in a disarmed zone.
	maxStillCount = 5 * 60 * cluster.MaxSamplingFPS
	// minNeighborCount of 3x3 cells must have changed, which removes noise and lines of one cell.
	minNeighborCount = 4
)

// backgroundModel is one camera's running estimate of the empty scene, and its differences from the
// current picture.
type backgroundModel struct {
	background, current, previous grid[color]
	// stillCounts has, for each changed cell, the number of pictures since it last differed from the previous.
	stillCounts grid[uint16]
	changed     grid[uint8] // 1 for a cell that differs from the background
	foreground  grid[uint8] // changed, without noise
	// covered is 1 inside the objects of the previous picture. Their parts that resemble the background
	// are not learned.
	covered   grid[uint8]
	lighting  lightingTable
	threshold int32
	// hasCurrentCopy is true from ExportBackground until the background is shifted, or loses or gains an object.
	hasCurrentCopy bool
}

// getExpected returns the background's color under the current lighting.
func (m *backgroundModel) getExpected(index int) color {
	return m.lighting.apply(m.background.cells[index])
}

// compareCells sets m.changed, learns from the other cells, and returns the number of changed ones.
func (m *backgroundModel) compareCells() (changedCount int) {
	estimate, noise, meanLuma := estimateLighting(m.background.cells, m.current.cells)
	m.lighting.update(estimate)
	contrast := min(max(meanLuma/8*min(estimate.gain, 1), minContrast), maxContrast)
	m.threshold = int32(levelScale * max(contrast, noiseFactor*noise))
	cells := m.current.cells
	backgrounds, changed, stillCounts := m.background.cells[:len(cells)], m.changed.cells[:len(cells)],
		m.stillCounts.cells[:len(cells)]
	covered := m.covered.cells[:len(cells)]
	for index, current := range cells {
		background := &backgrounds[index]
		target := current
		if expected := m.lighting.apply(*background); current.computeDistance(expected) <= m.threshold ||
			m.isExplainedByNeighbors(index) {
			changed[index], stillCounts[index] = 0, 0
			if covered[index] != 0 {
				target = expected
			}
		} else {
			// A covered cell follows the lighting, so that one mapping still fits every cell.
			changed[index], target = 1, expected
			changedCount++
			m.countStillPicture(index)
		}
		background.luma += (target.luma - background.luma) / learningPeriod
		background.blue += (target.blue - background.blue) / learningPeriod
		background.red += (target.red - background.red) / learningPeriod
	}
	return changedCount
}

// isExplainedByNeighbors reports whether the cell is within the range of the background's 3x3 cells. That
// tolerates what the alignment leaves: fractions of a cell, rotation and parallax.
func (m *backgroundModel) isExplainedByNeighbors(index int) bool {
	center, size := m.background.getPoint(index), m.background.size
	low := m.background.cells[index]
	high := low
	for y := max(center.Y-1, 0); y < min(center.Y+2, size.Y); y++ {
		for _, cell := range m.background.getRow(y)[max(center.X-1, 0):min(center.X+2, size.X)] {
			low = color{min(low.luma, cell.luma), min(low.blue, cell.blue), min(low.red, cell.red)}
			high = color{max(high.luma, cell.luma), max(high.blue, cell.blue), max(high.red, cell.red)}
		}
	}
	litLow, litHigh := m.lighting.apply(low), m.lighting.apply(high)
	// The sensor clips, and a clipped background can be any amount brighter.
	litLow.luma = min(litLow.luma, maxUnclippedLuma*levelScale)
	litHigh.luma = max(litHigh.luma, minUnclippedLuma*levelScale)
	if high.luma > maxUnclippedLuma*levelScale {
		litHigh.luma = max(litHigh.luma, high.luma)
	}
	// No change of lighting is exactly linear, so the range includes a part of the way back to no change.
	// Learning from a shaking camera blurs the background, so the range also grows with its own width.
	lumaError := max(litHigh.luma-high.luma, high.luma-litHigh.luma)/8 +
		(litHigh.luma-litLow.luma)/3
	current := m.current.cells[index]
	nearest := color{
		min(max(current.luma, litLow.luma-lumaError), litHigh.luma+lumaError),
		min(max(current.blue, m.lighting.minChroma(low.blue)), -m.lighting.minChroma(-high.blue)),
		min(max(current.red, m.lighting.minChroma(low.red)), -m.lighting.minChroma(-high.red)),
	}
	return current.computeDistance(nearest) <= m.threshold*3/4
}

func (m *backgroundModel) countStillPicture(index int) {
	switch count := &m.stillCounts.cells[index]; {
	case m.current.cells[index].computeDistance(m.previous.cells[index]) > m.threshold:
		*count = 0
	case *count < maxStillCount:
		*count++
	default:
		m.absorbCell(index)
	}
}

// absorbCell makes the cell's current color its background.
func (m *backgroundModel) absorbCell(index int) {
	m.background.cells[index], m.stillCounts.cells[index] = m.lighting.revert(m.current.cells[index]), 0
}

// removeNoise sets m.foreground from m.changed.
func (m *backgroundModel) removeNoise() {
	size := m.changed.size
	for y := range size.Y {
		upper, middle, lower := m.changed.getRow(max(y-1, 0)), m.changed.getRow(y), m.changed.getRow(min(y+1, size.Y-1))
		output := m.foreground.getRow(y)
		clear(output)
		for x, isChanged := range middle {
			if isChanged == 0 {
				continue
			}
			left, right := max(x-1, 0), min(x+1, size.X-1)
			if upper[left]+upper[x]+upper[right]+middle[left]+1+middle[right]+lower[left]+lower[x]+lower[right] >=
				minNeighborCount {
				output[x] = 1
			}
		}
	}
}

func (m *backgroundModel) markCoveredCells(objects []component) {
	clear(m.covered.cells)
	for _, found := range objects {
		for offset, column := range found.computeSpans() {
			for y := column.top; y < column.bottom; y++ {
				m.covered.getRow(y)[found.bounds.Min.X+offset] = 1
			}
		}
	}
}
