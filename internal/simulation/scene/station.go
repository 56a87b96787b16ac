package scene

import "math"

const (
	platformWallX = -4.6
	trackWallX    = 3.7
	trackBedY     = -1.05
	ceilingY      = 3.9
	endWallZ      = 36.0
	trackCenterX  = 1.75
	columnX       = -2.9
	baySpacing    = 6.0 // columns, lamps and posters repeat at this interval along z
)

// station holds what differs between variants.
type station struct {
	lineColor       vector
	cameraPosition  vector
	cameraDirection vector
	mirrored        bool
}

var stations = [...]station{
	{vector{20, 100, 190}, vector{-0.7, 2.5, 0}, vector{0.05, -0.2, 1}, false},
	{vector{0, 140, 110}, vector{-0.9, 2.6, 1.2}, vector{0.12, -0.22, 1}, true},
	{vector{125, 70, 165}, vector{-0.3, 2.4, 0.8}, vector{-0.04, -0.19, 1}, false},
	{vector{200, 60, 55}, vector{-0.5, 2.5, -0.4}, vector{0.02, -0.18, 1}, true},
}

type ray struct{ origin, direction vector }

func (r ray) getPoint(distance float64) vector { return r.origin.add(r.direction.scale(distance)) }

// box is an axis-aligned solid. Its text, if any, is on the face toward the camera.
type box struct {
	minimum, maximum vector
	color            vector
	text             string
}

// listBoxes returns the rails, columns, benches and the sign.
func (s *station) listBoxes() []box {
	steel, darkSteel, wood := vector{196, 200, 206}, vector{58, 62, 70}, vector{178, 124, 72}
	boxes := []box{
		{minimum: vector{-2.5, 2.75, 8}, maximum: vector{-0.4, 3.17, 8.1}, color: vector{22, 30, 48}, text: "PLATFORM"},
	}
	addBox := func(minimum, size, color vector) {
		boxes = append(boxes, box{minimum: minimum, maximum: minimum.add(size), color: color})
	}
	for _, side := range []float64{-1, 1} {
		addBox(vector{-1.46 + 0.8*side, 3.17, 8.03}, vector{0.03, 0.73, 0.03}, darkSteel)
		addBox(vector{trackCenterX + 0.72*side - 0.04, trackBedY, 3}, vector{0.08, 0.11, endWallZ - 3}, vector{84, 62, 50})
		addBox(vector{trackCenterX + 0.72*side - 0.04, trackBedY + 0.11, 3}, vector{0.08, 0.03, endWallZ - 3}, steel)
	}
	for z := baySpacing; z < endWallZ; z += baySpacing {
		addBox(vector{columnX - 0.22, 0, z - 0.22}, vector{0.44, ceilingY, 0.44}, vector{244, 244, 240})
		addBox(vector{columnX - 0.23, 1.5, z - 0.23}, vector{0.46, 0.35, 0.46}, s.lineColor)
		addBox(vector{columnX - 0.24, 0, z - 0.24}, vector{0.48, 0.18, 0.48}, darkSteel)
		addBox(vector{columnX - 0.2, 0.42, z + 2}, vector{0.5, 0.06, 2}, wood)
		addBox(vector{columnX - 0.24, 0.56, z + 2}, vector{0.05, 0.34, 2}, wood)
		for _, legZ := range []float64{z + 2.15, z + 3.8} {
			addBox(vector{columnX - 0.24, 0, legZ}, vector{0.48, 0.42, 0.05}, darkSteel)
			addBox(vector{columnX - 0.28, 0, legZ}, vector{0.04, 0.85, 0.05}, darkSteel)
		}
	}
	return boxes
}

