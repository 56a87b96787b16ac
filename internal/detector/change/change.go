// Package change finds the parts of a camera's picture that have changed. It says that pixels changed, never what
// changed them. Its regions decide which frames are decoded for any detector, and which crops a model examines.
package change

import (
	"image"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

const (
	// A cell has changed if it differs by noiseFactor median differences, within minThreshold..maxThreshold luma levels.
	// The upper limit keeps a change of the whole picture from counting as noise.
	noiseFactor                = 6
	minThreshold, maxThreshold = 6, 16
	// minCellCount changed cells make a region.
	minCellCount = 2
	// joinDistance is the largest distance in cells between two neighbors in a region.
	joinDistance = 2
	// noiseSampleStride is a prime that divides no common width, so the samples cover every column.
	noiseSampleStride = 59
)

// Detector compares pictures with a reference. The reference follows only the regions that it reports, so a slow change
// accumulates until it is reported too, at any frame rate.
type Detector struct {
	ignoredRegions     []cluster.Zone
	isIgnored          []bool // by cell
	current, reference detector.Cells
	isChanged          []bool // all false between calls
	changedIndexes     []int
}

// NewDetector returns a detector for which the cells in ignoredRegions never change.
func NewDetector(ignoredRegions []cluster.Zone) *Detector {
	return &Detector{ignoredRegions: ignoredRegions}
}

// HasReference reports whether a picture of that size has an earlier one to be compared with.
func (d *Detector) HasReference(size image.Point) bool {
	return d.reference.Size == size.Div(detector.CellSize)
}

// ComparePicture returns the bounds of each group of changed cells, in pixels, and keeps the reference. The first picture
// of a size has changed everywhere.
func (d *Detector) ComparePicture(picture detector.Picture) (regions []image.Rectangle) {
	d.current.Update(picture)
	if d.current.Size != d.reference.Size {
		return []image.Rectangle{{Max: picture.Size}}
	}
	threshold := d.computeThreshold()
	d.changedIndexes = d.changedIndexes[:0]
	for index, mean := range d.current.Means {
		if difference := mean - d.reference.Means[index]; difference*difference > threshold*threshold && !d.isIgnored[index] {
			d.isChanged[index], d.changedIndexes = true, append(d.changedIndexes, index)
		}
	}
	for _, index := range d.changedIndexes {
		if !d.isChanged[index] {
			continue
		}
		if bounds, cellCount := d.extractGroup(index); cellCount >= minCellCount {
			regions = append(regions, image.Rectangle{bounds.Min.Mul(detector.CellSize), bounds.Max.Mul(detector.CellSize)})
		}
	}
	return regions
}

// ObservePicture is ComparePicture, after which the picture is the reference in the returned regions.
func (d *Detector) ObservePicture(picture detector.Picture) []image.Rectangle {
	regions := d.ComparePicture(picture)
	if size := d.current.Size; size != d.reference.Size {
		d.reference = detector.Cells{Size: size, Means: slices.Clone(d.current.Means)}
		d.isChanged, d.isIgnored = make([]bool, size.X*size.Y), detector.RasterizeZones(d.ignoredRegions, size)
	}
	for _, region := range regions {
		cells := image.Rectangle{region.Min.Div(detector.CellSize), region.Max.Div(detector.CellSize)}
		for y := cells.Min.Y; y < cells.Max.Y; y++ {
			offset := y*d.current.Size.X + cells.Min.X
			copy(d.reference.Means[offset:], d.current.Means[offset:][:cells.Dx()])
		}
	}
	return regions
}

func (d *Detector) computeThreshold() float32 {
	const binsPerLevel = 8
	var counts [4 * binsPerLevel]int
	sampleCount := 0
	for index := 0; index < len(d.current.Means); index += noiseSampleStride {
		difference := d.current.Means[index] - d.reference.Means[index]
		counts[min(int(binsPerLevel*max(difference, -difference)), len(counts)-1)]++
		sampleCount++
	}
	bin := 0
	for count := counts[0]; 2*count < sampleCount; count += counts[bin] {
		bin++
	}
	return min(max(noiseFactor*(float32(bin)+0.5)/binsPerLevel, minThreshold), maxThreshold)
}

// extractGroup clears the changed cells that are connected to the first one, and returns their bounds in cells.
func (d *Detector) extractGroup(firstIndex int) (bounds image.Rectangle, cellCount int) {
	size := d.current.Size
	d.isChanged[firstIndex] = false
	for stack := []image.Point{{firstIndex % size.X, firstIndex / size.X}}; len(stack) > 0; cellCount++ {
		cell := stack[len(stack)-1]
		stack, bounds = stack[:len(stack)-1], bounds.Union(image.Rect(cell.X, cell.Y, cell.X+1, cell.Y+1))
		left, right := max(cell.X-joinDistance, 0), min(cell.X+joinDistance+1, size.X)
		for y := max(cell.Y-joinDistance, 0); y < min(cell.Y+joinDistance+1, size.Y); y++ {
			row := d.isChanged[y*size.X+left : y*size.X+right]
			for offset, isChanged := range row {
				if isChanged {
					row[offset], stack = false, append(stack, image.Pt(left+offset, y))
				}
			}
		}
	}
	return bounds, cellCount
}

// IsNearZones reports whether a region of a picture of the given size is within margin pixels of a zone.
func IsNearZones(region image.Rectangle, margin int, zones []cluster.Zone, size image.Point) bool {
	return len(detector.FindOverlappingZones(zones, detector.MakeBox(region.Inset(-margin), size))) > 0
}
