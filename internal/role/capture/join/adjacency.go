package join

import (
	"slices"
	"time"
)

// spacingFrameCount is how many frames on each side of an edge show the camera's frame rate.
const spacingFrameCount = 4

// areAdjacent reports whether after begins with a keyframe that directly follows before: it is certainly later, and the
// time bounds leave no room for a frame between them. Each side must show its frame rate, of which the highest applies.
// Reordered frames have only estimated decode times, and prove nothing.
func areAdjacent(before, after []Frame) bool {
	if len(before) < 2 || len(after) < 2 || !after[0].isKeyframe() {
		return false
	}
	before, after = before[max(len(before)-spacingFrameCount, 0):], after[:min(len(after), spacingFrameCount)]
	last, first := before[len(before)-1], after[0]
	isReordered := func(frame Frame) bool { return frame.PresentationOffset != 0 }
	return first.Earliest > last.Latest && first.Latest.Sub(last.Earliest) < 2*min(getMinSpacing(before), getMinSpacing(after)) &&
		!slices.ContainsFunc(before, isReordered) && !slices.ContainsFunc(after, isReordered)
}

func getMinSpacing(frames []Frame) time.Duration {
	spacing := frames[1].Latest.Sub(frames[0].Latest)
	for index := 2; index < len(frames); index++ {
		spacing = min(spacing, frames[index].Latest.Sub(frames[index-1].Latest))
	}
	return spacing
}

// findAdjacentStart returns the index of the keyframe of r that directly follows left.
func (r Run) findAdjacentStart(left []Frame) KnownIndex {
	for index := range r.Frames {
		if areAdjacent(left, r.Frames[index:]) {
			return KnownIndex{Index: index, IsKnown: true}
		}
	}
	return KnownIndex{}
}

// findAdjacentEnd returns the number of frames of r that directly precede right.
func (r Run) findAdjacentEnd(right []Frame) KnownIndex {
	for count := range len(r.Frames) + 1 {
		if areAdjacent(r.Frames[:count], right) {
			return KnownIndex{Index: count, IsKnown: true}
		}
	}
	return KnownIndex{}
}