// intersectRay returns the distance at which sample enters the box, or +Inf, and the brightness of
// the face there.
func (b *box) intersectRay(sample ray) (distance, brightness float64) {
	nearX, farX := intersectSlab(b.minimum.x, b.maximum.x, sample.origin.x, sample.direction.x)
	nearY, farY := intersectSlab(b.minimum.y, b.maximum.y, sample.origin.y, sample.direction.y)
	nearZ, farZ := intersectSlab(b.minimum.z, b.maximum.z, sample.origin.z, sample.direction.z)
	switch distance = max(nearX, nearY, nearZ); {
	case distance > min(farX, farY, farZ):
		return math.Inf(1), 0
	case distance == nearY:
		return distance, 1
	case distance == nearX:
		return distance, 0.9
	}
	return distance, 0.74
}

func intersectSlab(minimum, maximum, origin, direction float64) (near, far float64) {
	if direction < 0 {
		minimum, maximum = maximum, minimum
	}
	return (minimum - origin) / direction, (maximum - origin) / direction
}

func (s *station) traceRay(sample ray, boxes []box) vector {
	distance, color := s.traceRoom(sample)
	for index := range boxes {
		solid := &boxes[index]
		if boxDistance, brightness := solid.intersectRay(sample); boxDistance < distance {
			distance, color = boxDistance, solid.color.scale(brightness)
			if solid.text != "" && s.isOnSignText(solid, sample.getPoint(distance)) {
				color = vector{255, 255, 255}
			}
		}
	}
	return mixColors(color, vector{30, 36, 46}, min(max(sample.getPoint(distance).z-6, 0)/70, 1))
}

func (s *station) isOnSignText(sign *box, point vector) bool {
	const dotSize = 0.031
	offset := point.add(sign.minimum.add(sign.maximum).scale(-0.5)).scale(1 / dotSize)
	if s.mirrored {
		offset.x = -offset.x
	}
	column, row := int(math.Floor(offset.x+float64(len(sign.text)*glyphPitch-1)/2)), int(math.Floor(3.5-offset.y))
	return column >= 0 && column < len(sign.text)*glyphPitch && IsGlyphDotSet(sign.text[column/glyphPitch],
		column%glyphPitch, row)
}

// traceRoom returns the distance and color of the floor, wall or ceiling that sample hits.
func (s *station) traceRoom(sample ray) (float64, vector) {
	_, sideDistance := intersectSlab(platformWallX, trackWallX, sample.origin.x, sample.direction.x)
	_, levelDistance := intersectSlab(0, ceilingY, sample.origin.y, sample.direction.y)
	if sample.getPoint(levelDistance).x > 0 {
		_, levelDistance = intersectSlab(trackBedY, ceilingY, sample.origin.y, sample.direction.y)
	}
	distance := min(sideDistance, levelDistance, (endWallZ-sample.origin.z)/sample.direction.z)
	switch point := sample.getPoint(distance); {
	case distance == sideDistance:
		return distance, s.shadeSideWall(point).scale(getLighting(point))
	case distance != levelDistance:
		return distance, shadeEndWall(point)
	case sample.direction.y > 0:
		return distance, shadeCeiling(point)
	case point.x <= 0:
		return distance, shadePlatform(point).scale(getLighting(point))
	default:
		return distance, shadeTrackBed(point).scale(getLighting(point))
	}
}

// getGridDistance returns the distance from position to the nearest multiple of spacing.
func getGridDistance(position, spacing float64) float64 {
	return math.Abs(position - math.Floor(position/spacing+0.5)*spacing)
}

// getShadow rises smoothly from 1-depth at distance 0 to 1 at distance radius.
func getShadow(distance, radius, depth float64) float64 {
	if distance >= radius {
		return 1
	}
	remainder := 1 - max(distance, 0)/radius
	return 1 - depth*remainder*remainder
}

func getLighting(point vector) float64 {
	phase := getGridDistance(point.z, baySpacing) / (baySpacing / 2)
	return 0.93 + 0.09*phase*phase*(3-2*phase)
}

