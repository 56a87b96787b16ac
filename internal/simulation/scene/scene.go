// Package scene ray-casts the picture that simulated cameras show: an underground station with a
// platform, its yellow line and a track, on which a figure can stand.
//
// Coordinates are in meters. The platform edge is the line x = 0, y = 0; x increases toward the
// track, y upward and z away from the camera.
package scene

import (
	"image"
	"math"
	"slices"
)

// VariantCount is the number of different stations.
const VariantCount = len(stations)

// vector is a position, a direction, or a color with red, green and blue in 0..255.
type vector struct{ x, y, z float64 }

func (v vector) add(other vector) vector     { return vector{v.x + other.x, v.y + other.y, v.z + other.z} }
func (v vector) scale(factor float64) vector { return vector{v.x * factor, v.y * factor, v.z * factor} }
func (v vector) dot(other vector) float64    { return v.x*other.x + v.y*other.y + v.z*other.z }

func (v vector) cross(other vector) vector {
	return vector{v.y*other.z - v.z*other.y, v.z*other.x - v.x*other.z, v.x*other.y - v.y*other.x}
}

func (v vector) normalize() vector { return v.scale(1 / math.Sqrt(v.dot(v))) }

func mixColors(from, to vector, share float64) vector {
	return from.scale(1 - share).add(to.scale(share))
}

// focalLength is in picture heights.
const focalLength = 1.15

// View is one station as seen by its camera.
type View struct {
	station
	width, height      int
	right, up, forward vector
}

// NewView returns the view of the station variant, in 0..VariantCount-1, at the given picture size.
func NewView(variant, width, height int) *View {
	view := &View{station: stations[variant], width: width, height: height}
	view.forward = view.cameraDirection.normalize()
	view.right = vector{0, 1, 0}.cross(view.forward).normalize()
	view.up = view.forward.cross(view.right)
	if view.mirrored {
		view.right = view.right.scale(-1)
	}
	return view
}

// RenderBackground returns the empty station as limited-range BT.709 4:2:0, with its dimensions
// rounded up to multiples of 16.
func (v *View) RenderBackground() *image.YCbCr {
	picture := image.NewYCbCr(image.Rect(0, 0, (v.width+15)&^15, (v.height+15)&^15), image.YCbCrSubsampleRatio420)
	v.renderRegion(picture, picture.Rect, nil)
	return picture
}

// RenderFigure returns a copy of background with figure figureIndex, in 0..FigureCount-1, on the
// track, and the figure's bounding box, outside which no pixel differs.
func (v *View) RenderFigure(background *image.YCbCr, figureIndex int) (*image.YCbCr, image.Rectangle) {
	picture := *background
	picture.Y, picture.Cb, picture.Cr = slices.Clone(picture.Y), slices.Clone(picture.Cb), slices.Clone(picture.Cr)
	region := v.projectBox(figures[figureIndex].getBounds()).Intersect(image.Rect(0, 0, v.width, v.height))
	v.renderRegion(&picture, region, &figures[figureIndex])
	return &picture, region
}

// projectBox returns the pixels, with even bounds, that cover a box in front of the camera.
func (v *View) projectBox(bounds box) (region image.Rectangle) {
	corners := [2]vector{bounds.minimum, bounds.maximum}
	for index := range 8 {
		offset := vector{corners[index&1].x, corners[index>>1&1].y, corners[index>>2].z}.add(v.cameraPosition.scale(-1))
		scale := focalLength * float64(v.height) / offset.dot(v.forward)
		x, y := (v.width/2+int(offset.dot(v.right)*scale))&^1, (v.height/2-int(offset.dot(v.up)*scale))&^1
		region = region.Union(image.Rect(x-2, y-2, x+2, y+2))
	}
	return region
}

// renderRegion renders tile by tile, so that a ray is tested only against the boxes in its tile.
func (v *View) renderRegion(picture *image.YCbCr, region image.Rectangle, person *figure) {
	const tileSize = 16
	boxes := v.listBoxes()
	boxRegions := make([]image.Rectangle, len(boxes))
	for index := range boxes {
		boxRegions[index] = v.projectBox(boxes[index])
	}
	var tileBoxes []box
	for y := region.Min.Y; y < region.Max.Y; y += tileSize {
		for x := region.Min.X; x < region.Max.X; x += tileSize {
			tile := image.Rect(x, y, x+tileSize, y+tileSize).Intersect(region)
			tileBoxes = tileBoxes[:0]
			for index := range boxes {
				if boxRegions[index].Overlaps(tile) {
					tileBoxes = append(tileBoxes, boxes[index])
				}
			}
			v.renderTile(picture, tile, tileBoxes, person)
		}
	}
}

func (v *View) renderTile(picture *image.YCbCr, tile image.Rectangle, boxes []box, person *figure) {
	for y := tile.Min.Y; y < tile.Max.Y; y += 2 {
		for x := tile.Min.X; x < tile.Max.X; x += 2 {
			var mean vector
			for index := range 4 {
				color := v.renderPixel(x+index%2, y+index/2, boxes, person)
				picture.Y[picture.YOffset(x+index%2, y+index/2)] = uint8(16.5 + color.dot(vector{0.1826, 0.6142, 0.0620}))
				mean = mean.add(color.scale(0.25))
			}
			picture.Cb[picture.COffset(x, y)] = uint8(128.5 + mean.dot(vector{-0.1006, -0.3386, 0.4392}))
			picture.Cr[picture.COffset(x, y)] = uint8(128.5 + mean.dot(vector{0.4392, -0.3989, -0.0403}))
		}
	}
}

// renderPixel averages four rays, or two opposite ones if they agree.
func (v *View) renderPixel(x, y int, boxes []box, person *figure) vector {
	origin, right, down := v.cameraPosition, v.right.scale(1/float64(v.height)), v.up.scale(-1/float64(v.height))
	center := v.forward.scale(focalLength).add(right.scale(float64(x-v.width/2) + 0.5)).add(
		down.scale(float64(y-v.height/2) + 0.5))
	traceOffset := func(offsetX, offsetY float64) vector {
		sample := ray{origin, center.add(right.scale(offsetX)).add(down.scale(offsetY))}
		if person != nil {
			return person.drawOver(v.traceRay(sample, boxes), sample)
		}
		return v.traceRay(sample, boxes)
	}
	first, second := traceOffset(-0.375, -0.25), traceOffset(0.375, 0.25)
	color := first.add(second).scale(0.5)
	if difference := first.add(second.scale(-1)); difference.dot(difference) > 4 {
		color = color.scale(0.5).add(traceOffset(0.125, -0.375).add(traceOffset(-0.125, 0.375)).scale(0.25))
	}
	return vector{min(color.x, 255), min(color.y, 255), min(color.z, 255)}
}
