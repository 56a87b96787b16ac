package motion

import "image"

const (
	// Each tile of featureSpacing cells squared has one feature.
	featureSpacing = 10
	// nearShift covers shake and drift between two samples, and farShift a knock, in cells.
	nearShift = 2
	farShift  = 12
	// The features are selected again after featureLifetime pictures.
	featureLifetime = 25
)

// gradient is a luma difference in each axis. It depends less on the lighting than the luma does.
type gradient struct{ x, y int32 }

func computeGradient(colors *grid[color], index int) gradient {
	cells, width := colors.cells, colors.size.X
	return gradient{
		int32(cells[index+1].luma - cells[index-1].luma), int32(cells[index+width].luma - cells[index-width].luma),
	}
}

func (g gradient) getLength() int32 { return getMagnitude(g.x) + getMagnitude(g.y) }

// feature is the cell of the background with the strongest gradient in its tile.
type feature struct {
	index, quadrant int
	gradient        gradient
}

// aligner finds the translation of the camera between the background and the current picture.
type aligner struct {
	features []feature
	age      int
}

func (a *aligner) selectFeatures(background *grid[color]) {
	a.features = a.features[:0]
	area := background.getBounds().Inset(farShift + 1)
	for top := area.Min.Y; top+featureSpacing <= area.Max.Y; top += featureSpacing {
		for left := area.Min.X; left+featureSpacing <= area.Max.X; left += featureSpacing {
			best := feature{quadrant: 2*left/background.size.X + 2*(2*top/background.size.Y)}
			for offset := range featureSpacing * featureSpacing {
				index := background.getIndex(image.Pt(left+offset%featureSpacing, top+offset/featureSpacing))
				if candidate := computeGradient(background, index); candidate.getLength() >= best.gradient.getLength() {
					best.index, best.gradient = index, candidate
				}
			}
			a.features = append(a.features, best)
		}
	}
}

// mismatch holds the summed gradient differences of each quadrant.
type mismatch [4]int32

func (m mismatch) getTotal() int32 { return m[0] + m[1] + m[2] + m[3] }

// computeMismatch limits each feature's difference to its own length, so that objects have little influence.
func (a *aligner) computeMismatch(current *grid[color], shift image.Point) (sums mismatch) {
	offset := current.getIndex(shift)
	for _, point := range a.features {
		found := computeGradient(current, point.index+offset)
		difference := gradient{found.x - point.gradient.x, found.y - point.gradient.y}
		sums[point.quadrant] += min(difference.getLength(), point.gradient.getLength())
	}
	return sums
}

func (a *aligner) searchShifts(current *grid[color], radius int, unshifted mismatch) (best image.Point, sums mismatch) {
	sums = unshifted
	for y := -radius; y <= radius; y++ {
		for x := -radius; x <= radius; x++ {
			if candidate := a.computeMismatch(current, image.Pt(x, y)); candidate.getTotal() < sums.getTotal() {
				best, sums = image.Pt(x, y), candidate
			}
		}
	}
	return best, sums
}

// estimateShift returns how many cells the scene has moved. A shift must improve three quadrants, so that
// the background does not follow one textured object.
func (a *aligner) estimateShift(background, current *grid[color]) image.Point {
	if a.age%featureLifetime == 0 {
		a.selectFeatures(background)
	}
	a.age++
	var maxTotal int32
	for _, point := range a.features {
		maxTotal += point.gradient.getLength()
	}
	unshifted := a.computeMismatch(current, image.Point{})
	shift, sums := a.searchShifts(current, nearShift, unshifted)
	if 2*sums.getTotal() > maxTotal || max(getMagnitude(shift.X), getMagnitude(shift.Y)) == nearShift {
		shift, sums = a.searchShifts(current, farShift, unshifted)
	}
	improvedCount := 0
	for quadrant := range sums {
		if sums[quadrant] < unshifted[quadrant] {
			improvedCount++
		}
	}
	if improvedCount < 3 || 10*sums.getTotal() > 9*unshifted.getTotal() {
		return image.Point{}
	}
	a.age = 0
	return shift
}
