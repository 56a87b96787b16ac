package motion

import (
	"encoding/binary"
	"image"
	"slices"

	"github.com/faircam/faircam/internal/detector/ffmpeg"
)

const (
	// A cell is foreground when it differs from the background by more than minContrast luma levels and
	// noiseFactor median residuals, which is 4 standard deviations.
	minContrast  = 12
	noiseFactor  = 6
	learningRate = 0.02
	// An object that has not moved for a minute becomes background.
	maxForegroundAge = 60 * ffmpeg.PicturesPerSecond
	// More foreground than this is a new scene: the camera moved or switched to infrared.
	maxForegroundCount = cellCount * 6 / 10
	// Luma outside these limits may be clipped, so its response to a change of lighting is unknown.
	minUnclippedLuma, maxUnclippedLuma = 18, 233
)

// backgroundModel is one camera's running estimate of the empty scene.
type backgroundModel struct {
	initialized         bool
	background, current grid
	foregroundAge       [cellCount]uint16
}

// findForeground compares a luma plane with the background, and learns from it.
func (m *backgroundModel) findForeground(luma []byte) mask {
	computeCellMeans(luma, &m.current)
	if m.initialized {
		estimate, noise := estimateLighting(&m.background, &m.current)
		if foreground, count := m.classifyCells(estimate, max(minContrast, noiseFactor*noise)); count <= maxForegroundCount {
			m.removeGhosts(&foreground, estimate)
			return foreground
		}
	}
	m.initialized, m.background, m.foregroundAge = true, m.current, [cellCount]uint16{}
	return mask{}
}

func computeCellMeans(luma []byte, means *grid) {
	const alternateBytes = 0x00ff00ff
	for index := range means {
		offset := (index/gridWidth*ffmpeg.Width + index%gridWidth) * cellSize
		var sums uint32 // two 16-bit lanes
		for row := range cellSize {
			pixels := binary.LittleEndian.Uint32(luma[offset+row*ffmpeg.Width:])
			sums += pixels&alternateBytes + pixels>>8&alternateBytes
		}
		means[index] = float32(sums&0xffff+sums>>16) / (cellSize * cellSize)
	}
}

func (m *backgroundModel) classifyCells(estimate lighting, baseThreshold float32) (foreground mask, count int) {
	darkest, brightest := min(slices.Min(m.current[:]), minUnclippedLuma), max(slices.Max(m.current[:]), maxUnclippedLuma)
	for index, current := range &m.current {
		background := m.background[index]
		expected := estimate.predictLuma(background)
		// No change of lighting is exactly linear, so a larger one is allowed a larger error.
		threshold := baseThreshold + getMagnitude(expected-background)/4
		switch {
		case getMagnitude(current-expected) <= threshold:
			m.foregroundAge[index], expected = 0, current
		case getMagnitude(current-min(max(expected, darkest), brightest)) <= threshold:
			m.foregroundAge[index] = 0
		case isClipped(background) && getMagnitude(expected-background) > threshold:
			m.absorbCell(index, estimate)
			continue
		case m.foregroundAge[index] >= maxForegroundAge:

			m.absorbCell(index, estimate)
			continue
		default:
			m.foregroundAge[index]++
			foreground.setBit(index)
			count++
		}
		// A covered cell follows the lighting, so that one mapping still fits every cell.
		m.background[index] = min(max(background+learningRate*(expected-background), 0), 255)
	}
	return foreground, count
}

func (m *backgroundModel) absorbCell(index int, estimate lighting) {
	m.background[index] = min(max((m.current[index]-estimate.offset)/max(estimate.gain, 0.1), 0), 255)
	m.foregroundAge[index] = 0
}

// removeGhosts absorbs the areas that an object in the background has left. Such an area has its outline
// in the background and none in the current picture. It would otherwise hide new intrusions for a minute.
func (m *backgroundModel) removeGhosts(foreground *mask, estimate lighting) {
	for cells := range findObjects(*foreground) {
		var currentOutline, backgroundOutline float32
		for _, cell := range cells {
			for _, direction := range [...]image.Point{{-1, 0}, {1, 0}, {0, -1}, {0, 1}} {
				if neighbor := cell.Add(direction); neighbor.In(gridBounds) && !foreground.isSet(getCellIndex(neighbor)) {
					inside, outside := getCellIndex(cell), getCellIndex(neighbor)
					currentOutline += getMagnitude(m.current[inside] - m.current[outside])
					backgroundOutline += estimate.gain * getMagnitude(m.background[inside]-m.background[outside])
				}
			}
		}
		if currentOutline < backgroundOutline/3 {
			for _, cell := range cells {
				foreground.clearBit(getCellIndex(cell))
				m.absorbCell(getCellIndex(cell), estimate)
			}
		}
	}
}
