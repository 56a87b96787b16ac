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
	// minWordWidth is the width, in heights, from which a component that travels along its rows is scrolling text.
	minWordWidth = 2.5
	// Each picture with such a word marks its rows for scrollingRetention more pictures, up to maxScrollingCount. That covers
	// the pause between two messages, while a vehicle that passes once hides its rows only briefly.
	scrollingRetention = 3
	maxScrollingCount  = 5 * 60 * cluster.MaxSamplingFPS
	// A component is no character once it has been unlike one for minEvidenceCount consecutive pictures.
	minEvidenceCount = cluster.MaxSamplingFPS
)

// trajectory follows one component through consecutive pictures.
type trajectory struct {
	origin, bounds image.Rectangle
	maxDistance    int // from origin
	maxAdvance     int // the largest increase of maxDistance in one picture
	missedCount    int
	step           int // the last horizontal displacement, or zero if the two edges disagree
	// isolatedCount counts the consecutive pictures at rest without characters beside it, and divergentCount those in which it
	// has not moved with the scrolling text of its rows, or has been too solid for one of its characters.
	isolatedCount, divergentCount int
	isObject                      bool // it has been larger than text, outside the margins, or isolated
	isTraveler                    bool // hasTraveled has been true
}

// textFilter tells on-screen text, such as the camera's clock, from a distant person of the same size and position:
// a character stays beside others, or scrolls with the whole words in its rows. The zero value is ready to use.
type textFilter struct {
	trajectories []trajectory
	// scrollingCounts has, for each row of cells, the number of pictures for which it still counts as scrolling text.
	scrollingCounts []int
	scrollingSteps  []int // for each row, the last step of a word
	previousBounds  []image.Rectangle
}

// removeText takes the components of each picture, and returns those that are not text.
func (f *textFilter) removeText(components []component, m *backgroundModel) (objects []component) {
	gridSize := m.current.size
	if f.scrollingCounts == nil {
		f.scrollingCounts, f.scrollingSteps = make([]int, gridSize.Y), make([]int, gridSize.Y)
	}
	matches, hasWord := f.matchComponents(components), make([]bool, gridSize.Y)
	for index := range components {
		found := &components[index]
		if matches[index] < 0 {
			matches[index], f.trajectories = len(f.trajectories), append(f.trajectories, trajectory{origin: found.bounds})
		}
		matched := &f.trajectories[matches[index]]
		previous := matched.bounds
		matched.addPosition(found.bounds)
		matched.isObject = matched.isObject || !canBeText(found.getBox(gridSize))
		if !matched.isObject {
			isAtRest := 2*matched.maxDistance < found.bounds.Dy()
			matched.isolatedCount = countConsecutive(matched.isolatedCount, isAtRest && m.isIsolatedFigure(found.bounds, previous))
			matched.isObject = matched.isolatedCount >= minEvidenceCount
		}
		matched.isTraveler = matched.isTraveler || matched.hasTraveled(components)
		if matched.isScrollingWord(f.measureWordWidth(matched)) {
			for y := max(found.bounds.Min.Y-1, 0); y < min(found.bounds.Max.Y+2, gridSize.Y); y++ {
				hasWord[y] = true // with the rows of accents and descenders
				f.scrollingSteps[y] = cmp.Or(matched.step, f.scrollingSteps[y])
			}
		}
	}
	f.updateScrollingRows(hasWord)
	for index, found := range components {
		isScrolling := !slices.Contains(f.scrollingCounts[found.bounds.Min.Y:found.bounds.Max.Y], 0)
		matched := &f.trajectories[matches[index]]
		matched.divergentCount = countConsecutive(matched.divergentCount, isScrolling && (f.isDivergent(found.bounds, gridSize.X) ||
			m.isSolidUprightFigure(found.bounds) && m.isIsolatedFigure(found.bounds, found.bounds)))
		if matched.isObject || matched.isTraveler && (!isScrolling || matched.divergentCount >= minEvidenceCount) {
			objects = append(objects, found)
		}
	}
	f.previousBounds = f.previousBounds[:0]
	for _, found := range components {
		f.previousBounds = append(f.previousBounds, found.bounds)
	}
	for index := range f.trajectories {
		f.trajectories[index].missedCount++
	}
	f.trajectories = slices.DeleteFunc(f.trajectories, func(next trajectory) bool { return next.missedCount > maxMissedCount })
	return objects
}

// measureWordWidth returns the width of part, or of all flat components that move with it on one baseline, as the parts of a
// monospaced word do. People who walk in single file are upright.
func (f *textFilter) measureWordWidth(part *trajectory) (width int) {
	const minPartCount = 3
	partCount := 0
	for _, other := range f.trajectories {
		if other.step != 0 && getMagnitude(other.step-part.step) <= 1 && other.bounds.Dx() >= other.bounds.Dy() &&
			getMagnitude(other.bounds.Max.Y-part.bounds.Max.Y) <= 1 {
			partCount, width = partCount+1, width+other.bounds.Dx()
		}
	}
	if partCount < minPartCount {
		return part.bounds.Dx()
	}
	return max(width, part.bounds.Dx())
}

func countConsecutive(count int, isContinued bool) int {
	if isContinued {
		return count + 1
	}
	return 0
}

// isDivergent reports whether an upright component cannot have scrolled to bounds with the words of its rows.
func (f *textFilter) isDivergent(bounds image.Rectangle, gridWidth int) bool {
	center := bounds.Min.Add(bounds.Max).Div(2)
	step := f.scrollingSteps[center.Y]
	source, tolerance := center.Sub(image.Pt(step, 0)), 1+getMagnitude(step)/3
	return bounds.Dy() > bounds.Dx() && step != 0 && source.X >= tolerance && source.X < gridWidth-tolerance &&
		!slices.ContainsFunc(f.previousBounds, image.Rect(source.X-tolerance, bounds.Min.Y, source.X+tolerance+1, bounds.Max.Y).Overlaps)
}

func (f *textFilter) updateScrollingRows(hasWord []bool) {
	for y, count := range f.scrollingCounts {
		if f.scrollingCounts[y] = max(count-1, 0); hasWord[y] {
			f.scrollingCounts[y] = min(count+scrollingRetention, maxScrollingCount)
		}
	}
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
	t.step = bounds.Min.X - t.bounds.Min.X
	if t.missedCount != 1 || getMagnitude(bounds.Dx()-t.bounds.Dx()) > 1 {
		t.step = 0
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

// isScrollingWord reports whether the component has a width far above a person's, and has moved without leaving its rows.
func (t *trajectory) isScrollingWord(width int) bool {
	return !t.isObject && t.isTraveler && float64(width) >= minWordWidth*float64(t.bounds.Dy()) &&
		getMagnitude(t.bounds.Min.Y+t.bounds.Max.Y-t.origin.Min.Y-t.origin.Max.Y) <= 2
}

// canBeText reports whether box fits one line of text at the top or bottom.
func canBeText(box detector.Box) bool {
	const maxLineHeight, margin = 0.07, 0.12
	top, height := box[1], box[3]
	return height <= maxLineHeight && (top+height <= margin || top >= 1-margin)
}