func shadePlatform(point vector) vector {
	switch {
	case point.x > -0.1:
		return vector{240, 240, 236}
	case point.x > -0.5:
		return vector{128, 131, 136}.scale(getShadow(getGridDistance(point.z, 1.2), 0.03, 0.4))
	case point.x > -0.85:
		return vector{250, 202, 24}
	}
	jointDistance := min(getGridDistance(point.x+0.85, 0.75), getGridDistance(point.z, 0.75))
	offsetX := math.Abs(point.x - columnX)
	columnDistance := max(offsetX, getGridDistance(point.z, baySpacing)) - 0.24
	benchDistance := max(offsetX-0.2, getGridDistance(point.z-3, baySpacing)-0.9, baySpacing-point.z)
	return vector{192, 190, 184}.scale(getShadow(jointDistance, 0.025, 0.25) * getShadow(point.x-platformWallX, 1.5, 0.3) *
		getShadow(min(columnDistance, benchDistance), 0.5, 0.4))
}

func shadeTrackBed(point vector) vector {
	color, offsetX := vector{72, 70, 70}, math.Abs(point.x-trackCenterX)
	if offsetX < 1.15 && getGridDistance(point.z, 0.75) < 0.13 {
		color = vector{142, 136, 126}
	} else if offsetX < 1.15 && getGridDistance(point.z+0.16, 0.75) < 0.05 {
		color = vector{44, 43, 44}
	}
	return color.scale(getShadow(min(point.x, trackWallX-point.x), 1, 0.65) * getShadow(math.Abs(offsetX-0.72), 0.2, 0.5))
}

func (s *station) shadeSideWall(point vector) vector {
	posterOffset := getGridDistance(point.z-3, baySpacing)
	posterDistance := max(posterOffset-1.3, math.Abs(point.y-1.35)-0.7)
	switch {
	case point.y < 0.2:
		return vector{84, 87, 94}.scale(getShadow(point.y-trackBedY, 1.2, 0.55))
	case point.y > 2.35 && point.y < 2.75:
		return s.lineColor
	case posterDistance < 0:
		return shadePoster(point, posterOffset)
	case posterDistance < 0.05:
		return vector{48, 52, 60}
	}
	jointDistance := min(getGridDistance(point.y-0.2, 0.43), getGridDistance(point.z, 1)/2)
	return vector{222, 224, 222}.scale(getShadow(jointDistance, 0.016, 0.18) * getShadow(ceilingY-point.y, 1.3, 0.45))
}

// shadePoster draws hills under a sun, in colors that alternate between bays.
func shadePoster(point vector, centerOffset float64) vector {
	sky, hills := vector{240, 140, 90}, vector{90, 64, 120}
	if int(point.z/baySpacing)%2 == 1 {
		sky, hills = vector{84, 170, 226}, vector{44, 120, 104}
	}
	switch {
	case point.y < 0.85+0.3*getGridDistance(point.z, 1.7):
		return hills.scale(0.7)
	case point.y < 1.05+0.6*getGridDistance(point.z, 1.3):
		return hills
	case centerOffset*centerOffset+(point.y-1.65)*(point.y-1.65) < 0.06:
		return vector{255, 244, 200}
	}
	return mixColors(sky, vector{255, 240, 220}, (2.05-point.y)*0.6)
}

func shadeCeiling(point vector) vector {
	lampDistance := max(getGridDistance(point.x+1.4, 3.6)-0.1, getGridDistance(point.z, baySpacing/2)-1.1)
	if lampDistance < 0 {
		return vector{320, 318, 305} // above white, so that distant lamps stay bright
	}
	return vector{70, 75, 86}.scale(getShadow(lampDistance, 1, -0.7))
}

// shadeEndWall draws the tunnel portal with its signal, and the exit.
func shadeEndWall(point vector) vector {
	offsetX, archY := point.x-trackCenterX, max(point.y-1.5, 0)
	switch exitOffset := math.Abs(point.x + 1.6); {
	case math.Abs(offsetX-1.1) < 0.1 && math.Abs(point.y-1.3) < 0.1:
		return vector{60, 400, 160}
	case offsetX*offsetX+archY*archY < 2.9:
		return vector{}
	case exitOffset < 0.4 && math.Abs(point.y-2.5) < 0.15:
		return vector{40, 290, 130}
	case exitOffset < 0.7 && point.y < 2.2:
		return vector{70, 78, 92}
	}
	return vector{190, 192, 192}
}
