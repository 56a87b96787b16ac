package detector

import (
	"image"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// RotateInto returns p turned clockwise. The result is p for no rotation, and is otherwise stored in *buffer.
func (p Picture) RotateInto(buffer *[]byte, rotation cluster.Rotation) Picture {
	if rotation == 0 {
		return p
	}
	*buffer = slices.Grow((*buffer)[:0], len(p.Data))[:len(p.Data)]
	rotated := Picture{p.Size, *buffer}
	if rotation != 180 {
		rotated.Size = image.Pt(p.Size.Y, p.Size.X)
	}
	sources := p.GetPlanes()
	for planeIndex, plane := range rotated.GetPlanes() {
		source := sources[planeIndex]
		// The source's index of the first sample, and its steps for each column and row.
		first, columnStep, rowStep := len(source.Data)-1, -1, -source.Size.X
		switch rotation {
		case 90:
			first, columnStep, rowStep = len(source.Data)-source.Size.X, -source.Size.X, 1
		case 270:
			first, columnStep, rowStep = source.Size.X-1, source.Size.X, -1
		}
		for y := range plane.Size.Y {
			row := plane.getRow(y)
			for x := range row {
				row[x] = source.Data[first+y*rowStep+x*columnStep]
			}
		}
	}
	return rotated
}
