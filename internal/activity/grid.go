package activity

import (
	"encoding/binary"
	"image"
	"math"
	"math/bits"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

const (
	columnCount, rowCount = 32, 18
	// edgeTolerance, in cells, keeps a rounding error from adding the cell beyond a box's edge.
	edgeTolerance = 1e-6
)

// Grid is a set of cells of the camera's picture, whatever its shape. Bit x of element y is the cell in column x and row y.
type Grid [rowCount]uint32

// MakeGrid returns the cells that the boxes touch.
func MakeGrid(boxes ...detector.Box) (grid Grid) {
	findCells := func(start, length float64, count int) (first, last int) {
		first = min(max(int(math.Floor(start*float64(count)+edgeTolerance)), 0), count-1)
		return first, min(max(int(math.Floor((start+length)*float64(count)-edgeTolerance)), first), count-1)
	}
	for _, box := range boxes {
		left, right := findCells(box[0], box[2], columnCount)
		top, bottom := findCells(box[1], box[3], rowCount)
		for y := top; y <= bottom; y++ {
			grid[y] |= uint32(1<<(right+1) - uint64(1)<<left)
		}
	}
	return grid
}

// MakeZoneGrid returns the cells whose center is in a zone. No zones mean the whole picture.
func MakeZoneGrid(zones []cluster.Zone) (grid Grid) {
	for index, isInside := range detector.RasterizeZones(zones, image.Pt(columnCount, rowCount)) {
		if isInside || len(zones) == 0 {
			grid[index/columnCount] |= 1 << (index % columnCount)
		}
	}
	return grid
}

func (g *Grid) addCells(other *Grid) {
	for y := range g {
		g[y] |= other[y]
	}
}

// appendTo writes a u32 with a bit for each row that has a cell, and then those rows.
func (g *Grid) appendTo(data []byte) []byte {
	offset, rows := len(data), uint32(0)
	data = append(data, 0, 0, 0, 0)
	for y, row := range g {
		if row != 0 {
			rows, data = rows|1<<y, binary.BigEndian.AppendUint32(data, row)
		}
	}
	binary.BigEndian.PutUint32(data[offset:], rows)
	return data
}

// encodedGrid is the output of Grid.appendTo, or empty for no cells.
type encodedGrid []byte

// splitGrid returns nil unless data starts with a grid.
func splitGrid(data []byte) (grid encodedGrid, rest []byte) {
	if len(data) < 4 {
		return nil, nil
	}
	rows := binary.BigEndian.Uint32(data)
	if size := 4 + 4*bits.OnesCount32(rows); rows < 1<<rowCount && size <= len(data) {
		return encodedGrid(data[:size]), data[size:]
	}
	return nil, nil
}

// visitRows stops at the first row for which matches is true, and reports whether there is one.
func (e encodedGrid) visitRows(matches func(y int, row uint32) bool) bool {
	if len(e) == 0 {
		return false
	}
	for rows, offset := binary.BigEndian.Uint32(e), 4; rows != 0; rows, offset = rows&(rows-1), offset+4 {
		if matches(bits.TrailingZeros32(rows), binary.BigEndian.Uint32(e[offset:])) {
			return true
		}
	}
	return false
}

func (e encodedGrid) overlaps(region *Grid) bool {
	return e.visitRows(func(y int, row uint32) bool { return row&region[y] != 0 })
}

// subtractFrom returns the cells of region that e lacks.
func (e encodedGrid) subtractFrom(region Grid) Grid {
	e.visitRows(func(y int, row uint32) bool {
		region[y] &^= row
		return false
	})
	return region
}
