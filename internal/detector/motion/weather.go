package motion

import (
	"image"
)

const (
	// It rains or snows if a picture has minStreakCount streaks of minStreakLength cells.
	minStreakCount, minStreakLength = 6, 8
	// A cell is gray up to maxGrayChroma levels, and colored from twice that.
	maxGrayChroma = 2 * levelScale
	// Infrared light leaves minGrayShare of the cells gray. Daylight colors more than a train covers.
	minGrayShare, minColoredShare = 0.98, 0.5
)

// isSolid reports whether cell and its eight neighbors are set.
func isSolid(mask *grid[uint8], cell image.Point) bool {
	if !cell.In(mask.getBounds().Inset(1)) {
		return false
	}
	for y := cell.Y - 1; y <= cell.Y+1; y++ {
		if row := mask.getRow(y); row[cell.X-1]&row[cell.X]&row[cell.X+1] == 0 {
			return false
		}
	}
	return true
}

// isStreak reports whether a component is long, thin, brighter than the background and new in this picture.
func (m *backgroundModel) isStreak(found *component) bool {
	newCount := 0
	for _, cell := range found.cells {
		if isSolid(&m.changed, cell) {
			return false
		}
		index := m.changed.getIndex(cell)
		if m.stillCounts.cells[index] == 0 && m.current.cells[index].luma > m.getExpected(index).luma {
			newCount++
		}
	}
	return max(found.bounds.Dx(), found.bounds.Dy()) >= minStreakLength && 4*newCount > 3*len(found.cells)
}

// extractWithoutRain is extractComponents of m.foreground. In rain it keeps only the cells of solid cores, which is a
// morphological opening, so an object must be 6 pixels wide. Dry pictures keep their thin objects.
func (m *backgroundModel) extractWithoutRain() []component {
	components, streakCount := extractComponents(&m.foreground), 0
	for _, found := range components {
		if m.isStreak(&found) {
			streakCount++
		}
	}
	if streakCount < minStreakCount {
		return components
	}
	for _, found := range components {
		for _, cell := range found.cells {
			if isSolid(&m.changed, cell) {
				for y := cell.Y - 1; y <= cell.Y+1; y++ {
					copy(m.foreground.getRow(y)[cell.X-1:], []uint8{1, 1, 1})
				}
			}
		}
	}
	return extractComponents(&m.foreground)
}

// hasSwitchedInfrared reports whether only one of the background and the picture has colors. Each material reflects
// infrared light differently, so no mapping of the lighting relates the two.
func (m *backgroundModel) hasSwitchedInfrared() bool {
	measureShares := func(cells []color) (gray, colored float64) {
		step := float64(lightingSampleStride) / float64(len(cells))
		for index := 0; index < len(cells); index += lightingSampleStride {
			if chroma := getMagnitude(int32(cells[index].blue)) + getMagnitude(int32(cells[index].red)); chroma <= maxGrayChroma {
				gray += step
			} else if chroma >= 2*maxGrayChroma {
				colored += step
			}
		}
		return gray, colored
	}
	backgroundGray, backgroundColored := measureShares(m.background.cells)
	gray, colored := measureShares(m.current.cells)
	return gray >= minGrayShare && backgroundColored >= minColoredShare || backgroundGray >= minGrayShare && colored >= minColoredShare
}
