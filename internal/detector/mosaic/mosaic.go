// Package mosaic lets a model examine only the changed parts of a picture. A Planner chooses crops, and a Mosaic packs them
// into one input and converts the results back. A model's cost is proportional to its input's pixels, and it finds small
// people only if they are not scaled down. Both run on the capture node. journal/model-on-crops.md has the measurements.
package mosaic

import (
	"image"
	"math"
	"slices"

	"github.com/faircam/faircam/internal/detector"
)

const (
	// Detection networks need a width and a height that are multiples of sizeStep. Below minCropLength they lack context.
	sizeStep, minCropLength = 32, 64
	// A crop of up to maxNativeHeight pixels is not scaled. A higher one gets reducedScale, which fits a whole picture to
	// a model of 416 pixels.
	maxNativeHeight = 96
	reducedScale    = 0.65
	// An object has changed if changes cover minChangedShare of its box.
	minChangedShare = 0.3
	// Two boxes show one object if the larger has maxOverlap of its area in common with the other. An earlier box is
	// replaced by one with which it shares minReplacedOverlap.
	maxOverlap, minReplacedOverlap = 0.8, 0.5
)

// crop is a part of a picture and its position in the model's input. All coordinates are even.
type crop struct{ source, destination image.Rectangle }

// Mosaic is the model's input for one picture. It is immutable.
type Mosaic struct {
	crops             []crop
	size, pictureSize image.Point
	coversZones       bool
	changes           []image.Rectangle // that were pending
	background        Background
}

// CountPixels returns the size of the model's input.
func (m *Mosaic) CountPixels() int { return m.size.X * m.size.Y }

func roundUp(length int) int { return (length + sizeStep - 1) / sizeStep * sizeStep }

func chooseScale(bounds image.Rectangle) float64 {
	if bounds.Dy() <= maxNativeHeight {
		return 1
	}
	return reducedScale
}

// makeCrop widens bounds until they fill an input of whole steps, or the picture.
func makeCrop(bounds image.Rectangle, scale float64, pictureSize image.Point) crop {
	fitAxis := func(low, high, limit int) (start, length, scaledLength int) {
		low, high = max(low, 0)&^1, min(high+1, limit)&^1
		scaledLength = max(roundUp(int(math.Ceil(float64(high-low)*scale))), minCropLength)
		if length = int(float64(scaledLength)/scale+1) &^ 1; length > limit {
			length, scaledLength = limit, int(float64(limit)*scale)&^1
		}
		return min(max((low+high-length)/2, 0), limit-length) &^ 1, length, scaledLength
	}
	x, width, scaledWidth := fitAxis(bounds.Min.X, bounds.Max.X, pictureSize.X)
	y, height, scaledHeight := fitAxis(bounds.Min.Y, bounds.Max.Y, pictureSize.Y)
	return crop{image.Rect(x, y, x+width, y+height), image.Rect(0, 0, scaledWidth, scaledHeight)}
}

// packCrops stacks the crops in columns of the highest one's height.
func packCrops(crops []crop, pictureSize image.Point) *Mosaic {
	slices.SortStableFunc(crops, func(a, b crop) int { return b.destination.Dy() - a.destination.Dy() })
	m := &Mosaic{crops: crops, pictureSize: pictureSize, size: image.Pt(0, roundUp(crops[0].destination.Dy()))}
	var free []image.Rectangle // the lower part of each column
	for index := range crops {
		size := crops[index].destination.Size()
		column := slices.IndexFunc(free, func(area image.Rectangle) bool { return area.Dx() >= size.X && area.Dy() >= size.Y })
		if column < 0 {
			column, free = len(free), append(free, image.Rect(m.size.X, 0, m.size.X+roundUp(size.X), m.size.Y))
			m.size.X = free[column].Max.X
		}
		crops[index].destination = crops[index].destination.Add(free[column].Min)
		free[column].Min.Y += size.Y
	}
	return m
}

// locateBox converts a box of the model's input to the picture. isCut means that the box ends at an edge of its crop,
// beyond which the object can continue, so that its feet are unknown.
func (m *Mosaic) locateBox(box detector.Box) (located detector.Box, isCut, found bool) {
	const edgeWidth = 2
	bounds := box.ToPixels(m.size)
	index := slices.IndexFunc(m.crops, func(next crop) bool { return bounds.Min.Add(bounds.Max).Div(2).In(next.destination) })
	if index < 0 {
		return located, false, false
	}
	from, to := m.crops[index].destination, m.crops[index].source
	isCut = bounds.Max.Y >= from.Max.Y-edgeWidth && to.Max.Y < m.pictureSize.Y ||
		bounds.Min.X < from.Min.X+edgeWidth && to.Min.X > 0 || bounds.Max.X >= from.Max.X-edgeWidth && to.Max.X < m.pictureSize.X
	source, destination := detector.MakeBox(to, m.pictureSize), detector.MakeBox(from, m.size)
	for axis := range 2 {
		convert := func(position float64) float64 {
			return source[axis] + source[axis+2]*min(max((position-destination[axis])/destination[axis+2], 0), 1)
		}
		located[axis] = convert(box[axis])
		located[axis+2] = convert(box[axis]+box[axis+2]) - located[axis]
	}
	return located, isCut, true
}

// containsRegion reports whether the model sees the whole region.
func (m *Mosaic) containsRegion(region image.Rectangle) bool {
	return m.coversZones || slices.ContainsFunc(m.crops, func(next crop) bool { return region.In(next.source) })
}

func (m *Mosaic) hasChanged(box detector.Box) bool {
	area := 0.0
	for _, region := range m.changes {
		area += box.ComputeIntersection(detector.MakeBox(region, m.pictureSize))
	}
	return area >= minChangedShare*box.GetArea()
}

// MergeDetections returns the objects of the whole picture: the model's detections in m, and those earlier ones that
// are outside its crops. cutRegions are the objects of which it has seen only a part.
func (m *Mosaic) MergeDetections(detections, earlier []detector.Detection) (merged []detector.Detection,
	cutRegions []image.Rectangle) {
	for _, next := range detections {
		box, isCut, found := m.locateBox(next.Box)
		if found && isCut {
			cutRegions = append(cutRegions, box.ToPixels(m.pictureSize))
		} else if found && !slices.ContainsFunc(merged, func(other detector.Detection) bool {
			intersection := other.Box.ComputeIntersection(box)
			return other.Object == next.Object && intersection > maxOverlap*max(other.Box.GetArea(), box.GetArea())
		}) {
			next.Box, next.HasChanged = box, m.hasChanged(box)
			merged = append(merged, next)
		}
	}
	newCount := len(merged)
	for _, next := range earlier {
		if !m.containsRegion(next.Box.ToPixels(m.pictureSize)) && !slices.ContainsFunc(merged[:newCount], func(other detector.Detection) bool {
			return other.Box.ComputeOverlap(next.Box) > minReplacedOverlap
		}) {
			merged = append(merged, next)
		}
	}
	return merged, cutRegions
}
