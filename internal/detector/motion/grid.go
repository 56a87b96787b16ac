package motion

import (
	"image"

	"github.com/faircam/faircam/internal/detector"
)

// levelScale is the number of color units in one 8-bit level, so that slow learning is not rounded away.
const levelScale = 16

// blackLevel is the luma of no light.
const blackLevel = 16 * levelScale

// color is the mean of a cell of 2x2 pixels, in units of 1/levelScale. Chroma is relative to gray.
type color struct{ luma, blue, red int16 }

func getMagnitude[T int32 | int](value T) T { return max(value, -value) }

// computeDistance returns the larger of the differences in luma and in chroma.
func (c color) computeDistance(other color) int32 {
	return max(getMagnitude(int32(c.luma-other.luma)),
		getMagnitude(int32(c.blue-other.blue))+getMagnitude(int32(c.red-other.red)))
}

// grid is a picture of cells in row-major order.
type grid[T any] struct {
	size  image.Point
	cells []T
}

func newGrid[T any](size image.Point) grid[T] { return grid[T]{size, make([]T, size.X*size.Y)} }

func (g *grid[T]) getBounds() image.Rectangle { return image.Rectangle{Max: g.size} }

func (g *grid[T]) getIndex(point image.Point) int { return point.Y*g.size.X + point.X }

func (g *grid[T]) getPoint(index int) image.Point { return image.Pt(index%g.size.X, index/g.size.X) }

func (g *grid[T]) getRow(y int) []T { return g.cells[y*g.size.X:][:g.size.X] }

// shiftCells moves every cell by offset. The cells that it exposes get the values of fill, or zero.
func (g *grid[T]) shiftCells(offset image.Point, fill *grid[T]) {
	shifted := newGrid[T](g.size)
	if fill != nil {
		copy(shifted.cells, fill.cells)
	}
	kept := g.getBounds().Intersect(g.getBounds().Add(offset))
	for y := kept.Min.Y; y < kept.Max.Y; y++ {
		copy(shifted.getRow(y)[kept.Min.X:kept.Max.X], g.getRow(y - offset.Y)[kept.Min.X-offset.X:])
	}
	*g = shifted
}

func loadColors(picture detector.Picture, colors *grid[color]) {
	planes, width := picture.GetPlanes(), colors.size.X
	for y := range colors.size.Y {
		upper, lower := planes[0].Data[4*y*width:][:2*width], planes[0].Data[(4*y+2)*width:][:2*width]
		blue, red, row := planes[1].Data[y*width:][:width], planes[2].Data[y*width:][:width], colors.getRow(y)
		for x := range row {
			sum := int16(upper[2*x]) + int16(upper[2*x+1]) + int16(lower[2*x]) + int16(lower[2*x+1])
			row[x] = color{sum * (levelScale / 4), (int16(blue[x]) - 128) * levelScale, (int16(red[x]) - 128) * levelScale}
		}
	}
}
