package scene

// FigureCount is the number of different figures.
const FigureCount = len(figures)

// figure is a flat drawing of a walking person, perpendicular to the track.
type figure struct {
	position    vector  // between the feet
	facing      float64 // 1 toward the track wall, -1 toward the platform
	jacketColor vector
}

var figures = [...]figure{
	{vector{1.55, trackBedY, 7.6}, 1, vector{232, 62, 44}},
	{vector{1.9, trackBedY, 8.8}, -1, vector{255, 138, 30}},
}

const figureScale = 1.08

// capsule is the set of points within radius of a line segment.
type capsule struct {
	startX, startY, endX, endY, radius float64
	color                              vector
}

func (f *figure) getBounds() box {
	return box{minimum: f.position.add(vector{-0.5, -0.1, 0}), maximum: f.position.add(vector{0.5, 1.84 * figureScale, 0})}
}

// listParts returns the body parts from back to front.
func (f *figure) listParts() [17]capsule {
	skin, hair, trousers, shoes := vector{236, 188, 152}, vector{44, 32, 28}, vector{62, 104, 170}, vector{240, 240, 240}
	jacket := f.jacketColor
	return [...]capsule{
		{0.13, 1.39, 0.24, 1.16, 0.055, jacket.scale(0.8)},
		{0.24, 1.16, 0.39, 1.06, 0.042, skin},
		{0.24, 1.16, 0.33, 1.1, 0.05, jacket.scale(0.8)},
		{-0.28, 0.12, -0.19, 0.04, 0.045, shoes.scale(0.85)},
		{-0.06, 0.9, -0.11, 0.52, 0.082, trousers.scale(0.8)},
		{-0.11, 0.52, -0.25, 0.19, 0.064, trousers.scale(0.8)},
		{0.2, 0.04, 0.32, 0.05, 0.045, shoes},
		{0.05, 0.9, 0.17, 0.53, 0.085, trousers},
		{0.17, 0.53, 0.2, 0.14, 0.065, trousers},
		{0.03, 1.5, 0.04, 1.6, 0.045, skin},
		{-0.09, 0.96, 0.08, 0.96, 0.07, jacket.scale(0.9)},
		{0, 1.06, 0.02, 1.34, 0.168, jacket},
		{-0.25, 1.16, -0.29, 0.9, 0.042, skin},
		{-0.25, 1.16, -0.28, 0.98, 0.05, jacket.scale(0.92)},
		{-0.11, 1.4, -0.25, 1.16, 0.058, jacket.scale(0.92)},
		{0.03, 1.68, 0.05, 1.7, 0.108, hair},
		{0.07, 1.62, 0.07, 1.66, 0.082, skin},
	}
}

// drawOver returns the color that sample sees when the figure stands in front of background.
func (f *figure) drawOver(background vector, sample ray) vector {
	point := sample.getPoint((f.position.z - sample.origin.z) / sample.direction.z)
	x, y := (point.x-f.position.x)*f.facing/figureScale, (point.y-f.position.y)/figureScale
	color := background.scale(getShadow(x*x+25*y*y, 0.2, 0.65))
	for _, part := range f.listParts() {
		axis, offset := vector{part.endX - part.startX, part.endY - part.startY, 0},
			vector{x - part.startX, y - part.startY, 0}
		offset = offset.add(axis.scale(-min(max(offset.dot(axis)/axis.dot(axis), 0), 1)))
		if offset.dot(offset) < part.radius*part.radius {
			color = part.color.scale(0.92 + 0.12*offset.x/part.radius)
		}
	}
	return color
}
