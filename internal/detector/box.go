package detector

import (
	"image"
	"math"
)

// Box is x, y, width and height in 0..1.
type Box [4]float64

// GetArea returns the box's share of the frame.
func (b Box) GetArea() float64 { return b[2] * b[3] }

// ComputeIntersection returns the area that both boxes cover.
func (b Box) ComputeIntersection(other Box) float64 {
	return max(min(b[0]+b[2], other[0]+other[2])-max(b[0], other[0]), 0) *
		max(min(b[1]+b[3], other[1]+other[3])-max(b[1], other[1]), 0)
}

// ComputeOverlap returns the share of the smaller box that the other covers.
func (b Box) ComputeOverlap(other Box) float64 {
	return b.ComputeIntersection(other) / max(min(b.GetArea(), other.GetArea()), math.SmallestNonzeroFloat64)
}

// TouchesFrameEdge reports whether part of the object may be outside the frame.
func (b Box) TouchesFrameEdge() bool {
	const margin = 0.02
	return min(b[0], b[1]) < margin || max(b[0]+b[2], b[1]+b[3]) > 1-margin
}

// ToPixels returns the box in a picture of the given size.
func (b Box) ToPixels(size image.Point) image.Rectangle {
	scale := func(value float64, length int) int { return int(math.Round(value * float64(length))) }
	return image.Rect(scale(b[0], size.X), scale(b[1], size.Y), scale(b[0]+b[2], size.X), scale(b[1]+b[3], size.Y))
}

// MakeBox is the inverse of Box.ToPixels.
func MakeBox(bounds image.Rectangle, size image.Point) Box {
	width, height := float64(size.X), float64(size.Y)
	return Box{float64(bounds.Min.X) / width, float64(bounds.Min.Y) / height, float64(bounds.Dx()) / width, float64(bounds.Dy()) / height}
}
