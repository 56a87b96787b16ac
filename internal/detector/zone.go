package detector

import (
	"image"

	"github.com/faircam/faircam/internal/cluster"
)

// ContainsPoint reports whether the point lies inside zone, by the even-odd rule.
func ContainsPoint(zone cluster.Zone, x, y float64) bool {
	inside := false
	for index, from := range zone {
		to := zone[(index+1)%len(zone)]
		if (from[1] > y) != (to[1] > y) && x < from[0]+(y-from[1])*(to[0]-from[0])/(to[1]-from[1]) {
			inside = !inside
		}
	}
	return inside
}

// FindStandingZones returns the indexes of the zones that contain a point within margin of the middle of
// the bottom edge of box, where a person's feet are. Without zones it returns index 0, the whole frame.
func FindStandingZones(zones []cluster.Zone, box Box, margin float64) []int {
	// The bottom edge of the frame is inside a zone that ends there.
	const maxCoordinate = 0.998
	feet := cluster.GetFootPosition(box)
	return FindOverlappingZones(zones, Box{feet[0] - margin, min(feet[1], maxCoordinate) - margin, 2 * margin, 2 * margin})
}

// FindOverlappingZones returns the indexes of the zones that box (x, y, width, height) overlaps.
// Without zones it returns index 0, the whole frame.
func FindOverlappingZones(zones []cluster.Zone, box Box) []int {
	if len(zones) == 0 {
		return []int{0}
	}
	var indexes []int
	for index, zone := range zones {
		if overlapsBox(zone, box) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func overlapsBox(zone cluster.Zone, box Box) bool {
	for index, from := range zone {
		if intersectsBox(from, zone[(index+1)%len(zone)], box) {
			return true
		}
	}
	return ContainsPoint(zone, box[0], box[1])
}

// intersectsBox clips the line segment against both axes of box (Liang-Barsky).
func intersectsBox(from, to [2]float64, box Box) bool {
	enter, exit := 0.0, 1.0
	for axis := range 2 {
		low, high, delta := box[axis]-from[axis], box[axis]+box[axis+2]-from[axis], to[axis]-from[axis]
		if delta == 0 {
			if low > 0 || high < 0 {
				return false
			}
			continue
		}
		enter, exit = max(enter, min(low/delta, high/delta)), min(exit, max(low/delta, high/delta))
	}
	return enter <= exit
}

// RasterizeZones returns whether the center of each cell of a grid is in any of the zones, in row-major order.
func RasterizeZones(zones []cluster.Zone, size image.Point) []bool {
	isInside := make([]bool, size.X*size.Y)
	for _, zone := range zones {
		for index := range isInside {
			isInside[index] = isInside[index] ||
				ContainsPoint(zone, (float64(index%size.X)+0.5)/float64(size.X), (float64(index/size.X)+0.5)/float64(size.Y))
		}
	}
	return isInside
}
