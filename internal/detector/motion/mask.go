// Package motion detects foreground objects by background subtraction. The capture node keeps each
// camera's background model and sends a foreground mask of 1.8 kB; the detect node finds the objects in
// the mask and matches them with the zones.
package motion

import (
	"fmt"
	"image"
	"iter"

	"github.com/faircam/faircam/internal/detector/ffmpeg"
)

const (
	// A cell is the mean of cellSize by cellSize pixels, which divides sensor noise by cellSize.
	cellSize    = 4
	gridWidth   = ffmpeg.Width / cellSize
	gridHeight  = ffmpeg.Height / cellSize
	cellCount   = gridWidth * gridHeight
	maskVersion = 1
	// Cells at most this far apart belong to one object, since parts of it can match the background.
	joinDistance = 2
)

var gridBounds = image.Rect(0, 0, gridWidth, gridHeight)

// mask has one bit per cell in row-major order, set for foreground.
type mask [cellCount / 8]byte

func getCellIndex(cell image.Point) int { return cell.Y*gridWidth + cell.X }

func (m *mask) isSet(index int) bool { return m[index/8]>>(index%8)&1 != 0 }
func (m *mask) setBit(index int)     { m[index/8] |= 1 << (index % 8) }
func (m *mask) clearBit(index int)   { m[index/8] &^= 1 << (index % 8) }

func (m *mask) encode() []byte { return append([]byte{maskVersion}, m[:]...) }

func decodeMask(data []byte) (mask, error) {
	if len(data) != 1+len(mask{}) || data[0] != maskVersion {
		return mask{},
			fmt.Errorf("analysis frame of %d bytes is not a version %d motion mask: run one faircam version on all nodes",
				len(data), maskVersion)
	}
	return mask(data[1:]), nil
}

// findObjects iterates over the connected components. Each slice is valid until the next.
func findObjects(foreground mask) iter.Seq[[]image.Point] {
	return func(yield func([]image.Point) bool) {
		var cells []image.Point
		for index := range cellCount {
			if foreground.isSet(index) {
				cells = foreground.extractObject(image.Pt(index%gridWidth, index/gridWidth), cells[:0])
				if !yield(cells) {
					return
				}
			}
		}
	}
}

// extractObject clears the component that contains start, and appends its cells to the empty slice cells.
func (m *mask) extractObject(start image.Point, cells []image.Point) []image.Point {
	m.clearBit(getCellIndex(start))
	cells = append(cells, start)
	for next := 0; next < len(cells); next++ {
		neighborhood := getCellBounds(cells[next]).Inset(-joinDistance).Intersect(gridBounds)
		for y := neighborhood.Min.Y; y < neighborhood.Max.Y; y++ {
			for x := neighborhood.Min.X; x < neighborhood.Max.X; x++ {
				if index := getCellIndex(image.Pt(x, y)); m.isSet(index) {
					m.clearBit(index)
					cells = append(cells, image.Pt(x, y))
				}
			}
		}
	}
	return cells
}

func getCellBounds(cell image.Point) image.Rectangle {
	return image.Rectangle{Min: cell, Max: cell.Add(image.Pt(1, 1))}
}
