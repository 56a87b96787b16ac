package motion

import (
	"cmp"
	"image"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

const (
	// A trajectory ends after maxMissedCount pictures without a component.
	maxMissedCount = cluster.MaxSamplingFPS
	// maxStepLength is the distance between two positions of a trajectory, in heights. It is a runner's at 1 fps.
	maxStepLength = 3
)

// trajectory follows one component through consecutive pictures.
type trajectory struct {
	origin, bounds image.Rectangle
	maxDistance    int // from origin
	maxAdvance     int // the largest increase of maxDistance in one picture
	missedCount    int
	isObject       bool
}

// textFilter tells on-screen text, such as the camera's clock, from a distant person of the same size and position:
// text does not travel. The zero value is ready to use.
type textFilter struct{ trajectories []trajectory }

// removeText takes the components of each picture, and returns those that are not text.
func (f *textFilter) removeText(components []component, gridSize image.Point) (objects []component) {
	for index, trajectoryIndex := range f.matchComponents(components) {
		found := &components[index]
		if trajectoryIndex < 0 {
			trajectoryIndex, f.trajectories = len(f.trajectories), append(f.trajectories, trajectory{origin: found.bounds})
		}
		matched := &f.trajectories[trajectoryIndex]
		matched.addPosition(found.bounds)
		matched.isObject = matched.isObject || !canBeText(found.getBox(gridSize)) || matched.hasTraveled(components)
		if matched.isObject {
			objects = append(objects, *found)
		}
	}
	for index := range f.trajectories {
		f.trajectories[index].missedCount++
	}
	f.trajectories = slices.DeleteFunc(f.trajectories, func(next trajectory) bool { return next.missedCount > maxMissedCount })
	return objects
}

// matchComponents returns the index of each component's trajectory, or -1. It takes the closest pairs first.
func (f *textFilter) matchComponents(components []component) []int {
	type pair struct{ component, trajectory, distance int }
	var pairs []pair
	for componentIndex := range components {
		bounds := components[componentIndex].bounds
		for trajectoryIndex := range f.trajectories {
			last := f.trajectories[trajectoryIndex].bounds
			offset := bounds.Min.Add(bounds.Max).Sub(last.Min.Add(last.Max)).Div(2)
			distance := getMagnitude(offset.X) + getMagnitude(offset.Y)
			hasSimilarHeight := 2*max(bounds.Dy(), last.Dy()) <= 3*min(bounds.Dy(), last.Dy())
			if distance <= maxStepLength*bounds.Dy() && hasSimilarHeight {
				pairs = append(pairs, pair{componentIndex, trajectoryIndex, distance})
			}
		}
	}
	slices.SortStableFunc(pairs, func(a, b pair) int { return cmp.Compare(a.distance, b.distance) })
	matches, isMatched := slices.Repeat([]int{-1}, len(components)), make([]bool, len(f.trajectories))
	for _, next := range pairs {
		if matches[next.component] < 0 && !isMatched[next.trajectory] {
			matches[next.component], isMatched[next.trajectory] = next.trajectory, true
		}
	}
	return matches
}

func (t *trajectory) addPosition(bounds image.Rectangle) {
	// Both edges must have moved the same way. A box that only grows has no displacement.
	computeDisplacement := func(low, high int) int { return max(min(low, high), min(-low, -high), 0) }
	low, high := bounds.Min.Sub(t.origin.Min), bounds.Max.Sub(t.origin.Max)
	switch distance := max(computeDisplacement(low.X, high.X), 2*computeDisplacement(low.Y, high.Y)); {
	case distance > t.maxDistance:
		t.maxDistance, t.maxAdvance = distance, max(t.maxAdvance, distance-t.maxDistance)
	case 2*distance < t.maxDistance:
		t.origin, t.maxDistance, t.maxAdvance = bounds, 0, 0
	}
	t.bounds, t.missedCount = bounds, 0
}

// hasTraveled reports whether the component has moved by its height sideways, or by half of it up or down, in three or more
// similar steps. A character changes within its own box, and a carry reaches the next digit in one step and leaves one
// of the picture's components at the origin.
func (t *trajectory) hasTraveled(components []component) bool {
	isOriginCovered := slices.ContainsFunc(components, func(other component) bool { return other.bounds.Overlaps(t.origin) })
	return t.maxDistance >= t.bounds.Dy() && 2*t.maxDistance >= 5*t.maxAdvance &&
		(!isOriginCovered || t.maxDistance > maxStepLength*t.bounds.Dy())
}

// canBeText reports whether box fits one line of text at the top or bottom.
func canBeText(box detector.Box) bool {
	const maxLineHeight, margin = 0.07, 0.12
	top, height := box[1], box[3]
	return height <= maxLineHeight && (top+height <= margin || top >= 1-margin)
}
