package detector

import (
	"encoding/binary"
	"image"
	"slices"
)

// ScaleInto resamples p bilinearly, as the training pipelines of detection models do.
func (p Picture) ScaleInto(destination Picture) {
	if p.Size == destination.Size {
		copy(destination.Data, p.Data)
		return
	}
	destinations := destination.GetPlanes()
	for index, plane := range p.GetPlanes() {
		plane.scaleInto(destinations[index])
	}
}

// tap is the pair of source indexes of one destination index. weight is the second one's, in 1/256.
type tap struct{ first, second, weight uint32 }

func computeTaps(sourceLength, destinationLength int) []tap {
	taps := make([]tap, destinationLength)
	for index := range taps {
		position := max((2*index+1)*sourceLength*128/destinationLength-128, 0)
		taps[index] = tap{uint32(position >> 8), uint32(min(position>>8+1, sourceLength-1)), uint32(position & 255)}
	}
	return taps
}

func (p Plane) getRow(y int) []byte { return p.Data[y*p.Size.X:][:p.Size.X] }

func (p Plane) scaleInto(destination Plane) {
	columns := computeTaps(p.Size.X, destination.Size.X)
	for y, row := range computeTaps(p.Size.Y, destination.Size.Y) {
		upper, lower, output := p.getRow(int(row.first)), p.getRow(int(row.second)), destination.getRow(y)
		for x, column := range columns {
			left := uint32(upper[column.first])*(256-row.weight) + uint32(lower[column.first])*row.weight
			right := uint32(upper[column.second])*(256-row.weight) + uint32(lower[column.second])*row.weight
			output[x] = byte((left*(256-column.weight) + right*column.weight + 1<<15) >> 16)
		}
	}
}

// CellSize is the side of a Cells cell, in pixels. The mean of a cell has a quarter of the pixels' noise.
const CellSize = 4

// Cells holds the mean luma of each cell of a picture, in row-major order.
type Cells struct {
	Size  image.Point
	Means []float32
}

// Update computes the cells of picture, in c's memory if it suffices.
func (c *Cells) Update(picture Picture) {
	const alternateBytes, cellShare = 0x00ff00ff00ff00ff, 1.0 / (CellSize * CellSize)
	c.Size = picture.Size.Div(CellSize)
	c.Means = slices.Grow(c.Means[:0], c.Size.X*c.Size.Y)[:c.Size.X*c.Size.Y]
	stride := picture.Size.X
	sumPairs := func(row []byte) uint64 { // into four 16-bit lanes
		pixels := binary.LittleEndian.Uint64(row)
		return pixels&alternateBytes + pixels>>8&alternateBytes
	}
	for y := range c.Size.Y {
		// The chroma planes follow the last row, so a last odd cell can read beyond it.
		rows, means := picture.Data[y*CellSize*stride:], c.Means[y*c.Size.X:][:c.Size.X]
		for x := 0; x < len(means); x += 2 {
			offset := x * CellSize
			sums := sumPairs(rows[offset:offset+8]) + sumPairs(rows[offset+stride:offset+stride+8]) +
				sumPairs(rows[offset+2*stride:offset+2*stride+8]) + sumPairs(rows[offset+3*stride:offset+3*stride+8])
			sums += sums >> 16
			if means[x] = float32(int32(uint16(sums))) * cellShare; x+1 < len(means) {
				means[x+1] = float32(int32(uint16(sums>>32))) * cellShare
			}
		}
	}
}
